package io.postrider.replication.raft;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times the entries of the follower that the quorum does not need. It gets several in one frame, which saves its packets and
 * fsyncs, and gets them early if the other follower is late.
 */
final class EntryDeferral {
    /** After this time both followers get the next entry together, so that the faster one can be found again. */
    private static final long BATCH_NS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(120);
    private static final long MIN_RESPONSE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_RESPONSE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final Runnable sender;
    private @Nullable Cancellable batchTimer;
    private Cancellable responseTimer = Cancellable.NONE;
    private long batchStartNs;
    private long awaitedIndex;
    private long awaitedSinceNs;
    private long responseNs;

    EntryDeferral(EventLoop loop, Runnable sender) {
        this.loop = loop;
        this.sender = sender;
    }

    /** Defers the entries up to {@code lastIndex}, of which the other follower has saved those up to {@code savedIndex}. */
    void deferEntries(long savedIndex, long lastIndex) {
        long nowNs = loop.getNanoTime();
        if (batchTimer == null) {
            batchStartNs = nowNs;
            batchTimer = loop.schedule(MAX_DELAY_NS, TimeUnit.NANOSECONDS, this::sendEntries);
        }
        if (awaitedIndex != 0 || savedIndex >= lastIndex) {
            return;
        }
        if (nowNs - batchStartNs >= BATCH_NS) {
            sendEntries();
            return;
        }
        awaitedIndex = lastIndex;
        awaitedSinceNs = nowNs;
        long timeoutNs = Math.clamp(responseNs * 5 / 2, MIN_RESPONSE_TIMEOUT_NS, MAX_RESPONSE_TIMEOUT_NS);
        responseTimer = loop.schedule(timeoutNs, TimeUnit.NANOSECONDS, this::sendEntries);
    }

    void onEntriesSaved(long savedIndex) {
        if (awaitedIndex != 0 && savedIndex >= awaitedIndex) {
            awaitedIndex = 0;
            responseTimer.cancel();
            responseNs += (Math.min(loop.getNanoTime() - awaitedSinceNs, MAX_RESPONSE_TIMEOUT_NS) - responseNs) / 8;
        }
    }

    private void sendEntries() {
        if (batchTimer != null) {
            batchTimer.cancel();
            batchTimer = null;
        }
        onEntriesSaved(awaitedIndex);
        sender.run();
    }
}
