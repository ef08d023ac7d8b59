package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.core.shard.timer.state.TimerHold;
import io.postrider.protocol.runtime.Backoff;
import org.jspecify.annotations.Nullable;

/** The times in which a plain HTTP device, which gives neither stamps nor promises, may be repeating a delayed request. */
final class TimerHolds {
    /** Exceeds the longest retry delay of a refused sender. */
    static final long REFUSAL_HOLD_MS = 2 * Backoff.DEFAULT.maxDelayMs();

    private static final int MOVE_HOLD_MS = 250;

    private TimerHolds() {}

    /** Returns the time, on the mailbox's clock, up to which no hold applies. */
    static long predictWatermarkMs(ShardClock clock, Mailbox mailbox) {
        return limitWatermark(mailbox, clock.predictWatermarkMs(clock.getNowMs()));
    }

    static void holdForRefusal(ShardClock clock, Mailbox mailbox) {
        mailbox.refusalHold = TimerHold.of(
                limitWatermark(mailbox, clock.getWatermarkMs()),
                clock.getNowMs() + mailbox.clockOffsetMs + REFUSAL_HOLD_MS);
    }

    /** Returns whether the mailbox has refused messages that their sender may not have repeated yet. */
    static boolean isRefusing(ShardClock clock, Mailbox mailbox) {
        return mailbox.refusalHold != null
                && mailbox.refusalHold.releaseMs() > clock.getNowMs() + mailbox.clockOffsetMs;
    }

    /** Returns the hold with which the mailbox must arrive, or null if no sender has to follow it. */
    static @Nullable TimerHold createMoveHold(ShardClock clock, Mailbox mailbox) {
        if (mailbox.channels.asList().isEmpty()) {
            return null;
        }
        long releaseMs =
                Math.max(clock.getNowMs() + MOVE_HOLD_MS, clock.getHold().nextReleaseMs()) + mailbox.clockOffsetMs;
        TimerHold hold = getHold(mailbox);
        long limitMs = clock.getWatermarkMs() + mailbox.clockOffsetMs;
        return hold == null ? TimerHold.of(limitMs, releaseMs) : hold.addHold(limitMs, limitMs, releaseMs);
    }

    private static @Nullable TimerHold getHold(Mailbox mailbox) {
        return mailbox.refusalHold != null ? mailbox.refusalHold : mailbox.moveHold;
    }

    private static long limitWatermark(Mailbox mailbox, long shardWatermarkMs) {
        TimerHold hold = getHold(mailbox);
        long timeMs = shardWatermarkMs + mailbox.clockOffsetMs;
        return hold == null ? timeMs : hold.limitTime(timeMs);
    }
}
