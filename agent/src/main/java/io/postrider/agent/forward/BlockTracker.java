package io.postrider.agent.forward;

import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Turns the time in which a device could not send on one channel into intervals.
 *
 * <p>A wait of the device ends exactly. An <em>interruption</em>, in which the agent was down or has refused, may have lost a reading or
 * the connection. It lasts until the next message if that comes in time, and otherwise ends when the agent accepted again.
 */
final class BlockTracker {
    /** A device needs about as long to reconnect as it has been refused, since clients back off exponentially. */
    private static final long MIN_RECONNECT_TIMEOUT_MS = TimeUnit.SECONDS.toMillis(10);

    private static final long MAX_RECONNECT_TIMEOUT_MS = TimeUnit.SECONDS.toMillis(130);

    private final WaitTracker waits;
    private final IntervalSink sink;
    private final PeriodEstimator period;

    /** The part of {@link WaitTracker#getBlockedMs} that precedes the channel, or that its intervals cover. */
    private long recordedWaitMs;

    private long lastTimeMs;
    private long lastPublicationMs;

    /** The start of the open interruption, or 0. */
    private long sinceMs;

    private long untilMs;

    interface IntervalSink {
        void addInterval(long endMs, long lengthMs);
    }

    BlockTracker(WaitTracker waits, IntervalSink sink, long lastTimeMs, long sinceMs, long periodMs) {
        this.waits = waits;
        this.sink = sink;
        this.lastTimeMs = lastTimeMs;
        this.sinceMs = sinceMs;
        untilMs = sinceMs;
        period = new PeriodEstimator(periodMs);
        recordedWaitMs = waits.getBlockedMs();
    }

    /** Returns the time of the last message or the end of the last interval. */
    long getLastTimeMs() {
        return lastTimeMs;
    }

    /** Returns the start of the open interruption, or 0. */
    long getSinceMs() {
        return sinceMs;
    }

    long getPeriodMs() {
        return period.getPeriodMs();
    }

    /** Follows each publication, also a refused one. */
    void recordPublication(long nowMs) {
        if (lastPublicationMs != 0) {
            period.addGap(nowMs - lastPublicationMs, nowMs);
        }
        lastPublicationMs = nowMs;
    }

    /** Starts an interruption, or extends the open one. */
    void recordInterruption(long startMs, long endMs) {
        untilMs = endMs;
        if (sinceMs == 0) {
            recordWaits();
            sinceMs = Math.max(startMs, lastTimeMs);
        }
    }

    /** Precedes the item of a message. */
    void recordMessage(long nowMs) {
        endInterruption(nowMs);
        recordWaits();
        lastTimeMs = nowMs;
    }

    /** Ends an interruption after which the device has not returned. Only the cluster's clock shows the true length of a downtime. */
    void expireInterruption(LongUnaryOperator toClusterTime, long nowMs) {
        if (sinceMs != 0 && !waits.isWaiting()) {
            long lengthMs = toClusterTime.applyAsLong(untilMs) - toClusterTime.applyAsLong(sinceMs);
            long timeoutMs = Math.clamp(2 * lengthMs, MIN_RECONNECT_TIMEOUT_MS, MAX_RECONNECT_TIMEOUT_MS)
                    + getPeriodMs() * 9 / 8;
            if (nowMs > Math.max(untilMs, waits.getBlockEndMs()) + timeoutMs) {
                endInterruption(untilMs);
            }
        }
    }

    /** Adds one interval for all new waits, since only their sum decides whether a timer expires. */
    void recordWaits() {
        long lengthMs = Math.min(waits.getBlockedMs() - recordedWaitMs, waits.getBlockEndMs() - lastTimeMs);
        recordedWaitMs = waits.getBlockedMs();
        addInterval(waits.getBlockEndMs(), lengthMs);
    }

    private void endInterruption(long endMs) {
        if (sinceMs != 0) {
            long lengthMs = endMs - sinceMs;
            sinceMs = 0;
            addInterval(endMs, lengthMs);
        }
    }

    private void addInterval(long endMs, long lengthMs) {
        if (lengthMs > 0) {
            lastTimeMs = endMs;
            sink.addInterval(endMs, lengthMs);
        }
    }
}
