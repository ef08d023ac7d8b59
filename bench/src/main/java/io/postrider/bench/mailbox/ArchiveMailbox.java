package io.postrider.bench.mailbox;

import io.postrider.client.Sender;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.Target;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** A mailbox without groups, which keeps a backlog of incompressible messages. */
public final class ArchiveMailbox {
    private static final String NAME = "archive";
    private static final int MESSAGE_BYTES = 64 << 10;
    private static final int POLL_TIMEOUT_MS = 10_000;

    private final LoadContext context;
    private final int messageCount;

    /** Creates and fills the mailbox. */
    public ArchiveMailbox(LoadContext context, Target target, int mebibyteCount) {
        this.context = context;
        messageCount = mebibyteCount * ((1 << 20) / MESSAGE_BYTES);
        context.client().createMailbox(NAME, target).join();
        Sender sender = context.client().openSender(NAME).join();
        for (int index = 0; index < messageCount; index++) {
            sender.send(NAME, createBody(index));
        }
        sender.close().join();
    }

    public void moveTo(Target target) {
        context.client().moveMailbox(Selector.of(NAME), target).join();
    }

    /** Reports a missing, misplaced or altered message to the gate. */
    public void checkMessages() {
        Subscription subscription =
                context.client().openSubscription(NAME, "bench").join();
        int index = 0;
        boolean isExact = true;
        while (index < messageCount && isExact) {
            List<Message> messages = subscription.poll(POLL_TIMEOUT_MS).join();
            isExact = !messages.isEmpty();
            for (Message message : messages) {
                isExact &= message.body().decode() instanceof byte[] body && Arrays.equals(body, createBody(index++));
            }
        }
        subscription.close().join();
        if (!isExact || index != messageCount) {
            context.gate().addViolation("'" + NAME + "' differs within the first " + index + " of its messages");
        }
    }

    private byte[] createBody(int index) {
        byte[] body = new byte[MESSAGE_BYTES];
        new SplittableRandom(context.seed() + index).nextBytes(body);
        return body;
    }
}
