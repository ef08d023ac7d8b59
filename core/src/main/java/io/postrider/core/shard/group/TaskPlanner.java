package io.postrider.core.shard.group;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.term.GrowthControl;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.core.shard.timer.SiblingOrder;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.shard.timer.state.Expirations;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Determines the next task of a group and adds it to its lane's batch. */
final class TaskPlanner {
    private static final int MAX_TASK_BYTES = 1 << 20;
    private static final int MIN_PROBED_COUNT = 8;
    private static final int MAX_SPECULATIVE_BRIEFCASE_BYTES = 64 << 10;

    private final Lane lane;
    private final EventLoop loop;
    private final MessageStore store;
    private final CommitThreshold commitThreshold;
    private final GrowthControl growth;
    private final ShardClock clock;
    private final Leadership leadership;
    private final TimerDriver timers;
    // The groups of a mailbox are usually planned in succession and need the same messages.
    private @Nullable Mailbox copiedMailbox;
    private long copiedFirstOffset;
    private int copiedCount;
    private int copiedPosition;
    private long copiedMaxTimeMs;
    private long copiedLastTimeMs;
    private int copiedLastPosition;
    private boolean copiedCountsFromRun;
    private boolean copiedHasPostponements;

    /** The greatest event time that the group of the current task may run. */
    private long limitMs;

    private long outboxLimitBytes;

    TaskPlanner(Leadership leadership, Lane lane, TimerDriver timers) {
        this.timers = timers;
        this.lane = lane;
        loop = leadership.context.loop();
        store = leadership.state.store;
        commitThreshold = new CommitThreshold(
                leadership.context.settings().commitEventCount(),
                leadership.context::getLimits,
                leadership::getMonotonicMs);
        growth = leadership.growth;
        clock = leadership.clock;
        this.leadership = leadership;
    }

    void startBatch() {
        copiedMailbox = null;
        outboxLimitBytes = growth.getOutputLimitBytes();
    }

