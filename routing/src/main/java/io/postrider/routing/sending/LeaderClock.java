package io.postrider.routing.sending;

import io.postrider.protocol.rpc.DataResponse.LeaderTime;
import org.jspecify.annotations.Nullable;

/** A lower bound for the clock of a shard's leader. It extrapolates from a response, which was sent before it was received. */
final class LeaderClock {
    /** Monotonic clocks differ in rate by less than the inverse of this. */
    private static final int DRIFT_DIVISOR = 1000;

    private long term;
    private long clockMs;
    private long receivedAtMs;

    /** Ignores a response that has waited longer than an earlier one, as in a pause of this process. */
    void recordTime(@Nullable LeaderTime time, long nowMs) {
        if (time != null && (time.term() != term || time.clockMs() > extrapolateClockMs(nowMs))) {
            term = time.term();
            clockMs = time.clockMs();
            receivedAtMs = nowMs;
        }
    }

    @Nullable
    LeaderTime estimateTime(long nowMs) {
        return clockMs == 0 ? null : new LeaderTime(term, extrapolateClockMs(nowMs));
    }

    private long extrapolateClockMs(long nowMs) {
        long elapsedMs = nowMs - receivedAtMs;
        return clockMs + elapsedMs - elapsedMs / DRIFT_DIVISOR;
    }
}
