package io.postrider.core.shard.inbox;

import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Relates the clock of a batch's client to the clocks of this leader. */
final class SenderClocks {

    private SenderClocks() {}

    /** Returns null if the batch, which has just arrived, has no stamps. */
    static @Nullable SenderClock readClock(Leadership leadership, DataRequest.Append append) {
        ClientTime time = append.clientTime();
        if (time == null) {
            return null;
        }
        if (time.hasSuppliedTimes()) {
            return new SenderClock(0, leadership.context.loop().getWallClockMs(), 0, 0, false, List.of(), true);
        }
        DataResponse.LeaderTime sentAfter = append.sentAfter();
        long shardClockMs = leadership.clock.getNowMs();
        long minShardClockMs = sentAfter == null ? 0 : Math.min(sentAfter.clockMs(), shardClockMs);
        boolean isSameTerm = sentAfter != null && sentAfter.term() == leadership.term;
        long maxOffsetMs = leadership.context.loop().getWallClockMs() - time.nowMs();
        long minOffsetMs = maxOffsetMs - (isSameTerm ? shardClockMs - minShardClockMs : 0);
        long offsetMs = Objects.requireNonNullElse(time.wallOffsetMs(), 0L);
        // A batch of unknown age cannot show that an earlier response was wrong.
        boolean isTooLow =
                offsetMs < minOffsetMs - SenderClock.MAX_WALL_ERROR_MS && (isSameTerm || time.wallOffsetMs() == null);
        if (isTooLow || offsetMs > maxOffsetMs + SenderClock.MAX_WALL_ERROR_MS) {
            offsetMs = isTooLow ? minOffsetMs : maxOffsetMs;
        }
        return new SenderClock(
                time.clientKey(), time.nowMs(), offsetMs, minShardClockMs, isSameTerm, time.blocks(), false);
    }
}