    /** Returns null if the group has nothing to do, or must wait for a command that will schedule it again. */
    WorkBatch.@Nullable Task planTask(Group group) {
        if (!group.hasWork()
                || group.awaitsHeapSpace
                || group.departureOffset == Group.NONE
                || (lane.index != LanePolicy.SHARED_LANE && group.proposedOffset >= group.departureOffset)
                || group.runningLaneIndex != Group.NONE
                || (group.slot == Group.NONE
                        && (!group.isLoadable() || (group.replay == null && group.isAtReleasedEvent())))) {
            return null;
        }
        Inbox inbox = group.findEvents();
        if (inbox == null) {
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
        long endOffset = Math.min(group.getStopOffset(), inbox.getPredictedOffset());
        if (group.replay != null) {
            endOffset = ReplayedTasks.limitEndOffset(group, group.replay, endOffset);
        }
        boolean paused = growth.isPaused(group) && !mayBlockOutbox(group);
        if (paused) {
            growth.recordPause(group);
        }
        for (; !paused && !mustCommitBeforeStep(group) && group.executedOffset < endOffset; group.executedOffset++) {
            limitMs = SiblingOrder.findLimitMs(leadership, group);
            if (limitMs != Long.MAX_VALUE && group.findPendingTimeMs() > limitMs) {
                break;
            }
            if (store.isMessage(inbox.getReference(group.executedOffset))) {
                long eventTimeMs = inbox.readEventTimeMs(group.executedOffset);
                long messageEndOffset =
                        Math.min(endOffset, group.mailbox.readerOffsets.findNextJump(group.executedOffset));
                return group.hasTimerBefore(eventTimeMs)
                        ? addTimerTask(group, eventTimeMs, Expirations.Kind.MESSAGE, messageEndOffset)
                        : addMessageTask(group, messageEndOffset);
            }
            Event event = inbox.readEvent(group.executedOffset);
            if (event.kind() == Handler.TIMER) {
                WorkBatch.Task task = addTickTask(group, event);
                if (task != null) {
                    return task;
                }
            } else if (event.kind() == Handler.MESSAGE) {
                if (group.receivesLetter(event.sequence(), group.executedOffset)) {
                    return addReplayTask(group);
                }
            } else if (group.definition.code().hasHandler(event.kind())
                    && (group.replay != null || !event.precedesGroup(group.id))) {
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
                || lane.index > LanePolicy.REPLAY_LANE
                || (group.isReplaying() && ReplayedTasks.isCommitDue(group, endOffset))
                || group.proposedOffset < group.commitTargetOffset
                || commitThreshold.isReached(group, endOffset);
    }

    /** Returns null if no timer of the group expires at {@code tick}. */
    private WorkBatch.@Nullable Task addTickTask(Group group, Event tick) {
        if (!group.hasLiveTimers()) {
            return null;
        }
        if (tick.isPostponement()) {
            group.postponeTimers(getEvents(group).readRecord(group.executedOffset), 0);
            // A timer that a proposed tick covered has no check, and may now be due after that tick.
            timers.scheduleTimers(group);
            return null;
        }
        if (tick.name().isEmpty()) {
            return group.hasTimerBefore(tick.sequence())
                    ? addTimerTask(group, tick.sequence(), Expirations.Kind.TICK, group.executedOffset)
                    : null;
        }
        // An event of format 1 names one timer, and its sequence is that timer's generation.
        Timer timer = group.findTimer(tick.name());
        Expirations expirations = timer != null && timer.generation() == tick.sequence()
                ? group.getLiveTimers().beginFormat1Expiration(timer, clock.getNowMs() + group.mailbox.clockOffsetMs)
                : null;
        return expirations == null ? null : addTimerTask(group, expirations, tick.acceptedAtMs());
    }

    /**
     * Runs the timers that are due before {@code timeMs}, the time of the group's next event. The messages below {@code endOffset} may
     * join with their own expirations, because a group with a timer per message would otherwise need two batches for each.
     */
    private WorkBatch.Task addTimerTask(Group group, long timeMs, Expirations.Kind kind, long endOffset) {
        Inbox inbox = getEvents(group);
        long offset = group.executedOffset;
        byte[] header = inbox.readHeader(offset);
        int mark = inbox.readEventTimeMs(offset) == EventRecord.UNSTAMPED
                ? TimeFlags.createMark(inbox.readUncertainty(offset))
                : TimeFlags.getMark(EventRecord.getFlags(header, 0));
        boolean isUpload = (EventRecord.getFlags(header, 0) & TimeFlags.SUPPLIED) != 0;
        // The promise of a buffered device can precede those of its relay too.
        int flags = isUpload || (kind == Expirations.Kind.TICK && group.mailbox.findSuppliedChannel() != null)
                ? mark | TimeFlags.SUPPLIED
                : mark;
        long uploadAgeMs = isUpload
                ? loop.getWallClockMs() - LittleEndian.getLong(header, EventRecord.ACCEPTED_AT_MS)
                : Long.MAX_VALUE;
        long replayEndMs = ReplayedTasks.findReplayEndMs(group);
        boolean isReplayed = group.minTimerDueMs < replayEndMs;
        int recordPosition = lane.batch.records.getSize();
        LongList messageTimesMs =
                offset < endOffset && mayJoinMessages(group) ? copyJoiningMessages(group, endOffset) : LongList.of();
        Expirations expirations = group.getLiveTimers()
                .beginExpirations(
                        new Expirations.Trigger(
                                timeMs,
                                kind,
                                flags,
                                EventRecord.getLagMs(header, 0),
                                isReplayed,
                                messageTimesMs,
                                uploadAgeMs),
                        Math.min(
                                limitMs == Long.MAX_VALUE ? limitMs : limitMs + 1,
                                isReplayed ? replayEndMs : Long.MAX_VALUE),
                        clock.getNowMs() + group.mailbox.clockOffsetMs,
                        isStepping(group) ? 1 : LanePolicy.getRunLimit(group));
        WorkBatch.Task task =
                addTimerTask(group, expirations, EventRecord.getNowMs(header, 0) - (timeMs - expirations.getDueMs(0)));
        task.recordPosition = recordPosition;
        task.replayedTimeMs = isReplayed ? expirations.getDueMs(0) : 0;
        // The runs before these show that the group has yet to commit.
        task.mustCommit = !isReplayed || !group.hasUncommittedRuns() || isCommitDue(group, offset);
        return task;
    }

    /** Failures are isolated, and the effects after a forced recovery are attributed, by tasks with one handler. */
    private static boolean mayJoinMessages(Group group) {
        return group.replay == null
                && group.executedOffset >= group.stepEndOffset
                && group.countFailedAttempts() == 0
                && group.mailbox.readerOffsets.recoveryOffsets().isEmpty()
                && group.definition.code().hasHandler(Handler.MESSAGE)
                && group.definition.code().hasHandler(Handler.TIMER);
    }

    /** Copies the next messages while they give an expiration the same clock, mark and lag as the first. Returns their event times. */
    private LongList copyJoiningMessages(Group group, long endOffset) {
        ByteWriter records = lane.batch.records;
        int start = records.getSize();
        int maxCount = (int) Math.min(endOffset - group.executedOffset, LanePolicy.getRunLimit(group));
        int count = getEvents(group).copyConsecutiveMessages(group.executedOffset, maxCount, MAX_TASK_BYTES, records);
        byte[] array = records.getArray();
        LongList timesMs = new LongArrayList(count);
        int position = start;
        while (timesMs.size() < count) {
            long timeMs = EventRecord.getEventTimeMs(array, position);
            if (timeMs == EventRecord.UNSTAMPED
                    || timeMs > limitMs
                    || EventRecord.countsFromRun(array, position)
                    || EventRecord.getNowMs(array, position) - timeMs
                            != EventRecord.getNowMs(array, start) - EventRecord.getEventTimeMs(array, start)
                    || TimeFlags.getMark(EventRecord.getFlags(array, position))
                            != TimeFlags.getMark(EventRecord.getFlags(array, start))
                    || EventRecord.getLagMs(array, position) != EventRecord.getLagMs(array, start)) {
                break;
            }
            timesMs.add(timeMs);
            position += LittleEndian.getInt(array, position + EventRecord.LENGTH);
        }
        records.truncate(position);
        return timesMs;
    }

    /** The cursor cannot show that timers have run, so the task commits. */
    private WorkBatch.Task addTimerTask(Group group, Expirations expirations, long nowMs) {
        List<String> names = expirations.listNames();
        WorkBatch.Task task = addTask(group, Handler.TIMER, names.size() + expirations.getMessageCount(), true);
        task.messageCounts = expirations.listMessageCounts();
        task.firstDueMs = expirations.getDueMs(0);
        task.timerNames = names;
        if (names.size() > 1) {
            task.timerOffsetsMs = new long[names.size()];
            Arrays.setAll(task.timerOffsetsMs, index -> expirations.getDueMs(index) - expirations.getDueMs(0));
        }
        task.lastEventTimeMs = expirations.getDueMs(names.size() - 1);
        task.nowMs = nowMs;
        task.uncertainty = TimeFlags.getUncertainty(expirations.flags);
        return task;
    }

    private WorkBatch.Task addMessageTask(Group group, long endOffset) {
        long offset = group.executedOffset;

        boolean precedesStepEnd = offset < group.stepEndOffset;
        long limit = Math.min(endOffset - offset, LanePolicy.getRunLimit(group));
        if (group.replay != null) {
            limit = Math.min(limit, ReplayedTasks.findLocationEnd(group) - offset);
        }
        if (precedesStepEnd) {
            limit = Math.clamp(group.stepStartOffset - offset, 1, limit);
        }

        if (copiedMailbox != group.mailbox
                || copiedFirstOffset != offset
                || copiedMaxTimeMs > limitMs
                || (copiedHasPostponements && (limit < copiedCount || group.replay != null))
                || group.hasTimerBefore(copiedMaxTimeMs)) {
            copyMessages(group, offset, (int) limit, group.replay == null);
        }
        int runCount = (int) Math.min(limit, copiedCount);
        WorkBatch.Task task = addTask(group, Handler.MESSAGE, runCount, isCommitDue(group, offset + runCount));
        task.recordPosition = copiedPosition;
        task.countsFromRun = copiedCountsFromRun;
        task.hasPostponements = copiedHasPostponements;
        task.lastRecordPosition = runCount == copiedCount ? copiedLastPosition : -1;
        task.lastEventTimeMs =
                runCount == copiedCount ? copiedLastTimeMs : getEvents(group).readEventTimeMs(offset + runCount - 1);
        if (group.proposedFailureCount > 0 || group.failedOffset == offset) {
            addSpeculativeTasks(group, task, endOffset);
        }
        return task;
    }

    /** A message that has failed will probably be skipped, so its other attempts and the next messages join this batch. */
    private void addSpeculativeTasks(Group group, WorkBatch.Task attempt, long endOffset) {
        if (!group.skipsFailingEvents()
                || group.replay != null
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
        copyMessages(group, nextOffset, (int) Math.min(endOffset - nextOffset, limit), false);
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
        task.countsFromRun = EventRecord.countsFromRun(lane.batch.records.getArray(), recordPosition);
        task.lastRecordPosition = -1;
        task.lastEventTimeMs = getEvents(group).readEventTimeMs(lastInboxOffset);
        task.slot = lane.loadSlot(group, group.definition);
        task.firstOffset = firstOffset;
        task.recordPosition = recordPosition;
    }

    private WorkBatch.Task addReplayTask(Group group) {
        byte[] record = getEvents(group).readMessage(group.executedOffset);
        WorkBatch.Task task = addTask(group, Handler.MESSAGE, 1, isCommitDue(group, group.executedOffset + 1));
        task.recordPosition = lane.batch.records.getSize();
        lane.batch.records.writeRaw(record, 0, record.length);
        return task;
    }

    /**
     * Copies messages that precede all timers of the group, and whose timers all count from their events or all from their runs. In
     * overload each sender adds postponements between them, and a busy mailbox that needed a batch for each would never catch up.
     */
    private void copyMessages(Group group, long firstOffset, int maxCount, boolean includesPostponements) {
        copiedHasPostponements = false;
        copiedMaxTimeMs = EventRecord.UNSTAMPED;
        ByteWriter records = lane.batch.records;
        copiedMailbox = group.mailbox;
        copiedFirstOffset = firstOffset;
        copiedPosition = records.getSize();
        int maxCopiedCount = getEvents(group)
                .copyEvents(
                        firstOffset,
                        boundCountByTimers(group, firstOffset, maxCount),
                        MAX_TASK_BYTES,
                        includesPostponements,
                        records);
        byte[] array = records.getArray();
        int position = copiedPosition;
        int endPosition = position;
        copiedCount = 0;
        for (int index = 0;
                index < maxCopiedCount;
                index++, position += LittleEndian.getInt(array, position + EventRecord.LENGTH)) {
            if (EventRecord.isPostponement(array, position)) {
                // A timer that becomes due earlier may precede the next message.
                if (Inbox.getPostponementMs(array, position) < 0) {
                    break;
                }
                continue;
            }
            long eventTimeMs = EventRecord.getEventTimeMs(array, position);
            boolean countsFromRun = EventRecord.countsFromRun(array, position);
            if (group.hasTimerBefore(eventTimeMs)
                    || eventTimeMs > limitMs
                    || (copiedCount > 0
                            && (countsFromRun != copiedCountsFromRun
                                    || (eventTimeMs == EventRecord.UNSTAMPED)
                                            != (copiedMaxTimeMs == EventRecord.UNSTAMPED)))) {
                break;
            }
            copiedCountsFromRun = countsFromRun;
            copiedLastPosition = position;
            copiedMaxTimeMs = Math.max(copiedMaxTimeMs, eventTimeMs);
            copiedLastTimeMs = eventTimeMs;
            copiedHasPostponements |= index > copiedCount;
            copiedCount = index + 1;
            endPosition = position + LittleEndian.getInt(array, position + EventRecord.LENGTH);
        }
        records.truncate(endPosition);
    }

    /** Returns a count that covers the events before the next timer. A backlog with many expirations would otherwise be copied for each. */
    private static int boundCountByTimers(Group group, long firstOffset, int maxCount) {
        for (int count = MIN_PROBED_COUNT; count < maxCount && group.hasLiveTimers(); count *= 2) {
            if (group.hasTimerBefore(getEvents(group).readEventTimeMs(firstOffset + count))) {
                return count;
            }
        }
        return maxCount;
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
        task.nowMs = task.replayedTimeMs != 0 && event.kind() == Handler.ATTACH ? task.nowMs : event.acceptedAtMs();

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
        if (group.replay != null) {
            ReplayedTasks.setReplayedTimes(leadership, group, group.replay, task);
        }
        return task;
    }

    private static Inbox getEvents(Group group) {
        return Objects.requireNonNull(group.findEvents());
    }
}
