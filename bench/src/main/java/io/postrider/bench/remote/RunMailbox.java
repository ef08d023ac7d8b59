package io.postrider.bench.remote;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.ValueReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The mailbox through which a coordinator or a device process receives {@link FleetMessage}s. */
final class RunMailbox {
    private static final Codec<FleetMessage> CODEC = Codec.of(FleetMessage.class);
    private static final int POLL_TIMEOUT_MS = 5000;

    private final PostriderClient client;
    private final String mailbox;
    private final ArrayDeque<FleetMessage> received = new ArrayDeque<>();
    private @Nullable Subscription subscription;

    /** Creates {@code mailbox} at {@code target} unless it exists. */
    RunMailbox(PostriderClient client, String mailbox, Target target) {
        client.createMailbox(mailbox, target).join();
        this.client = client;
        this.mailbox = mailbox;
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

    /** Returns the next message without removing it, or nothing after a few seconds. A restarted process does not get it again. */
    Optional<FleetMessage> peekMessage() {
        if (received.isEmpty()) {
            fetchMessages();
        }
        return Optional.ofNullable(received.peek());
    }

    /** Returns all messages that have arrived, or none after a few seconds. */
    List<FleetMessage> pollMessages() {
        fetchMessages();
        List<FleetMessage> messages = List.copyOf(received);
        received.clear();
        return messages;
    }

    Optional<FleetMessage> pollMessage() {
        return peekMessage().map(_ -> received.remove());
    }

    /** Until the next call for a message, sends no requests. An idle subscription makes several a second. */
    void closeSubscription() {
        if (subscription != null) {
            subscription.close().join();
            subscription = null;
        }
    }

    private void fetchMessages() {
        Subscription open = Objects.requireNonNullElseGet(
                subscription, () -> client.openSubscription(mailbox, "reader").join());
        subscription = open;
        List<Message> messages = open.poll(POLL_TIMEOUT_MS).join();
        if (!messages.isEmpty()) {
            open.acknowledge(messages.getLast().offset()).join();
        }
        for (Message message : messages) {
            received.add(CODEC.decode(
                    Slice.of(new ValueReader().reset(message.body().bytes()).readBytes())));
        }
    }
}
