package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.MailboxDescription.UncertainExpiration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a group that only the leader's scheduler uses. It is not replicated.
 *
 * <p>It is a superclass and not a separate object, which saves a cache miss for each handler task.
 */
public abstract class GroupExecution {
    public static final int NONE = -1;
    private static final int MAX_DESTINATIONS = 64;
    private static final int MAX_UNCERTAIN_EXPIRATIONS = 16;

    /** The index of the lane that runs this group. */
    public int laneIndex;
    /** The worker slot with the live briefcase, or {@link #NONE}. */
    public int slot = NONE;
    /** The lane whose current batch has a task of this group, or {@link #NONE}. */
    public int runningLaneIndex = NONE;
    /** The lane whose queue holds this group, or {@link #NONE}. */
    public int queuedLaneIndex = NONE;
    /** The events below this offset have run. */
    public long executedOffset;

    /** The end of the inbox when the scheduler last read it. Each later event schedules the mailbox again. */
    long observedNextOffset;
    /** The cursor once all proposed commits have applied. */
    public long proposedOffset;
    /** The version once all proposed commits have applied. */
    public long proposedVersion;
    /** The number of failed attempts once all proposed commands have applied. */
    public int proposedFailureCount;

    /** This group's part of {@link MailboxExecution#proposedEffectBytes}. */
    public long proposedEffectBytes;

    /** The unapplied changes of a group that skips failing messages, by the version that each one changes. */
    @Nullable
    NavigableMap<Long, BriefcaseChange> proposedChanges;

    /** Null until the group has a timer. */
    @Nullable
    LiveTimers liveTimers;

    Effect.@Nullable SetTimer lastTimerEffect;

    /** The {@link SenderMask} of the runs that last had that effect. */
    int lastTimerSenderMask;

    // The first offset and the number of those runs, if they ran messages.
    long lastTimerOffset;
    int lastTimerMessageCount;

    /** Whether that effect was the last change of {@link #liveTimers}, and nothing has read them since. */
    boolean isTimerEffectRepeatable;

    /** Whether that effect counted from an event time. */
    boolean isTimerEffectEventBased;

    /** The due time that it then gave, for which the timer is scheduled. */
    long lastEventTimerDueMs;

    /** 0, or if a run has repeated that effect: its event time, or without one its time on the shard's clock. */
    long repeatedTimerEffectMs;

    /** No live timer is due earlier, on the mailbox's clock. */
    public long minTimerDueMs = Long.MAX_VALUE;

    /** When a message with an event time last ran under this leader, on the shard's clock, or 0. */
    public long lastStampedRunMs;

    /** The event time of that message. */
    public long lastRunEventTimeMs;

    /** Runs below this offset are committed without delay. */
    public long commitTargetOffset;
    /** After a failure, the events from this offset up to {@link #stepEndOffset} run and commit one at a time. */
    public long stepStartOffset;

    public long stepEndOffset;

    /** The message that last threw after other runs. That attempt is not in the log. */
    public long failedOffset = NONE;
    /** The error of the last failed attempt if that was a long run, so that the remaining attempts take seconds. */
    public @Nullable String longRunFailure;
    /** The largest run count of the next task, or 0 for no limit. */
    public int runLimit;

    /** In a mailbox with several groups, the destinations of its messages' sends under this leader, or null if they are too many. */
    private @Nullable Set<String> destinations = Set.of();

    public boolean awaitsAgeCommit;

    /** Whether its next result does not fit in the heap, so that it must not run yet. */
    public boolean awaitsHeapSpace;
    /** Whether the next task must produce {@link #detachPreview}. */
    public boolean awaitsDetachPreview;

    public @Nullable DetachPreview detachPreview;

    /** Whether the group has been detached or has left the shard. Queues may still refer to it. */
    public boolean removed;
    /** When the timers are next examined. */
    public long timerWakeMs = Long.MAX_VALUE;

    public int timerBucketIndex;

    /** While a move waits for this group, it starts no slow run once it has proposed this offset. */
    public long departureOffset = Long.MAX_VALUE;

    /** The runs under the current leader, and their sampled time. */
    public long completedRunCount;

    public long handlerTimeMs;

    /** The last ones under the current leader. */
    public List<UncertainExpiration> uncertainExpirations = List.of();

    /** Whether the next message must call {@link LiveTimers#endPostponements}. */
    public boolean hasPostponedTimers;

    /** An earlier leader may have run the events below this offset. */
    public long inheritedOffset;

    /** Null unless the group has to repeat runs that set timers. */
    @Nullable
    RunTimeTable runTimes;

    /** The runs from this offset were of predicted messages that have been discarded. */
    long mispredictedOffset = Long.MAX_VALUE;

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
        lastStampedRunMs = 0;
        runTimes = null;
        destinations = Set.of();
        mispredictedOffset = Long.MAX_VALUE;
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

    public boolean mayHaveSentTo(String destination) {
        return destinations == null || destinations.contains(destination);
    }

    public void addDestination(String destination) {
        destinations = destinations == null || destinations.size() == MAX_DESTINATIONS
                ? null
                : Stream.concat(destinations.stream(), Stream.of(destination)).collect(Collectors.toUnmodifiableSet());
    }

    public int getLiveTimerCount() {
        return liveTimers == null ? 0 : liveTimers.getCount();
    }

    public boolean hasUncommittedRuns() {
        return executedOffset != proposedOffset;
    }
}
