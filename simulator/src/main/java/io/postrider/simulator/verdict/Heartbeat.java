package io.postrider.simulator.verdict;

import io.postrider.simulator.engine.Run;
import org.jspecify.annotations.Nullable;

/** One message of a device, with the true times that no node knows. */
final class Heartbeat {
    static final long NEVER = Long.MAX_VALUE / 4;

    final HeartbeatDevice device;
    final long sentMs;

    /** The bounds of the time for which the cluster blocked the device between this heartbeat and the next. */
    long minBlockedMs;

    long maxBlockedMs;

    /** When the watchdog first ran it, with or without a commit. */
    long handledMs = NEVER;

    /** The committed expiration of the timer that it set. */
    @Nullable
    Run alarm;

    Heartbeat(HeartbeatDevice device, long sentMs) {
        this.device = device;
        this.sentMs = sentMs;
    }

    @Override
    public String toString() {
        return "the heartbeat of " + device + " at " + sentMs + " ms (then blocked for " + minBlockedMs + " to "
                + maxBlockedMs + " ms)";
    }
}
