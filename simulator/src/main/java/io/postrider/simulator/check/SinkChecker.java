package io.postrider.simulator.check;

import io.postrider.core.context.WebhookClient;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A webhook gets every message of its sink, for the first time in order, and always with the same key. A name must not be reused. */
final class SinkChecker extends Checker {
    private final Map<Sink, Long> nextOffsets = new HashMap<>();
    private final Map<SinkMessage, String> keys = new HashMap<>();
    private final Map<String, SinkMessage> messagesByKey = new HashMap<>();

    private record Sink(MailboxHistory mailbox, String name) {}

    private record SinkMessage(Sink sink, long offset) {}

    SinkChecker(SimulatedCluster cluster, History history) {
        super(Property.P2, cluster, history);
    }

    @Override
    void onPostAccepted(WebhookClient.Post post) {
        SentMessage message =
                history.identifyMessage(post.message().body().bytes().copyBytes());
        SentMessage.Acceptance acceptance = Objects.requireNonNull(message.acceptance);
        Sink sink = new Sink(acceptance.mailbox(), post.sink());
        long offset = acceptance.record().offset();
        require(
                acceptance.readerOffset() == post.message().offset()
                        && acceptance.mailbox().name.equals(post.mailbox()),
                () -> post + " is not the record of " + message);
        SentMessage skipped = findUndelivered(sink, offset);
        require(skipped == null, () -> "sink " + post.sink() + " posted " + message + " before " + skipped);
        nextOffsets.merge(sink, offset + 1, Math::max);
        SinkMessage posted = new SinkMessage(sink, offset);
        require(
                keys.computeIfAbsent(posted, _ -> post.idempotencyKey()).equals(post.idempotencyKey())
                        && messagesByKey
                                .computeIfAbsent(post.idempotencyKey(), _ -> posted)
                                .equals(posted),
                () -> "the key of " + post + " has changed, or is that of another message");
    }

    private @Nullable SentMessage findUndelivered(Sink sink, long endOffset) {
        long startOffset = Objects.requireNonNull(sink.mailbox.subscriptionStarts.get(sink.name));
        for (long offset = nextOffsets.getOrDefault(sink, startOffset); offset < endOffset; offset++) {
            SentMessage message = sink.mailbox.events.get((int) offset).message();
            if (message != null) {
                return message;
            }
        }
        return null;
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (MailboxHistory mailbox : history.mailboxes.values()) {
            if (mailbox.phase != MailboxHistory.Phase.SERVED) {
                continue;
            }
            for (Subscription subscription : mailbox.state.subscriptions) {
                if (subscription.webhook() != null) {
                    SentMessage message =
                            findUndelivered(new Sink(mailbox, subscription.name()), mailbox.events.size());
                    if (message != null
                            || mailbox.state.inbox.findMessage(subscription.cursor()) < mailbox.events.size()) {
                        return "sink " + subscription.name() + " of " + mailbox.name + " has not posted " + message
                                + ", or has not saved its cursor";
                    }
                }
            }
        }
        return null;
    }
}
