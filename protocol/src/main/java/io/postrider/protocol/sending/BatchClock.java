package io.postrider.protocol.sending;

import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The times at which the streams of one event loop send their batches.
 *
 * <p>An interval is a power of two, and batches leave at its multiples, so one wake-up serves all shards. It follows the
 * shortest recent round trip, which shows the fixed cost of a batch. The mean would grow with the interval itself. See
 * journal/batch-once.md.
 */
public final class BatchClock {
    private static final long MIN_INTERVAL_NS = 1L << 19;
    static final long MAX_INTERVAL_NS = 1L << 24;
    private static final int CLIENT_ROUND_TRIP_COUNT = 4;
    private static final int LATENESS_SMOOTHING_COUNT = 64;
    private static final long MAX_SATURATED_INTERVAL_NS = 1L << 26;
    private static final int SCHEDULING_DELAYS_PER_INTERVAL = 8;

    /** The timers of an idle process can be this late. */
    private static final long TOLERATED_LATENESS_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Whether a client is passing messages of its producer threads to their channels, and when the oldest was sent. */
    public boolean isInHandoff;

    public long handoffStartNs;

    private final EventLoop loop;
    private final int roundTripCount;
    private final long phaseNs;
    private long meanLatenessNs;
    private long shortestIntervalNs = Long.MAX_VALUE;

    /** A node's outputs have been batched as messages already, so its intervals are shorter. */
    BatchClock(EventLoop loop, boolean isClient) {
        this.loop = loop;
        roundTripCount = isClient ? CLIENT_ROUND_TRIP_COUNT : 1;
        phaseNs = loop.getNanoTime();
    }

    /** Returns a time before which the application did not send the message that a channel is being given. */
    long getSendTimeNs() {
        return isInHandoff ? handoffStartNs : loop.getNanoTime();
    }

    /** Returns the time until the next batch of the streams that have sent one since the previous call. */
    public long takeStreamDelayNs() {
        long intervalNs = shortestIntervalNs == Long.MAX_VALUE ? MIN_INTERVAL_NS : shortestIntervalNs;
        shortestIntervalNs = Long.MAX_VALUE;
        return getDelayNs(loop.getNanoTime(), intervalNs);
    }

    /** Runs {@code task} after {@code delayNs}, and measures how late it starts. */
    public void scheduleTask(long delayNs, Runnable task) {
        long dueNs = loop.getNanoTime() + delayNs;
        loop.schedule(delayNs, TimeUnit.NANOSECONDS, () -> {
            long latenessNs = Math.min(loop.getNanoTime() - dueNs, MAX_SATURATED_INTERVAL_NS / 2);
            meanLatenessNs += (latenessNs - meanLatenessNs) / LATENESS_SMOOTHING_COUNT;
            task.run();
        });
    }

    void scheduleAfterLongestInterval(Runnable task) {
        scheduleTask(getDelayNs(loop.getNanoTime(), MAX_INTERVAL_NS), task);
    }

    /** Returns how long this loop has recently waited for a core, on average. */
    long getSchedulingDelayNs() {
        return Math.max(0, meanLatenessNs - TOLERATED_LATENESS_NS);
    }

    /** Returns when the batch follows that a stream with a response time of {@code roundTripNs} sent at {@code sentAtNs}. */
    long getNextBatchNs(long sentAtNs, long roundTripNs) {
        return sentAtNs + getDelayNs(sentAtNs, getIntervalNs(roundTripNs));
    }

    void recordStreamBatch(long roundTripNs) {
        shortestIntervalNs = Math.min(shortestIntervalNs, getIntervalNs(roundTripNs));
    }

    /** Returns a minimum that slowly forgets earlier samples. {@code previousNs} is 0 before the first. */
    static long updateRoundTripNs(long previousNs, long sampleNs) {
        return Math.min(sampleNs, previousNs == 0 ? MAX_INTERVAL_NS : previousNs + previousNs / 64);
    }

    private long getIntervalNs(long roundTripNs) {
        return Long.highestOneBit(Math.max(
                Math.clamp(roundTripCount * roundTripNs, MIN_INTERVAL_NS, MAX_INTERVAL_NS),
                Math.min(SCHEDULING_DELAYS_PER_INTERVAL * getSchedulingDelayNs(), MAX_SATURATED_INTERVAL_NS)));
    }

    private long getDelayNs(long fromNs, long intervalNs) {
        return intervalNs - Math.floorMod(fromNs - phaseNs, intervalNs);
    }
}
