package io.postrider.core.mailbox;

import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.MailboxDescription.UncertainExpiration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a group that only the leader's scheduler uses, and not for each task. It is not replicated.
 */
public abstract class GroupExecution extends GroupHotFields {

    private static final int MAX_UNCERTAIN_EXPIRATIONS = 16;

    /** The version once all proposed commits have applied. */
    public long proposedVersion;

    /** When the last commit was proposed, on the monotonic clock. */
    public long lastCommitMs = Long.MIN_VALUE;
    /** This group's part of {@link MailboxExecution#proposedEffectBytes}. */
    public long proposedEffectBytes;

    /** After a failure, the events from this offset up to {@link #stepEndOffset} run and commit one at a time. */
    public long stepStartOffset;

    /** The error of the last failed attempt if that was a long run, so that the remaining attempts take seconds. */
    public @Nullable String longRunFailure;

    public @Nullable DetachPreview detachPreview;

    /** When the timers are next examined. */
    public long timerWakeMs = Long.MAX_VALUE;

    public int timerBucketIndex;

    /** While a move waits for this group, it starts no slow run once it has proposed this offset. With -1 it starts none. */
    public long departureOffset = Long.MAX_VALUE;

    /** The sampled time of the runs under the current leader. */
    public long handlerTimeMs;

    /** The last ones under the current leader. */
    public List<UncertainExpiration> uncertainExpirations = List.of();

    /** When the group began to wait for a slower one of its relay, on the shard's clock, or 0. */
    public long siblingWaitStartMs;

    /** Whether it has sent under the current leader while its mailbox was a relay with other groups. */
    public boolean hasRelayed;

    /** Null unless the group sends to timers. */
    @Nullable
    ArrayDeque<ProposedSend> proposedSends;

    /** The first stamp of a proposed commit, with the version that it changes. */
    record ProposedSend(long version, long stampMs) {}

    GroupExecution(Mailbox mailbox) {
        super(mailbox);
    }

    /** Forgets the scheduler of an earlier term. */
    public void clearExecution() {
        laneIndex = 0;
        longRunFailure = null;
        completedRunCount = 0;
        handlerTimeMs = 0;
        uncertainExpirations = List.of();
        slot = NONE;
        queuedLaneIndex = NONE;
        awaitsAgeCommit = false;
        awaitsHeapSpace = false;
        awaitsDetachPreview = false;
        liveTimers = null;

        siblingWaitStartMs = 0;
        hasRelayed = false;
        proposedSends = null;
        lastTimerEffect = null;
        proposedChanges = null;
        departureOffset = Long.MAX_VALUE;
        timerWakeMs = Long.MAX_VALUE;
    }

    /** Returns the number of failed attempts at the next event, including one that is not in the log. */
    public int countFailedAttempts() {
        return proposedFailureCount + (failedOffset == executedOffset ? 1 : 0);
    }

    public void recordUncertainExpirations(WorkBatch.Task task, int runCount) {
        uncertainExpirations = Stream.concat(
                        uncertainExpirations.stream(),
                        IntStream.range(0, runCount)
                                .mapToObj(index -> new UncertainExpiration(
                                        task.timerNames.get(index),
                                        task.nowMs + task.getTimerOffsetMs(index),
                                        task.uncertainty)))
                .skip(Math.max(0, uncertainExpirations.size() + runCount - MAX_UNCERTAIN_EXPIRATIONS))
                .toList();
    }

    public int getLiveTimerCount() {
        return liveTimers == null ? 0 : liveTimers.getCount();
    }

    public boolean hasUncommittedRuns() {
        return executedOffset != proposedOffset;
    }
}
