package io.postrider.core.shard.timer.state;

import io.postrider.protocol.codec.Field;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the timers that are due from {@code limitMs} waiting until {@code releaseMs}, while senders deliver delayed messages.
 *
 * <p>Later delays merge into the second pair. They do not prolong the first, so timers expire under continual delays too.
 *
 * @param deferralTimes only in stored data of format 3
 * @param waits only in the hold with which a mailbox departs
 */
public record TimerHold(
        long limitMs,
        long releaseMs,
        long nextLimitMs,
        long nextReleaseMs,
        @Nullable DeferralTimes deferralTimes,
        @Field(5) @Nullable PendingWaits waits) {
    private TimerHold(long limitMs, long releaseMs, long nextLimitMs, long nextReleaseMs) {
        this(limitMs, releaseMs, nextLimitMs, nextReleaseMs, null, null);
    }

    public TimerHold withWaits(PendingWaits newWaits) {
        return new TimerHold(limitMs, releaseMs, nextLimitMs, nextReleaseMs, null, newWaits);
    }

    public static TimerHold of(long limitMs, long releaseMs) {
        return new TimerHold(limitMs, releaseMs, Long.MAX_VALUE, releaseMs);
    }

    /** Returns the time before which timers may expire at {@code nowMs}. */
    public long limitTime(long nowMs) {
        return Math.min(
                nowMs, Math.min(nowMs < releaseMs ? limitMs : nowMs, nowMs < nextReleaseMs ? nextLimitMs : nowMs));
    }

    /** Returns the first release after {@code nowMs}, or the last one if all have passed. */
    public long findReleaseMs(long nowMs) {
        return nowMs < releaseMs ? releaseMs : nextReleaseMs;
    }

    public TimerHold addHold(long nowMs, long newLimitMs, long newReleaseMs) {
        if (nowMs >= nextReleaseMs) {
            return of(newLimitMs, newReleaseMs);
        }
        long lastReleaseMs = Math.max(nextReleaseMs, newReleaseMs);
        return nowMs < releaseMs
                ? new TimerHold(limitMs, releaseMs, Math.min(nextLimitMs, newLimitMs), lastReleaseMs)
                : new TimerHold(nextLimitMs, nextReleaseMs, newLimitMs, lastReleaseMs);
    }
}
