package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Inbox;
import io.postrider.core.mailbox.LiveTimers;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Silence;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a message that ends a silence from resetting a timer that is not yet due only because its handler ran late.
 *
 * <p>The sender must not have waited for that handler, so only the time since the mailbox's last output or read counts. See
 * journal/k11-backlog-hides-silence.md.
 */
final class BacklogGate {
    static final long NOT_DEFERRED = Long.MIN_VALUE;

    private static final int TOLERANCE_MS = ShardClock.TOLERATED_DELAY_MS;

    private final Leadership leadership;

    BacklogGate(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Returns the time before which timers may expire while the selected channel's message waits, or {@link #NOT_DEFERRED}. */
    long findTickLimitMs(Mailbox mailbox, Silence silence) {
        long nowMs = leadership.clock.getNowMs();
        long endMs = Math.min(silence.endMs(), nowMs);
        // The previous owner may have had an output.
        long arrivalMs = mailbox.moveHold == null ? 0 : mailbox.moveHold.nextReleaseMs() - mailbox.clockOffsetMs;
        long durationMs = Math.min(silence.durationMs(), endMs - Math.max(mailbox.lastObservedMs, arrivalMs));
        if (silence.sequence() == 1
                || mailbox.shortestTimeoutMs == 0
                || durationMs - TOLERANCE_MS < mailbox.shortestTimeoutMs
                || (mailbox.outbox != null && mailbox.downstreamTimeoutMs != 0)
                || nowMs - endMs > SilenceGate.MAX_DEFERRAL_MS) {
            return NOT_DEFERRED;
        }
        List<Group> groups =
                Arrays.stream(mailbox.groups).filter(Group::hasLiveTimers).toList();
        LiveTimers.Pause pause = new LiveTimers.Pause(endMs + mailbox.clockOffsetMs, durationMs);
        long wallEndMs = leadership.context.loop().getWallClockMs() - nowMs + endMs;
        long maxDueMs = pause.endMs() + SilenceGate.MAX_DEFERRAL_MS;
        long dueMs = maxDueMs;
        boolean awaitsRuns = false;
        boolean hasBacklog = false;
        long overtakingDueMs = Long.MAX_VALUE;
        for (Group group : groups) {
            long acceptedAtMs = readNextAcceptedAtMs(group);
            if (acceptedAtMs > wallEndMs) {
                overtakingDueMs = Math.min(
                        overtakingDueMs,
                        group.getLiveTimers().findOvertakingDueMs(pause, nowMs + mailbox.clockOffsetMs));
            } else if (wallEndMs - acceptedAtMs <= SilenceGate.MAX_DEFERRAL_MS) {
                hasBacklog = true;
                awaitsRuns |= tryEndTask(group, wallEndMs - durationMs + TOLERANCE_MS);
            } else {
                return NOT_DEFERRED;
            }
            if (group.error == null) {
                dueMs = group.getLiveTimers().findPostponedDueMs(pause, dueMs, mailbox.hashSelectedSender());
            }
        }
        if (overtakingDueMs <= dueMs || (dueMs == maxDueMs && !awaitsRuns)) {
            return NOT_DEFERRED;
        }
        // Any run of the backlog can have an output, and until the timer is due a run can set an earlier one.
        return hasBacklog || dueMs >= nowMs + mailbox.clockOffsetMs ? endMs : dueMs + 1 - mailbox.clockOffsetMs;
    }

    private static long readNextAcceptedAtMs(Group group) {
        Inbox inbox = group.mailbox.inbox;
        return group.error == null && group.executedOffset < inbox.getNextOffset()
                ? inbox.readAcceptedAtMs(group.executedOffset)
                : Long.MAX_VALUE;
    }

    /** Keeps the events up to {@code acceptedAtMs} out of the tasks of later ones. Returns false if the group has run them. */
    private static boolean tryEndTask(Group group, long acceptedAtMs) {
        long endOffset = group.mailbox.inbox.findFirstAcceptedAfter(group.executedOffset, acceptedAtMs);
        if (endOffset > group.executedOffset) {
            group.addTaskEnd(endOffset);
        }
        return endOffset > group.executedOffset;
    }
}
