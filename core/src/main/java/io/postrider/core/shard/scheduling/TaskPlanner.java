package io.postrider.core.shard.scheduling;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Event;
import io.postrider.core.mailbox.Expirations;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Inbox;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MessageStore;
import io.postrider.core.shard.term.GrowthControl;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.core.shard.term.TimerStarts;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Determines the next task of a group and adds it to its lane's batch. */
final class TaskPlanner {
    private static final int MAX_TASK_BYTES = 1 << 20;
    private static final int MAX_SPECULATIVE_BRIEFCASE_BYTES = 64 << 10;

    private final Lane lane;
    private final EventLoop loop;
    private final MessageStore store;
    private final CommitThreshold commitThreshold;
    private final GrowthControl growth;
    private final ShardClock clock;
    private final TimerStarts timerStarts;
    // The groups of a mailbox are usually planned in succession and need the same messages.
    private @Nullable Mailbox copiedMailbox;
    private long copiedFirstOffset;
    private int copiedCount;
    private int copiedPosition;
    private long copiedMaxTimeMs;
    private long copiedLastTimeMs;
    private long outboxLimitBytes;

    TaskPlanner(Leadership leadership, Lane lane) {
        this.lane = lane;
        loop = leadership.context.loop();
        store = leadership.state.store;
        commitThreshold =
                new CommitThreshold(leadership.context.settings().commitEventCount(), leadership.context::getLimits);
        growth = leadership.growth;
        clock = leadership.clock;
        timerStarts = leadership.timerStarts;
    }

    void startBatch() {
        copiedMailbox = null;
        outboxLimitBytes = growth.getOutboxLimitBytes();
    }

    /** Returns null if the group has nothing to do, or must wait for a command that will schedule it again. */
    WorkBatch.@Nullable Task planTask(Group group) {
        if (!group.hasWork()
                || group.awaitsHeapSpace
                || (lane.index != LanePolicy.SHARED_LANE && group.proposedOffset >= group.departureOffset)
                || group.runningLaneIndex != Group.NONE
                || (group.slot == Group.NONE && (!group.isLoadable() || group.isAtReleasedEvent()))) {
            return null;
        }
        if (group.awaitsDetachPreview && group.isSettled() && !group.hasUncommittedRuns()) {
            WorkBatch.Task preview = addEventTask(group, new Event(Handler.DETACH, loop.getWallClockMs(), 0, ""));
            preview.isPreview = true;
            return preview;
        }
        if (group.awaitsDetachPreview) {
            return group.hasUncommittedRuns() ? addTask(group, Handler.MESSAGE, 0, true) : null;
        }
        Inbox inbox = group.mailbox.inbox;
        long endOffset = Math.min(group.getStopOffset(), inbox.getPredictedOffset());
        boolean paused = growth.isPaused(group) && !mayBlockOutbox(group);
        if (paused) {
            growth.recordPause(group);
        }
        for (; !paused && !mustCommitBeforeStep(group) && group.executedOffset < endOffset; group.executedOffset++) {
            if (store.isMessage(inbox.getReference(group.executedOffset))) {
                if (group.mailbox.relayedSilences != null
                        && group.mailbox.relayedSilences.awaitsCommits(group.executedOffset)) {
                    return null;
                }
                long eventTimeMs = inbox.readEventTimeMs(group.executedOffset);
                return group.hasTimerBefore(eventTimeMs)
                        ? addLogicalTimerTask(group, false)
                        : addMessageTask(
                                group,
                                Math.min(endOffset, group.mailbox.readerOffsets.findNextJump(group.executedOffset)),
                                eventTimeMs != EventRecord.UNSTAMPED);
            }
            Event event = inbox.readEvent(group.executedOffset);
            if (event.kind() == Handler.TIMER) {
                WorkBatch.Task task = addTimerTask(group, event);
                if (task != null) {
                    return task;
                }
            } else if (event.kind() == Handler.MESSAGE) {
                if (event.sequence() == group.id) {
                    return addReplayTask(group);
                }
            } else if (group.definition.code().hasHandler(event.kind()) && !event.precedesGroup(group)) {
                return addEventTask(group, event);
            }
        }
        boolean atStop = group.getStopOffset() <= group.executedOffset;
        if (group.hasUncommittedRuns()) {
            return addTask(group, Handler.MESSAGE, 0, paused || atStop || isCommitDue(group, group.executedOffset));
        }
        return atStop && group.isSettled() && !paused ? addLifecycleTask(group) : null;
    }

    /** An attach waits for the detach of the group with its name, so pausing that group could deadlock. */
    private static boolean mayBlockOutbox(Group group) {
        return group.isDetaching()
                && group.mailbox.outbox != null
                && group.mailbox.outbox.listRunningControls().stream()
                        .anyMatch(control -> control.entry().effect() instanceof Effect.AttachGroups);
    }

