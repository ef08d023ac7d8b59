package io.postrider.core.shard.term;

import io.postrider.core.shard.timer.state.TimerHold;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;

/**
 * The monotonic time of a shard, and its watermark: the time before which senders could deliver all that they sent.
 *
 * <p>The watermark replaces the promises of plain HTTP devices. See journal/design/logical-time.md.
 */
public final class ShardClock {
    /** A shorter delay counts as ordinary latency. */
    public static final int TOLERATED_DELAY_MS = 100;

    /** After this time without progress, senders may be searching for a leader or waiting to retransmit. */
    private static final int MIN_OUTAGE_MS = 200;

    // Senders search less often as an outage goes on.
    private static final int MIN_OUTAGE_HOLD_MS = 2000;
    private static final int MAX_OUTAGE_HOLD_MS = 6000;

    private final Leadership leadership;
    private final long offsetMs;
    private TimerHold hold;

    /** Every batch that reached this leader before this time is in the log. */
    private long confirmedMs;

    private long oldestQueuedMs = Long.MAX_VALUE;
    private long probeStartMs = Long.MAX_VALUE;
    private long lastDelayEndMs;
    private long acceptedMessageCount;
    private long lastMessageMs;
    private boolean arePauseChecksEnabled;
    private boolean isPauseCheckScheduled;

    /** A decaying maximum of the time between entries with messages. */
    private long messageGapMs;

    /** Continues the clock of the last entry, which this replica applied {@code idleMs} ago. */
    ShardClock(Leadership leadership, long idleMs) {
        this.leadership = leadership;
        ShardState state = leadership.state;
        long wallClockMs = leadership.context.loop().getWallClockMs();
        long nowMs = state.clockMs == 0 ? wallClockMs : state.clockMs + idleMs;
        offsetMs = nowMs - leadership.getMonotonicMs();
        // Only the wall clock spans a restart. An error in it merely changes the length of this hold.
        long outageMs = Math.max(idleMs, wallClockMs - state.timeMs);
        long holdMs = state.hasHostedMailbox() ? computeOutageHoldMs(outageMs) : 0;
        hold = TimerHold.of(0, nowMs + holdMs);
        acceptedMessageCount = leadership.counters.acceptedMessages;
    }

    public long getNowMs() {
        return leadership.getMonotonicMs() + offsetMs;
    }

    public long getWatermarkMs() {
        return hold.limitTime(confirmedMs);
    }

    /** Returns the watermark that an entry would give if it applied at once. */
    public long predictWatermarkMs(long nowMs) {
        return hold.limitTime(Math.min(nowMs, Math.min(oldestQueuedMs, probeStartMs)));
    }

    /** Returns whether senders may still be catching up with a delay of this shard. */
    public boolean isDelayed(long nowMs) {
        return predictWatermarkMs(nowMs) < nowMs - TOLERATED_DELAY_MS;
    }

    public TimerHold getHold() {
        return hold;
    }

    /** The watermark follows committed entries, because an isolated leader cannot tell that senders are waiting. */
    public void onEntryApplied(long proposedMs) {
        recordDelay(proposedMs);
        confirmedMs = Math.max(confirmedMs, Math.min(proposedMs, oldestQueuedMs));
        if (acceptedMessageCount != leadership.counters.acceptedMessages) {
            acceptedMessageCount = leadership.counters.acceptedMessages;
            messageGapMs = lastMessageMs == 0 ? 0 : Math.max(messageGapMs * 7 / 8, proposedMs - lastMessageMs);
            lastMessageMs = proposedMs;
            schedulePauseCheck();
        }
    }

    /** Needed once the shard has a timer, or sends to a mailbox that may have one. */
    public void enablePauseChecks() {
        arePauseChecksEnabled = true;
    }

    public void logClock() {
        if (arePauseChecksEnabled) {
            leadership.propose(new Command.AdvanceClock());
        }
    }

    /** Notices pauses and isolation while messages arrive. */
    private void schedulePauseCheck() {
        if (isPauseCheckScheduled || !arePauseChecksEnabled) {
            return;
        }
        isPauseCheckScheduled = true;
        long sleepMs = Math.max(TOLERATED_DELAY_MS / 2, messageGapMs / 2);
        long wakeMs = getNowMs() + sleepMs;
        leadership.schedule(sleepMs, () -> {
            isPauseCheckScheduled = false;
            recordDelay(wakeMs);
            if (wakeMs - lastMessageMs < TOLERATED_DELAY_MS / 2 + 2 * messageGapMs) {
                schedulePauseCheck();
            } else if (probeStartMs == Long.MAX_VALUE) {
                // The messages have stopped. Only an entry can show whether this leader is isolated.
                probeStartMs = wakeMs;
                leadership.propose(new Command.AdvanceClock(), 0, _ -> probeStartMs = Long.MAX_VALUE);
            }
        });
    }

    /** Sets the arrival time of the oldest batch that awaits admission, or {@link Long#MAX_VALUE} if none does. */
    public void setOldestQueuedMs(long arrivalMs) {
        if (arrivalMs > oldestQueuedMs) {
            recordDelay(oldestQueuedMs);
        }
        oldestQueuedMs = arrivalMs;
    }

    /** Records that work of this leader has waited from {@code startMs} until now, so that senders may have waited too. */
    public void recordDelay(long startMs) {
        long nowMs = getNowMs();
        long delayMs = nowMs - startMs;
        if (delayMs > TOLERATED_DELAY_MS) {
            long blockedMs = nowMs - Math.max(startMs, lastDelayEndMs);
            long holdMs = computeHoldMs(delayMs, blockedMs);
            hold = hold.addHold(confirmedMs, confirmedMs, nowMs + holdMs);
            lastDelayEndMs = nowMs;
        }
    }

    /** Returns the time that senders need after a delay of {@code delayMs}, of which {@code blockedMs} had no progress. */
    public static long computeHoldMs(long delayMs, long blockedMs) {
        if (delayMs <= TOLERATED_DELAY_MS) {
            return 0;
        }
        return blockedMs >= MIN_OUTAGE_MS ? computeOutageHoldMs(blockedMs) : Math.min(2 * delayMs, MIN_OUTAGE_HOLD_MS);
    }

    private static long computeOutageHoldMs(long outageMs) {
        return Math.clamp(outageMs / 2, MIN_OUTAGE_HOLD_MS, MAX_OUTAGE_HOLD_MS);
    }
}
