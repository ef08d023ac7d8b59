package io.postrider.core.shard.term;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Inbox;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.RunTime;
import io.postrider.core.state.ClockMapping;
import io.postrider.core.state.Command;
import java.util.List;

/**
 * Determines the time from which the timers of a run count. A repeated run must give the verdict of its first execution, so
 * the leader remembers that execution's time across a rollback, and logs it ahead of a tick or a move that depends on it.
 */
public final class TimerStarts {
    /** The messages of an earlier term share a task, and thus a start, only if they were accepted within this time. */
    private static final int MAX_TASK_SPAN_MS = 50;

    private static final int MAX_REPETITION_MS = 30_000;
    private static final int RUN_TIME_BYTES = 3 * Long.BYTES;

    private final Leadership leadership;
    private final long termStartMs;
    private final ClockMapping previousTermClock;
    /** The previous leader had committed the runs before this time. */
    private final long committedUntilMs;

    TimerStarts(Leadership leadership) {
        this.leadership = leadership;
        termStartMs = leadership.clock.getNowMs();
        previousTermClock = leadership.state.clockMapping;
        committedUntilMs =
                leadership.state.clockMs - leadership.context.settings().commitAgeMs();
    }

    public static boolean isTimerEffect(Effect effect) {
        return effect instanceof Effect.SetTimer || effect instanceof Effect.CancelTimer;
    }

    /** Returns the offset, at most {@code endOffset}, up to which the group's next messages have one start. */
    public long limitTask(Group group, long endOffset) {
        RunTime range = group.findNextRunTime();
        if (range != null && range.firstOffset() <= group.executedOffset) {
            return Math.min(endOffset, range.endOffset());
        }
        long limitOffset = range == null ? endOffset : Math.min(endOffset, range.firstOffset());
        if (!mayHaveRun(group) || group.mailbox.shortestTimeoutMs == 0) {
            return limitOffset;
        }
        Inbox inbox = group.mailbox.inbox;
        long firstMs = inbox.readEvent(group.executedOffset).acceptedAtMs();
        long offset = group.executedOffset + 1;
        while (offset < Math.min(limitOffset, group.inheritedOffset)
                && Math.abs(inbox.readEvent(offset).acceptedAtMs() - firstMs) < MAX_TASK_SPAN_MS) {
            offset++;
        }
        return offset;
    }

    /**
     * Returns the start, on the shard's clock, for the group's next {@code messageCount} messages. With another effect, a timer
     * may be the deadline of a request that leaves only at {@code nowMs}.
     */
    public long findStartMs(Group group, int messageCount, List<Effect> effects, long nowMs) {
        if (messageCount == 0 || effects.isEmpty()) {
            return nowMs;
        }
        RunTime range = group.findNextRunTime();
        long endOffset = group.executedOffset + messageCount;
        boolean isKnown =
                range != null && range.firstOffset() <= group.executedOffset && endOffset <= range.endOffset();
        if (!(isKnown || (mayHaveRun(group) && endOffset <= group.inheritedOffset))
                || !effects.stream().allMatch(TimerStarts::isTimerEffect)) {
            return nowMs;
        }
        // If the first run is not in the log, the acceptance stands for it.
        return range != null && isKnown
                ? range.timeMs() - group.mailbox.clockOffsetMs
                : Math.min(
                        nowMs, estimateAcceptanceMs(group.mailbox, endOffset - 1, previousTermClock, committedUntilMs));
    }

    /** Logs the times of the uncommitted runs whose timers are due from {@code fromMs} and before {@code toMs}. */
    public void logRunTimes(Group group, long fromMs, long toMs) {
        if (!group.hasUncommittedRuns() || !group.hasLiveTimers()) {
            return;
        }
        List<RunTime> ranges = group.getLiveTimers().listRunTimes(group.proposedOffset, fromMs, toMs);
        if (!ranges.isEmpty()) {
            proposeRunTimes(group, ranges);
        }
    }

    private void proposeRunTimes(Group group, List<RunTime> ranges) {
        Command.RunId run = new Command.RunId(group.mailbox.id, group.mailbox.epoch, group.id, group.proposedVersion++);
        leadership.entries.proposeLazily(
                new Command.RecordRunTimes(run, ranges), (long) RUN_TIME_BYTES * ranges.size());
    }

    /** Returns whether the previous leader may have run the group's next message. It had not reached the end of a long backlog. */
    private boolean mayHaveRun(Group group) {
        return group.executedOffset < group.inheritedOffset
                && leadership.clock.getNowMs() - termStartMs <= MAX_REPETITION_MS;
    }

    /** Returns an upper bound for the shard's clock at the acceptance of the event at {@code offset}. */
    private long estimateAcceptanceMs(Mailbox mailbox, long offset, ClockMapping mapping, long minEstimateMs) {
        long timeMs = Math.max(
                minEstimateMs,
                mapping.estimateClockMs(mailbox.inbox.readEvent(offset).acceptedAtMs()));
        if (mailbox.moveHold != null) {
            // Another shard's wall clock may have dated the message.
            timeMs = Math.max(timeMs, mailbox.moveHold.nextReleaseMs() - mailbox.clockOffsetMs);
        }
        boolean isReplay = !leadership.state.store.isMessage(mailbox.inbox.getReference(offset));
        return isReplay || mailbox.lastMessageClockMs == 0 ? timeMs : Math.min(timeMs, mailbox.lastMessageClockMs + 1);
    }
}