    private static boolean mustCommitBeforeStep(Group group) {
        return isStepping(group) && group.hasUncommittedRuns();
    }

    private static boolean isStepping(Group group) {
        return group.executedOffset < group.stepEndOffset && group.executedOffset >= group.stepStartOffset;
    }

    /** Returns whether a task that runs the events below {@code endOffset} must commit even without an effect. */
    private boolean isCommitDue(Group group, long endOffset) {
        return group.executedOffset < group.stepEndOffset
                || lane.index != LanePolicy.SHARED_LANE
                || group.proposedOffset < group.commitTargetOffset
                // A further leader could not date the runs that this one has repeated.
                || (endOffset == group.inheritedOffset && group.mailbox.shortestTimeoutMs != 0)
                || commitThreshold.isReached(group, endOffset);
    }

    /** Returns null if no timer of the group expires at {@code tick}. */
    private WorkBatch.@Nullable Task addTimerTask(Group group, Event tick) {
        if (!group.hasLiveTimers()) {
            return null;
        }
        if (group.mailbox.inbox.readEventTimeMs(group.executedOffset) != EventRecord.UNSTAMPED) {
            return group.hasTimerBefore(tick.sequence()) ? addLogicalTimerTask(group, true) : null;
        }
        int limit = getExpirationLimit(group);
        List<String> names = group.beginExpirations(tick, clock.getNowMs() + group.mailbox.clockOffsetMs, limit);
        if (names.isEmpty()) {
            return null;
        }
        // The next period of a repeating timer starts now, which a repeated task could not reproduce.
        WorkBatch.Task task = addTask(group, Handler.TIMER, names.size(), true);
        task.nowMs = tick.acceptedAtMs();
        task.timerNames = names;
        task.uncertainty = group.mailbox.inbox.readUncertainty(group.executedOffset);
        return task;
    }

    private static int getExpirationLimit(Group group) {
        return isStepping(group) ? 1 : LanePolicy.getRunLimit(group);
    }

    /** Runs the timers that are due before the time of the group's next event. The cursor cannot show that they ran, so the task commits. */
    private WorkBatch.Task addLogicalTimerTask(Group group, boolean isTick) {
        Inbox inbox = group.mailbox.inbox;
        long eventTimeMs = inbox.readEventTimeMs(group.executedOffset);
        Expirations expirations = group.getLiveTimers()
                .beginLogicalExpirations(
                        eventTimeMs, isTick, clock.getNowMs() + group.mailbox.clockOffsetMs, getExpirationLimit(group));
        List<String> names = expirations.listNames();
        WorkBatch.Task task = addTask(group, Handler.TIMER, names.size(), true);
        task.timerNames = names;
        task.timerOffsetsMs = new long[names.size()];
        Arrays.setAll(task.timerOffsetsMs, index -> expirations.getDueMs(index) - expirations.getDueMs(0));
        task.lastEventTimeMs = expirations.getDueMs(names.size() - 1);
        task.nowMs = inbox.readNowMs(group.executedOffset) - (eventTimeMs - expirations.getDueMs(0));
        task.uncertainty = isTick ? inbox.readUncertainty(group.executedOffset) : Uncertainty.NONE;
        return task;
    }

    private WorkBatch.Task addMessageTask(Group group, long endOffset, boolean isStamped) {
        long offset = group.executedOffset;

        boolean precedesStepEnd = offset < group.stepEndOffset;
        long limit = Math.min(
                (isStamped ? endOffset : timerStarts.limitTask(group, endOffset)) - offset,
                LanePolicy.getRunLimit(group));
        if (precedesStepEnd) {
            limit = Math.clamp(group.stepStartOffset - offset, 1, limit);
        }
        if (group.mailbox.relayedSilences != null) {
            limit = group.mailbox.relayedSilences.limitTask(offset, offset + limit) - offset;
        }
        if (copiedMailbox != group.mailbox || copiedFirstOffset != offset || group.hasTimerBefore(copiedMaxTimeMs)) {
            copyMessages(group, offset, (int) limit);
        }
        int runCount = (int) Math.min(limit, copiedCount);
        WorkBatch.Task task = addTask(group, Handler.MESSAGE, runCount, isCommitDue(group, offset + runCount));
        task.recordPosition = copiedPosition;
        task.lastEventTimeMs =
                runCount == copiedCount ? copiedLastTimeMs : group.mailbox.inbox.readEventTimeMs(offset + runCount - 1);
        if (group.proposedFailureCount > 0 || group.failedOffset == offset) {
            addSpeculativeTasks(group, task, endOffset);
        }
        return task;
    }

