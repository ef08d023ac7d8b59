package io.postrider.bench.mailbox;

import io.postrider.bench.load.RunClock;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Mailboxes that all get much work at once. Each reports its name when it has finished. */
public final class NoisyMailboxes {
    private static final String REPORTS = "noisy-reports";
    private static final int POLL_TIMEOUT_MS = 120_000;

    private final LoadContext context;
    private final List<String> names;
    private final int messageCount;
    private final Sender sender;

    /** Creates {@code mailboxCount} mailboxes with the group {@code groupName}, which expects {@code messageCount} messages. */
    public NoisyMailboxes(LoadContext context, Target target, String groupName, int mailboxCount, int messageCount) {
        this.context = context;
        this.messageCount = messageCount;
        names = IntStream.range(0, mailboxCount)
                .mapToObj(index -> "noisy/" + index)
                .toList();
        List<GroupSpec> groups =
                List.of(Groups.defineGroup(groupName, Map.of("reports", REPORTS, "messageCount", messageCount)));
        context.client().createMailbox(REPORTS, Target.ANY).join();
        context.client()
                .createMailboxes(names.stream()
                        .map(name -> new MailboxSpec(name, target, groups, null))
                        .toList())
                .join();
        sender = context.client().openSender("noisy").join();
        sender.openChannels(names).join();
    }

    public void sendBurst() {
        for (int index = 0; index < messageCount; index++) {
            for (String name : names) {
                sender.send(name, index);
            }
        }
        sender.close().join();
    }

    /** Makes all watchdogs due at {@code dueMicros}, or at once if that has passed. */
    public void setWatchdogs(long dueMicros) {
        for (String name : names) {
            sender.send(name, Math.max(1, (dueMicros - RunClock.getMicros()) / RunClock.MILLISECOND));
        }
        sender.close().join();
    }

    /** Reports a missing, repeated or negative report to the gate. */
    public void waitForReports() {
        Subscription subscription =
                context.client().openSubscription(REPORTS, "bench").join();
        Set<String> remainingNames = new HashSet<>(names);
        boolean isExact = true;
        while (!remainingNames.isEmpty() && isExact) {
            List<Message> messages = subscription.poll(POLL_TIMEOUT_MS).join();
            isExact = !messages.isEmpty();
            for (Message message : messages) {
                isExact &= message.body().decode() instanceof String name && remainingNames.remove(name);
            }
        }
        subscription.close().join();
        if (!isExact) {
            context.gate()
                    .addViolation("'" + REPORTS + "' has a wrong report or none, with " + remainingNames.size()
                            + " mailboxes remaining");
        }
    }
}
