package io.postrider.bench.remote;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.ValueReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The mailbox through which a coordinator or a device process receives {@link FleetMessage}s. */
final class RunMailbox {
    private static final Codec<FleetMessage> CODEC = Codec.of(FleetMessage.class);
    private static final int POLL_TIMEOUT_MS = 5000;

    private final Subscription subscription;

    /** Creates {@code mailbox} at {@code target} unless it exists, and subscribes to it. */
    RunMailbox(PostriderClient client, String mailbox, Target target) {
        client.createMailbox(mailbox, target).join();
        subscription = client.openSubscription(mailbox, "reader").join();
    }

    /** Returns the prefix of the mailboxes of a fleet's device processes. */
    static String getProcessPrefix(String fleetName) {
        return "bench-run/" + fleetName + "/sites-";
    }

    static String getCoordinatorPrefix(String fleetName) {
        return "bench-run/" + fleetName + "/coordinator-";
    }

    static CompletableFuture<Void> sendMessage(PostriderClient client, String mailbox, FleetMessage message) {
        return client.sendMessage(mailbox, CODEC.encode(message).copyBytes());
    }

    /** Returns the next messages, or none after a few seconds. A restarted process does not get them again. */
    List<FleetMessage> pollMessages() {
        List<Message> messages = subscription.poll(POLL_TIMEOUT_MS).join();
        if (!messages.isEmpty()) {
            subscription.acknowledge(messages.getLast().offset()).join();
        }
        return messages.stream()
                .map(message -> CODEC.decode(
                        Slice.of(new ValueReader().reset(message.body().bytes()).readBytes())))
                .toList();
    }
}
