package io.postrider.protocol.sending;

import io.postrider.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of small batches while this process waits for a core. Each costs several packets, so a sender to many shards
 * could otherwise saturate its machine with a few messages per second to each. See journal/sender-fan-out.md.
 */
final class SmallBatchLimiter {
    /** A batch with this many messages is not small. */
    static final int MIN_UNLIMITED_MESSAGE_COUNT = 16;

    static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int SPACING_FACTOR = 2;

    private final EventLoop loop;
    private final BatchClock clock;
    private final LinkedHashMap<Runnable, Long> deadlinesNs = new LinkedHashMap<>();

    /** When the next batch would leave if all earlier ones had been evenly spaced. */
    private long nextBatchNs;

    SmallBatchLimiter(EventLoop loop, BatchClock clock) {
        this.loop = loop;
        this.clock = clock;
        nextBatchNs = loop.getNanoTime();
    }

    /** Returns whether a batch may leave now. Otherwise {@code onAdmitted} runs when it may, once for any number of calls. */
    boolean tryAdmitBatch(Runnable onAdmitted) {
        if (deadlinesNs.isEmpty()) {
            if (tryAcquirePermit()) {
                return true;
            }
            clock.scheduleAfterLongestInterval(this::admitWaitingBatches);
        }
        deadlinesNs.putIfAbsent(onAdmitted, loop.getNanoTime() + MAX_WAIT_NS);
        return false;
    }

    private void admitWaitingBatches() {
        long nowNs = loop.getNanoTime();
        while (!deadlinesNs.isEmpty()
                && (tryAcquirePermit() || nowNs - deadlinesNs.firstEntry().getValue() >= 0)) {
            deadlinesNs.pollFirstEntry().getKey().run();
        }
        if (!deadlinesNs.isEmpty()) {
            clock.scheduleAfterLongestInterval(this::admitWaitingBatches);
        }
    }

    private boolean tryAcquirePermit() {
        long creditNs = loop.getNanoTime() - nextBatchNs;
        if (creditNs < 0) {
            return false;
        }
        long spacingNs = SPACING_FACTOR * clock.getSchedulingDelayNs();
        nextBatchNs += Math.max(0, creditNs - BatchClock.MAX_INTERVAL_NS) + spacingNs;
        return true;
    }
}
