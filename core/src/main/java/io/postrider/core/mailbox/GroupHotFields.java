package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.timer.state.LiveTimers;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.HandlerError;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a group that each task with messages uses. Only {@link #error}, {@link #replay} and {@link #stopOffset} are replicated.
 *
 * <p>The JVM lays out a superclass's fields together and first, so these take three or four cache lines. A task that reads any
 * other field waits for memory. See journal/design/message-path.md.
 */
public abstract class GroupHotFields {
    public static final int NONE = -1;

    public final Mailbox mailbox;

    /** Non-null while the group is suspended. */
    public @Nullable HandlerError error;

    /** Null unless the group has started in the history, or is a shadow. */
    public @Nullable Replay replay;

    long stopOffset;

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

    /** The number of failed attempts once all proposed commands have applied. */
    public int proposedFailureCount;

    /** The unapplied changes of a group that skips failing messages, by the version that each one changes. */
    @Nullable
    NavigableMap<Long, BriefcaseChange> proposedChanges;

    /** Null until the group has a timer. */
    @Nullable
    LiveTimers liveTimers;

    Effect.@Nullable SetTimer lastTimerEffect;

    /** The {@link SenderHash} of the run that last had {@link #lastTimerEffect}. */
    int lastTimerSenderHash;

    /** Whether that effect counted from a message's time, and was the last change of {@link #liveTimers}. */
    boolean isTimerEffectRepeatable;

    /** The due time that it then gave, for which the timer is scheduled. */
    long lastEventTimerDueMs;

    /** 0, or the event time of the last run that has repeated that effect. */
    long repeatedTimerEffectMs;

    /** No live timer is due earlier, on the mailbox's clock. */
    public long minTimerDueMs = Long.MAX_VALUE;

    /** Runs below this offset are committed without delay. */
    public long commitTargetOffset;

    /** The message that last threw after other runs. That attempt is not in the log. */
    public long failedOffset = NONE;

    /** The largest run count of the next task, or 0 for no limit. */
    public int runLimit;

    public boolean awaitsAgeCommit;

    /** Whether its next result does not fit in the heap, so that it must not run yet. */
    public boolean awaitsHeapSpace;

    /** Whether the next task must produce {@link GroupExecution#detachPreview}. */
    public boolean awaitsDetachPreview;

    /** Whether the group has been detached or has left the shard. Queues may still refer to it. */
    public boolean removed;

    /** The end of the events that run and commit one at a time. */
    public long stepEndOffset;

    /** The runs under the current leader. */
    public long completedRunCount;

    GroupHotFields(Mailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Reads a field of each cache line. The result has no meaning. */
    final long prefetchFields() {
        return stopOffset + minTimerDueMs + slot + (lastTimerEffect == null ? 0 : 1);
    }
}
