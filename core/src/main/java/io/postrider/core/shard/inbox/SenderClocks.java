package io.postrider.core.shard.inbox;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Relates the clock of a batch's client to the clocks of this leader. */
final class SenderClocks {

    private SenderClocks() {}

    /** Returns null if the batch, which has just arrived, has no stamps. */
    static @Nullable SenderClock readClock(Leadership leadership, TimerDriver timers, DataRequest.Append append) {
        ClientTime time = append.clientTime();
        if (time == null) {
            return null;
        }
        if (time.hasSuppliedTimes()) {
            return new SenderClock(0, leadership.context.loop().getWallClockMs(), 0, 0, false, List.of(), true, false);
        }
        DataResponse.LeaderTime sentAfter = append.sentAfter();
        long shardClockMs = leadership.clock.getNowMs();
        long minShardClockMs = sentAfter == null ? 0 : Math.min(sentAfter.clockMs(), shardClockMs);
        boolean isSameTerm = sentAfter != null && sentAfter.term() == leadership.term;
        long maxOffsetMs = leadership.context.loop().getWallClockMs() - time.nowMs();
        long offsetMs = Objects.requireNonNullElse(time.wallOffsetMs(), 0L);
        boolean hasUnknownAge = false;
        if (isSameTerm) {
            // A client can send any times, so the bounds can overflow.
            offsetMs = Math.min(Math.max(offsetMs, maxOffsetMs - (shardClockMs - minShardClockMs)), maxOffsetMs);
        } else if (Math.abs(maxOffsetMs - offsetMs) > SenderClock.MIN_AGE_MS) {
            // A Java client repeats a refused batch with an exact bound. A gateway would repeat the same time.
            OptionalLong ageMs = append.registrations().isEmpty()
                    ? OptionalLong.empty()
                    : measureAgeMs(leadership, timers, append, time);
            hasUnknownAge = ageMs.isEmpty();
            offsetMs = hasUnknownAge ? Math.min(offsetMs, maxOffsetMs) : maxOffsetMs - ageMs.getAsLong();
        }
        return new SenderClock(
                time.clientKey(),
                time.nowMs(),
                offsetMs,
                minShardClockMs,
                isSameTerm,
                time.blocks(),
                false,
                hasUnknownAge);
    }

    /** Asks the client only if the batch would set the offset of a channel. */
    private static OptionalLong measureAgeMs(
            Leadership leadership, TimerDriver timers, DataRequest.Append append, ClientTime time) {
        for (DataRequest.Registration registration : append.registrations()) {
            for (ChannelKey key : registration.channels()) {
                Mailbox mailbox = leadership.state.findMailbox(key.mailboxId());
                Channel channel =
                        mailbox == null || !mailbox.isTimed() ? null : mailbox.channels.findById(key.channelId());
                if (channel != null
                        && (!channel.isBound() || !registration.client().equals(channel.client))) {
                    return timers.measureAgeMs(registration.client(), time.nowMs());
                }
            }
        }
        return OptionalLong.empty();
    }
}
