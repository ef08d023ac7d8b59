package io.postrider.routing.sending;

import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The times at which the streams of one event loop send their batches.
 *
 * <p>An interval is a power of two, and batches leave at its multiples, so one wake-up serves all shards. It follows the
 * shortest recent round trip, which shows the fixed cost of a batch. The mean would grow with the interval itself. See
 * journal/design/batch-once.md.
 */
public final class BatchClock {
    /** CPU pressure lengthens no batch or log entry beyond this size, at which its fixed cost is small. See journal/measurements/moving-tail.md. */
    public static final int AMORTIZED_BATCH_BYTES = 128 << 10;

    private static final long MIN_INTERVAL_NS = 1L << 19;
    static final long MAX_INTERVAL_NS = 1L << 24;
    private static final int CLIENT_ROUND_TRIP_COUNT = 4;

    static final long MAX_SATURATED_INTERVAL_NS = 1L << 26;
    /** Lets a client collect the messages of its producer threads before a batch that is due at the same time. */
    static final long TIMER_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Whether a client is passing messages of its producer threads to their channels, and when the current one was sent. */
    public boolean isInHandoff;

    public long handoffSendNs;

    private final EventLoop loop;
    private final int roundTripCount;
    private final long phaseNs;
    private final long maxPressureDelayNs;
    private long shortestIntervalNs = Long.MAX_VALUE;

    /** A node's outputs have been batched as messages already, so its intervals are shorter. */
    BatchClock(EventLoop loop, boolean isClient) {
        this.loop = loop;
        roundTripCount = isClient ? CLIENT_ROUND_TRIP_COUNT : 1;
        maxPressureDelayNs = isClient ? MAX_SATURATED_INTERVAL_NS : 0;
        phaseNs = loop.getNanoTime();
    }

    /** Returns when the application sent the message that a channel is being given. */
    long getSendTimeNs() {
        return isInHandoff ? handoffSendNs : loop.getNanoTime();
    }

    /** Returns the time until the next batch of the streams that have sent one since the previous call. */
    public long takeStreamDelayNs() {
        long intervalNs = shortestIntervalNs == Long.MAX_VALUE ? MIN_INTERVAL_NS : shortestIntervalNs;
        shortestIntervalNs = Long.MAX_VALUE;
        return getDelayNs(loop.getNanoTime(), intervalNs);
    }

    /** Returns when the batch follows that a stream with a response time of {@code roundTripNs} sent at {@code sentAtNs}. */
    long getNextBatchNs(long sentAtNs, long roundTripNs, long fillTimeNs) {
        return sentAtNs + getDelayNs(sentAtNs, getIntervalNs(roundTripNs, fillTimeNs));
    }

    void recordStreamBatch(long roundTripNs, long fillTimeNs) {
        shortestIntervalNs = Math.min(shortestIntervalNs, getIntervalNs(roundTripNs, fillTimeNs));
    }

    /** Returns a minimum that slowly forgets earlier samples. {@code previousNs} is 0 before the first. */
    static long updateRoundTripNs(long previousNs, long sampleNs) {
        return Math.min(sampleNs, previousNs == 0 ? MAX_INTERVAL_NS : previousNs + previousNs / 64);
    }

    /** Returns the time in which a stream collects {@link #AMORTIZED_BATCH_BYTES}. It falls at once and rises gradually. */
    static long updateFillTimeNs(long previousNs, long elapsedNs, long byteCount) {
        long sampleNs = Math.min(elapsedNs, 4 * MAX_SATURATED_INTERVAL_NS) * AMORTIZED_BATCH_BYTES / byteCount;
        return Math.clamp(Math.min(sampleNs, previousNs + previousNs / 4), MAX_INTERVAL_NS, MAX_SATURATED_INTERVAL_NS);
    }

    private long getIntervalNs(long roundTripNs, long fillTimeNs) {
        return Long.highestOneBit(Math.max(
                Math.clamp(roundTripCount * roundTripNs, MIN_INTERVAL_NS, MAX_INTERVAL_NS),
                Math.min(loop.getPressureDelayNs(), Math.min(fillTimeNs, maxPressureDelayNs))));
    }

    private long getDelayNs(long fromNs, long intervalNs) {
        return intervalNs - Math.floorMod(fromNs - phaseNs, intervalNs);
    }
}
