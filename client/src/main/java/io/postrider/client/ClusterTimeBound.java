package io.postrider.client;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.runtime.EventLoop;

/**
 * An upper bound of the cluster's wall clock, from the times that nodes have reported. A mailbox would clamp the supplied times
 * that are too far ahead of that clock, and so hide the silences between them.
 */
final class ClusterTimeBound {
    private static final long UNKNOWN = Long.MIN_VALUE;

    private final EventLoop loop;

    /** The greatest of all samples, so that a node whose clock steps back causes no refusal. */
    private volatile long monotonicOffsetMs = UNKNOWN;

    /** Covers a suspension of this machine, during which its monotonic clock stops. */
    private volatile long wallOffsetMs;

    ClusterTimeBound(EventLoop loop) {
        this.loop = loop;
    }

    /** Records that a node's clock shows at most {@code timeMs}. */
    synchronized void addSample(long timeMs) {
        wallOffsetMs = timeMs - loop.getWallClockMs();
        monotonicOffsetMs = Math.max(monotonicOffsetMs, timeMs - loop.getMonotonicMs());
    }

    boolean isTooFarAhead(long timeMs) {
        return measureLeadMs(timeMs) > SuppliedTimes.MAX_LEAD_MS;
    }

    void checkTime(String name, long timeMs) {
        if (isTooFarAhead(timeMs)) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT,
                    name + " " + timeMs + " is " + measureLeadMs(timeMs)
                            + " ms ahead of the cluster's clock; the limit is " + SuppliedTimes.MAX_LEAD_MS);
        }
    }

    private long measureLeadMs(long timeMs) {
        return monotonicOffsetMs == UNKNOWN
                ? 0
                : timeMs - Math.max(loop.getMonotonicMs() + monotonicOffsetMs, loop.getWallClockMs() + wallOffsetMs);
    }
}