    /** A message that has failed will probably be skipped, so its other attempts and the next messages join this batch. */
    private void addSpeculativeTasks(Group group, WorkBatch.Task attempt, long endOffset) {
        if (!group.skipsFailingEvents()
                || lane.index != LanePolicy.SHARED_LANE
                || group.hasUncommittedRuns()
                || !group.isLoadable()
                || Objects.requireNonNull(group.briefcase).getByteCount() > MAX_SPECULATIVE_BRIEFCASE_BYTES) {
            return;
        }
        for (int count = group.countFailedAttempts() + 1; count < Group.MAX_ATTEMPTS; count++) {
            addSpeculativeTask(group, attempt.firstOffset, attempt.recordPosition, 1, group.executedOffset);
        }
        long nextOffset = group.executedOffset + 1;
        int limit = Math.min(LanePolicy.getRunLimit(group), LanePolicy.RUN_LIMIT_AFTER_SKIP);
        copyMessages(group, nextOffset, (int) Math.min(endOffset - nextOffset, limit));
        if (copiedCount > 0) {
            addSpeculativeTask(
                    group, attempt.firstOffset + 1, copiedPosition, copiedCount, nextOffset + copiedCount - 1);
        }
        copiedMailbox = null;
    }

    private void addSpeculativeTask(
            Group group, long firstOffset, int recordPosition, int runCount, long lastInboxOffset) {
        WorkBatch.Task task = addTask(group, Handler.MESSAGE, runCount, true);
        task.isSpeculative = true;
        task.lastEventTimeMs = group.mailbox.inbox.readEventTimeMs(lastInboxOffset);
        task.slot = lane.loadSlot(group, group.definition);
        task.firstOffset = firstOffset;
        task.recordPosition = recordPosition;
    }

    private WorkBatch.Task addReplayTask(Group group) {
        byte[] record = group.mailbox.inbox.readMessage(group.executedOffset);
        WorkBatch.Task task = addTask(group, Handler.MESSAGE, 1, isCommitDue(group, group.executedOffset + 1));
        task.recordPosition = lane.batch.records.getSize();
        lane.batch.records.writeRaw(record, 0, record.length);
        return task;
    }

    /** Copies messages that precede all timers of the group, and that all have an event time or all lack one. */
    private void copyMessages(Group group, long firstOffset, int maxCount) {
        Mailbox mailbox = group.mailbox;
        copiedMaxTimeMs = EventRecord.UNSTAMPED;
        ByteWriter records = lane.batch.records;
        copiedMailbox = mailbox;
        copiedFirstOffset = firstOffset;
        copiedPosition = records.getSize();
        int maxCopiedCount = mailbox.inbox.copyConsecutiveMessages(firstOffset, maxCount, MAX_TASK_BYTES, records);
        byte[] array = records.getArray();
        int position = copiedPosition;
        for (copiedCount = 0; copiedCount < maxCopiedCount; copiedCount++) {
            long eventTimeMs = EventRecord.getEventTimeMs(array, position);
            if (group.hasTimerBefore(eventTimeMs)
                    || (copiedCount > 0
                            && (eventTimeMs == EventRecord.UNSTAMPED) != (copiedMaxTimeMs == EventRecord.UNSTAMPED))) {
                break;
            }
            copiedMaxTimeMs = Math.max(copiedMaxTimeMs, eventTimeMs);
            copiedLastTimeMs = eventTimeMs;
            position += LittleEndian.getInt(array, position + EventRecord.LENGTH);
        }
        records.truncate(position);
    }

    private WorkBatch.Task addLifecycleTask(Group group) {
        Handler handler = group.getStopHandler();
        if (handler == Handler.REPLACE) {
            lane.load(group, group.getReplacements().getFirst().definition());
        }
        WorkBatch.Task task = addEventTask(group, new Event(handler, loop.getWallClockMs(), 0, ""));
        if (handler == Handler.REPLACE && group.getReplacements().getFirst().keepsBriefcase()) {
            task.runCount = 0;
        }
        return task;
    }

    private WorkBatch.Task addEventTask(Group group, Event event) {
        WorkBatch.Task task = addTask(group, event.kind(), 1, true);
        task.nowMs = event.acceptedAtMs();

        return task;
    }

    private WorkBatch.Task addTask(Group group, Handler handler, int runCount, boolean mustCommit) {
        if (group.slot == Group.NONE) {
            lane.load(group, group.definition);
        }
        WorkBatch.Task task = lane.batch.addTask();
        task.slot = group.slot;
        task.handler = handler;
        task.runCount = runCount;
        task.recordPosition = 0;
        task.firstOffset = group.mailbox.readerOffsets.toReaderOffset(group.executedOffset);
        task.mustCommit = mustCommit;
        task.maxEffectBytes = growth.computeTaskEffectBytes(group, outboxLimitBytes);
        return task;
    }
}
