package io.postrider.core.shard;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Asks the mailboxes that forward messages to a mailbox whether the cluster has delayed them, before its timers expire. */
final class UpstreamWatermarks {
    private static final Operation MEASURE_DELAY = new Operation.MeasureDelay();
    private static final int MAX_QUERY_COUNT = 16;
    private static final int MAX_SCANNED_CHANNELS = 1024;
    private static final int RETRY_DELAY_MS = 500;

    /** A timer may be a deadline for the reply of a mailbox that stays unavailable. */
    private static final int MAX_DELAY_MS = 30_000;

    private final Leadership leadership;
    private final Consumer<Mailbox> listener;
    private final Long2ObjectOpenHashMap<Round> roundsByMailboxId = new Long2ObjectOpenHashMap<>();

    /** {@code listener} gets a mailbox whose queries have ended. */
    UpstreamWatermarks(Leadership leadership, Consumer<Mailbox> listener) {
        this.leadership = leadership;
        this.listener = listener;
    }

    static List<String> listUpstreamMailboxes(Mailbox mailbox) {
        return mailbox.channels.asList().reversed().stream()
                .limit(MAX_SCANNED_CHANNELS)
                .filter(channel -> channel.sender.identity().kind() == SenderIdentity.Kind.OUTBOX
                        && channel.getRecentMessageCount() > 0)
                .map(channel -> channel.sender.identity().name())
                .filter(name -> !name.equals(mailbox.name))
                .limit(MAX_QUERY_COUNT)
                .toList();
    }

    /** Returns the watermark of the mailboxes upstream, on the shard's clock. Queries them if it has not passed {@code dueMs}. */
    long requestWatermarkMs(Mailbox mailbox, long dueMs) {
        Round round = roundsByMailboxId.get(mailbox.id);
        long watermarkMs = Math.max(round == null ? 0 : round.watermarkMs, leadership.clock.getNowMs() - MAX_DELAY_MS);
        if (dueMs >= watermarkMs && (round == null || round.hasEnded)) {
            List<String> names = listUpstreamMailboxes(mailbox);
            if (names.isEmpty()) {
                return Long.MAX_VALUE;
            }
            Round next = new Round(mailbox);
            roundsByMailboxId.put(mailbox.id, next);
            names.forEach(next::queryMailbox);
        }
        return watermarkMs;
    }

    /** One query of each mailbox upstream, also of indirect ones. */
    private final class Round {
        private final long mailboxId;
        private final long startMs = leadership.clock.getNowMs();
        private final Set<String> visitedNames = new HashSet<>();
        private final List<Cancellable> calls = new ArrayList<>();
        private final Cancellable timeout;
        private int answerCount;
        private long delayMs;
        private long watermarkMs;
        private boolean hasEnded;

        Round(Mailbox mailbox) {
            mailboxId = mailbox.id;
            visitedNames.add(mailbox.name);
            timeout = leadership.schedule(MAX_DELAY_MS, () -> publishWatermark(startMs));
        }

        void queryMailbox(String name) {
            if (calls.size() < MAX_QUERY_COUNT && visitedNames.add(name)) {
                calls.add(leadership.callMailbox(
                        name,
                        0,
                        RequestId.NONE,
                        MEASURE_DELAY,
                        (_, result) -> leadership.execute(() -> onResult(result))));
            }
        }

        private void onResult(OperationResult result) {
            if (hasEnded) {
                return;
            }
            if (result instanceof OperationResult.Delay delay) {
                delayMs = Math.max(delayMs, delay.delayMs());
                delay.upstreamMailboxes().forEach(this::queryMailbox);
            }
            if (++answerCount == calls.size()) {
                timeout.cancel();
                // An owner that was frozen answers before it has forwarded what waited for it.
                long elapsedMs = leadership.clock.getNowMs() - startMs;
                long holdMs = Math.max(
                        ShardClock.computeHoldMs(elapsedMs, elapsedMs),
                        delayMs >= ShardClock.TOLERATED_DELAY_MS ? RETRY_DELAY_MS : 0);
                leadership.schedule(holdMs, () -> publishWatermark(startMs - delayMs + ShardClock.TOLERATED_DELAY_MS));
            }
        }

        private void publishWatermark(long timeMs) {
            calls.forEach(Cancellable::cancel);
            watermarkMs = timeMs;
            hasEnded = true;
            leadership.schedule(RETRY_DELAY_MS, () -> roundsByMailboxId.remove(mailboxId, this));
            Mailbox mailbox = leadership.state.findMailbox(mailboxId);
            if (mailbox != null) {
                listener.accept(mailbox);
            }
        }
    }
}
