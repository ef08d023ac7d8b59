package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The last {@link WatermarkQuery} for each key, and the mailboxes that wait for it. */
final class WatermarkCache<Q extends WatermarkQuery> {
    /** A timer may be a deadline for the reply of a mailbox that stays unavailable. */
    static final int MAX_DELAY_MS = 30_000;

    /** A result must outlast the holds of the other queries for the same timer. */
    private static final int RETENTION_MS = 10_000;

    private final Leadership leadership;
    private final Consumer<Mailbox> listener;
    private final Long2ObjectOpenHashMap<Q> queries = new Long2ObjectOpenHashMap<>();

    /** {@code listener} gets each mailbox whose query has ended. */
    WatermarkCache(Leadership leadership, Consumer<Mailbox> listener) {
        this.leadership = leadership;
        this.listener = listener;
    }

    /**
     * Returns the watermark of {@code key}. If that has not passed {@code dueMs}, the listener later gets {@code mailbox}.
     *
     * @param factory receives the previous query, and returns the next one, or null if there is nothing to ask
     */
    long requestWatermarkMs(long key, Mailbox mailbox, long dueMs, Function<@Nullable Q, @Nullable Q> factory) {
        Q query = queries.get(key);
        long watermarkMs = Math.max(query == null ? 0 : query.watermarkMs, leadership.clock.getNowMs() - MAX_DELAY_MS);
        if (dueMs < watermarkMs) {
            return watermarkMs;
        }
        if (query == null || query.hasEnded) {
            query = factory.apply(query);
            if (query == null) {
                return Long.MAX_VALUE;
            }
            query.watermarkMs = watermarkMs;
            startQuery(key, query);
        }
        query.waitingMailboxIds.add(mailbox.id);
        return watermarkMs;
    }

    /** Discards a watermark that was published for the future. */
    void discardPrediction(long key) {
        Q query = queries.get(key);
        if (query != null
                && query.hasEnded
                && query.watermarkMs > leadership.clock.getNowMs() + ShardClock.TOLERATED_DELAY_MS) {
            removeQuery(key);
        }
    }

    private void startQuery(long key, Q query) {
        removeQuery(key);
        queries.put(key, query);
        query.onEnded = () -> {
            long retentionMs = Math.max(RETENTION_MS, query.watermarkMs - leadership.clock.getNowMs());
            query.steps.add(leadership.schedule(retentionMs, () -> removeQuery(key)));
            while (!query.waitingMailboxIds.isEmpty()) {
                Mailbox mailbox = leadership.state.findMailbox(query.waitingMailboxIds.removeFirstLong());
                if (mailbox != null) {
                    listener.accept(mailbox);
                }
            }
        };
        query.publishWatermark(leadership.clock.getNowMs(), MAX_DELAY_MS);
        query.sendRequests();
    }

    private void removeQuery(long key) {
        Q query = queries.remove(key);
        if (query != null) {
            query.steps.forEach(Cancellable::cancel);
        }
    }
}
