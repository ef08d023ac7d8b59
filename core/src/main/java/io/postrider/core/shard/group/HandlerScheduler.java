package io.postrider.core.shard.group;

import io.postrider.core.handler.CommitSizes;
import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.DetachPreview;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.shard.outbox.OutboxDriver;
import io.postrider.core.shard.replay.state.ReplayWindow;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.SiblingOrder;
import io.postrider.core.shard.timer.TaskEffects;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.shard.timer.state.TimerChange;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.StageLatency.Stage;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the groups that have work, and turns the workers' results into commit records.
 *
 * <p>Groups share one lane until their runs prove slow. They then move to an isolated lane, where they delay only other
 * slow groups. Rolling back a group means discarding its slot and loading its committed state again.
 */
public final class HandlerScheduler {
    private static final int MAX_LAG_MESSAGES = 128 << 10;
    private static final int SMOOTHING_COUNT = 8;
    private static final int MAX_WAITING_EVENT_COUNT = 4;
    private static final int MIN_TIMER_GAP_MS = 100;

    public final TimerDriver timers;

    private final Leadership leadership;
    private final OutboxDriver outboxes;
    private final Lane[] lanes = new Lane[LanePolicy.LANE_COUNT];
    private final LanePolicy lanePolicy;

    private final Prefetcher prefetcher = new Prefetcher();
    private final DeferredTask dispatch;
    private final CommitTimer commitTimer;
    private final ReplayPacer replayPacer;
    private long meanSharedBatchNs;

    private final MailboxQueue changedMailboxes = new MailboxQueue();

    public HandlerScheduler(Leadership leadership, OutboxDriver outboxes, TimerDriver timers) {
        this.timers = timers;
        this.outboxes = outboxes;
        this.leadership = leadership;
        lanePolicy = new LanePolicy(leadership);
        replayPacer = new ReplayPacer(leadership);
        Arrays.setAll(
                lanes,
                index -> new Lane(
                        leadership,
                        timers,
                        index,
                        index == LanePolicy.SHARED_LANE ? changedMailboxes : new MailboxQueue(),
                        lanePolicy,
                        this::selectLane,
                        this::completeBatch));
        dispatch = new DeferredTask(leadership, 0, this::dispatchWork);
        commitTimer = new CommitTimer(leadership, group -> requestCommit(group, group.executedOffset));
    }

    public void schedule(Mailbox mailbox) {
        if (changedMailboxes.add(mailbox)) {
            lanes[LanePolicy.SHARED_LANE].startWait();
            dispatch.request();
        }
    }

    /** Starts a batch in the shared lane if it is idle and usually needs less than {@code maxDurationNs}, and returns whether it did. */
    boolean tryStartBatch(long maxDurationNs) {
        lanes[LanePolicy.SHARED_LANE].timerBatching.recordEntryBatch();
        WorkBatch batch = lanes[LanePolicy.SHARED_LANE].batch;
        if (batch.getTaskCount() > 0 || meanSharedBatchNs >= maxDurationNs) {
            return false;
        }
        commitTimer.commitDueRuns();
        dispatchWork();
        return batch.getTaskCount() > 0;
    }

    /** Makes the group commit the events below {@code offset} as soon as they have run. */
    public void requestCommit(Group group, long offset) {
        if (offset > group.commitTargetOffset) {
            group.commitTargetOffset = offset;
            schedule(group.mailbox);
        }
    }

    /** Returns null, and starts a run, unless onDetach has been previewed after the events below {@code offset}. */
    public @Nullable DetachPreview requestDetachPreview(Group group, long offset) {
        if (group.detachPreview != null && group.detachPreview.isCurrent(group, offset)) {
            return group.detachPreview;
        }
        group.awaitsDetachPreview = true;
        schedule(group.mailbox);
        return null;
    }

    /** Keeps the worker of replays between their windows. */
    public void setReplaying(boolean isReplaying) {
        lanes[LanePolicy.REPLAY_LANE].keepsWorker = isReplaying;
        dispatch.request();
    }

    public void onEntryApplied() {
        if (leadership.pendingCommits.isFull()) {
            dispatch.request();
        }
        leadership.pendingCommits.removeApplied();
    }

    public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
        lanes[LanePolicy.SHARED_LANE].getOrOpenWorker().loadCode(definitions, onComplete);
    }

    public void resetGroup(Group group) {
        group.proposedOffset = group.cursor;
        group.proposedVersion = group.version;
        group.proposedFailureCount = group.failureCount;
        group.discardProposedChanges();
        leadership.heapPauses.endPause(group);
        rollBack(group);
        timers.resetGroup(group);
        schedule(group.mailbox);
    }

    /** Abandons a slow run, so that the group's new code does not wait for it or for those of other groups. */
    public void returnToSharedLane(Group group) {
        changeLane(group, LanePolicy.SHARED_LANE);
        group.runLimit = 0;
        group.failedOffset = Group.NONE;
    }

    public void removeGroup(Group group) {
        rollBack(group);
        timers.removeGroup(group);
        leadership.heapPauses.endPause(group);
        group.removed = true;
        dispatch.request();
    }

    /** Returns whether so many messages wait for a first turn that clients must be slowed. */
    public boolean isOverloaded() {
        return lanes[LanePolicy.SHARED_LANE].getLagMessageCount() > MAX_LAG_MESSAGES;
    }

    /** Returns the groups of the shared lane whose backlogs slow only their own senders. */
    public FairQueue getBacklogs() {
        return lanes[LanePolicy.SHARED_LANE].backlogs;
    }

    /** Returns the age of the batch that has a task of {@code group}, or 0. */
    public long getRunningMs(Group group) {
        return group.runningLaneIndex == Group.NONE
                ? 0
                : leadership.getMonotonicMs() - lanes[group.runningLaneIndex].batchStartMs;
    }

    public void close() {
        for (Lane lane : lanes) {
            lane.close();
        }
    }

    private void dispatchWork() {
        commitTimer.commitOverdueRuns();
        distributeChangedGroups();
        for (Lane lane : lanes) {
            lane.submitBatch();
        }
    }

    private boolean hasIsolatedWorker() {
        for (int index = LanePolicy.SHARED_LANE + 1; index < lanes.length; index++) {
            if (lanes[index].hasWorker()) {
                return true;
            }
        }
        return false;
    }

    /** The shared lane takes whole mailboxes when its next batch starts. The groups of other lanes must not wait for that. */
    private void distributeChangedGroups() {
        if (!hasIsolatedWorker()) {
            return;
        }
        while (changedMailboxes.getSize() > 0) {
            for (Group group : changedMailboxes.remove(false).groups) {
                group.releaseAppliedChanges();
                if (group.hasWork()) {
                    selectLane(group).enqueue(group, Lane.Priority.NORMAL);
                }
            }
        }
    }

    private Lane selectLane(Group group) {
        if (group.runningLaneIndex == Group.NONE) {
            changeLane(group, lanePolicy.adjustLane(group, group.laneIndex));
        }
        return lanes[group.laneIndex];
    }

    private void completeBatch(Lane lane) {
        distributeChangedGroups();
        commitTimer.startBatch();
        if (lane.index == LanePolicy.SHARED_LANE) {
            long elapsedNs = TimeUnit.MILLISECONDS.toNanos(leadership.getMonotonicMs() - lane.batchStartMs);
            meanSharedBatchNs += (elapsedNs - meanSharedBatchNs) / SMOOTHING_COUNT;

            leadership.entries.onHandlersCompleted();
        }
        WorkBatch batch = lane.batch;
        lanePolicy.recordBatch(lane);
        @Nullable TaskResult[] results = batch.indexResults();
        long nowMs = leadership.clock.getNowMs();
        boolean followsFailure = false;
        for (int taskIndex = 0; taskIndex < batch.getTaskCount(); taskIndex++) {
            if (taskIndex % Prefetcher.BATCH_SIZE == 0) {
                prefetcher.prefetchForResults(lane.taskGroups, batch, taskIndex);
            }
            TaskResult result = results[taskIndex];
            Group group = lane.taskGroups.get(taskIndex);
            WorkBatch.Task task = batch.getTask(taskIndex);
            boolean isCurrent = task.isSpeculative
                    ? tryAdoptTask(lane, group, task, followsFailure)
                    : group.runningLaneIndex == lane.index;
            if (isCurrent) {
                group.runningLaneIndex = Group.NONE;
                completeTask(lane, group, task, result, nowMs);
            }
            followsFailure = isCurrent && result instanceof TaskResult.Failed;
        }
        long pauseMs = lane.index == LanePolicy.REPLAY_LANE
                ? replayPacer.computePauseMs(leadership.context.loop().getNanoTime() - lane.batchStartNs)
                : 0;
        if (pauseMs > 0) {
            lane.pause(pauseMs);
        }
        dispatch.request();
    }

    /** Gives the slot of a speculative task to its group, if that task is the one that the group needs next. */
    private static boolean tryAdoptTask(Lane lane, Group group, WorkBatch.Task task, boolean followsFailure) {
        boolean isNext = followsFailure
                && group.laneIndex == lane.index
                && !group.awaitsHeapSpace
                && task.firstOffset == group.mailbox.readerOffsets.toReaderOffset(group.executedOffset);
        if (isNext) {
            group.slot = task.slot;
        } else {
            lane.releaseSlot(task.slot);
        }
        return isNext;
    }

    private void completeTask(Lane lane, Group group, WorkBatch.Task task, @Nullable TaskResult result, long nowMs) {
        if (task.sampledTimeMs != 0) {
            group.handlerTimeMs += task.sampledTimeMs;
            leadership.counters.handlerTimeMs += task.sampledTimeMs;
            leadership.rates.countHandlerTime(group.mailbox, task.sampledTimeMs);
        }
        switch (result) {
            case null -> deferCommit(lane, group, task, List.of(), nowMs);
            case TaskResult.Uncommitted uncommitted -> deferCommit(lane, group, task, uncommitted.effects(), nowMs);
            case TaskResult.Committed committed when task.isPreview -> completePreview(group, committed.effects());
            case TaskResult.Failed failed
            when task.isPreview -> {
                lanePolicy.recordFailure(group, lane, failed);
                completePreview(group, List.of());
            }
            case TaskResult.Committed committed -> {
                List<Effect> effects = completeRuns(
                        lane,
                        group,
                        task,
                        committed.completedCount(),
                        committed.briefcase(),
                        committed.effects(),
                        nowMs);
                if (effects != null) {
                    proposeCommit(
                            group,
                            task.handler.consumesEvent() ? Handler.MESSAGE : task.handler,
                            committed.briefcase(),
                            effects);
                    changeLane(group, lanePolicy.selectLaneAfterCommit(group, lane));
                }
            }
            case TaskResult.Deferred _ -> {
                // Planning may have skipped the remaining events, which leaves the group without work but with a
                // commit.
                if (group.hasUncommittedRuns()) {
                    commitTimer.addGroup(group);
                }
            }
            case TaskResult.Preempted _ -> {
                LanePolicy.halveRunLimit(group, task);
                rollBack(group);
                group.laneIndex = lanePolicy.selectLaneAfterPreemption(group, lane);
            }
            case TaskResult.Evicted _ -> rollBack(group);
            case TaskResult.Failed failed -> handleFailure(lane, group, task, failed);
        }
        if (group.mailbox.feedsTimers() && group.mailbox.groups.length > 1) {
            // Another group may be waiting for this one.
            schedule(group.mailbox);
        }
        if (group.hasObservedWork()) {
            Lane selected = selectLane(group);
            selected.enqueue(group, choosePriority(selected, group, task, result));
        }
    }

    private Lane.Priority choosePriority(Lane lane, Group group, WorkBatch.Task task, @Nullable TaskResult result) {
        if (result instanceof TaskResult.Deferred) {
            return task.isFromBacklog ? Lane.Priority.OVERDUE : Lane.Priority.DEFERRED;
        }
        // A group with many due timers, or with a busy mailbox, must not be limited to one task per entry.
        boolean mayWait = task.handler == Handler.TIMER
                && task.runCount == 1
                && group.mailbox.inbox.getPredictedOffset() - group.executedOffset <= MAX_WAITING_EVENT_COUNT
                && !group.hasTimerBefore(task.lastEventTimeMs + MIN_TIMER_GAP_MS)
                && lane.timerBatching.isWaitWorthwhile(leadership.context.loop().getNanoTime());
        return mayWait ? Lane.Priority.WAITING : Lane.Priority.CONTINUING;
    }

    private void completePreview(Group group, List<Effect> effects) {
        rollBack(group);
        group.awaitsDetachPreview = false;
        group.detachPreview = DetachPreview.of(group, effects);
        leadership.execute(() -> {
            if (!group.removed) {
                leadership.state.listener.onMailboxChanged(group.mailbox);
            }
        });
    }

    private void deferCommit(Lane lane, Group group, WorkBatch.Task task, List<Effect> timerEffects, long nowMs) {
        if (completeRuns(lane, group, task, task.runCount, null, timerEffects, nowMs) != null) {
            commitTimer.addGroup(group);
        }
    }

    /** Advances the group and its timers. Returns the other effects, or null if it has rolled the group back. */
    private @Nullable List<Effect> completeRuns(
            Lane lane,
            Group group,
            WorkBatch.Task task,
            int runCount,
            @Nullable BriefcaseChange briefcase,
            List<Effect> effects,
            long nowMs) {
        boolean isExpiration = task.handler == Handler.TIMER;
        List<Effect> otherEffects = List.of();
        int addedTimerCount = 0;
        boolean hasCompletedTick = false;
        int handlerRunCount = runCount;
        if (isExpiration
                || task.hasPostponements
                || !(effects.isEmpty() || group.tryRepeatTimerEffect(effects, lane.batch, task))) {
            int previousTimerCount = group.getLiveTimerCount();
            TaskEffects applier = new TaskEffects(leadership, timers, group, lane.batch, task);
            otherEffects = leadership.heapPauses.truncateLogLines(applier.applyEffects(runCount, effects, nowMs));
            hasCompletedTick = applier.hasCompletedTick();
            handlerRunCount -= applier.getPostponementCount();
            addedTimerCount = group.getLiveTimerCount() - previousTimerCount;
        }
        if (!SiblingOrder.admitSends(group, otherEffects)) {
            rollBack(group);
            return null;
        }
        if ((briefcase != null || !otherEffects.isEmpty() || addedTimerCount > 0)
                && !admitRuns(lane, group, task, briefcase, otherEffects, addedTimerCount)) {
            return null;
        }
        if (isExpiration) {
            int expirationCount = task.countExpirations(runCount);
            group.executedOffset += hasCompletedTick ? 1 : runCount - expirationCount;
            if (task.uncertainty != Uncertainty.NONE) {
                group.recordUncertainExpirations(task, expirationCount);
            }
        } else if (task.handler.consumesEvent()) {
            group.executedOffset += runCount;
        }
        leadership.counters.handlerRuns += handlerRunCount;
        group.completedRunCount += handlerRunCount;
        LanePolicy.adjustRunLimit(group, task, runCount);
        return otherEffects;
    }

    /** Returns false if it has rolled the group back. */
    private boolean admitRuns(
            Lane lane,
            Group group,
            WorkBatch.Task task,
            @Nullable BriefcaseChange briefcase,
            List<Effect> effects,
            int addedTimerCount) {
        String refusal = addedTimerCount > 0 ? leadership.growth.checkTimerCount(group.getLiveTimerCount()) : null;
        if (refusal != null) {
            handleFailure(lane, group, task, new TaskResult.Failed(0, task.runCount, refusal, ""));
        } else if (leadership.heapPauses.admitRuns(group, task, briefcase, effects, addedTimerCount)) {
            return true;
        } else {
            rollBack(group);
            if (addedTimerCount > 0) {
                leadership.state.heap.measureMailbox(group.mailbox);
            }
        }
        return false;
    }

    private void proposeCommit(
            Group group, Handler handler, @Nullable BriefcaseChange briefcase, List<Effect> effects) {
        group.proposedOffset = group.executedOffset;
        group.proposedFailureCount = 0;
        group.lastCommitMs = leadership.getMonotonicMs();
        if (briefcase != null) {
            group.recordProposedChange(briefcase);
        }
        List<TimerChange> timerChanges = group.takeTimerChanges();
        long byteCount = CommitSizes.measureBriefcase(briefcase)
                + CommitSizes.measureEffects(effects)
                + 32L * timerChanges.size();
        boolean deliversLocally = outboxes.mayDeliverLocally(group.mailbox, effects);
        timers.prepareCommit(group, effects, deliversLocally);
        Command commit = new Command.Commit(
                allocateRunId(group), handler, group.proposedOffset, briefcase, effects, timerChanges, deliversLocally);
        if (effects.isEmpty() && !group.mailbox.watched) {
            leadership.entries.proposeLazily(commit, byteCount);
        } else {
            leadership.propose(commit, byteCount, null);
        }

        leadership.pendingCommits.addCommit(group, byteCount, effects);
        leadership.counters.commits++;
        if (!effects.isEmpty()) {
            leadership.counters.stages.startWait(
                    Stage.COMMIT_BATCHING, leadership.context.loop().getNanoTime());
        }
    }

    /** Counts an attempt only against a run that started from committed state. Otherwise first isolates that run. */
    private void handleFailure(Lane lane, Group group, WorkBatch.Task task, TaskResult.Failed failed) {
        boolean isEncodingFailure = failed.completedCount() == task.runCount;
        int precedingRunCount = isEncodingFailure ? task.runCount - 1 : failed.completedCount();
        if (!group.hasUncommittedRuns() && precedingRunCount == 0) {
            if (LanePolicy.hasTimedOut(failed, lane) && awaitsReplacement(group, task.handler)) {
                leadership.propose(new Command.AdvanceReplacements(allocateRunId(group)));
                // Another attempt would occupy the lane for a second timeout.
                group.proposedFailureCount = Group.MAX_ATTEMPTS;
            } else if (leadership.growth.budget.getRefusalCount() != lane.batchStartRefusalCount) {
                leadership.heapPauses.postponeFailure(group, failed.message());
            } else {
                TaskResult.Failed truncated = leadership.heapPauses.truncateFailure(failed);
                if (leadership.heapPauses.admitFailure(group, truncated, measureFirstRecord(lane, task))) {
                    proposeFailure(group, task.handler, truncated, isEncodingFailure || failed.isLoadFailure());
                }
            }
            leadership.counters.handlerFailures++;
        } else {
            // An expiration belongs to the event that it precedes.
            long failedOffset = group.executedOffset + precedingRunCount - task.countExpirations(precedingRunCount);
            group.failedOffset = isEncodingFailure || task.handler == Handler.TIMER ? Group.NONE : failedOffset;
            group.stepStartOffset = isEncodingFailure ? group.proposedOffset : failedOffset;
            group.stepEndOffset = Math.max(group.stepEndOffset, failedOffset + 1);
        }
        lanePolicy.recordFailure(group, lane, failed);
        rollBack(group);
    }

    private static int measureFirstRecord(Lane lane, WorkBatch.Task task) {
        return task.handler == Handler.MESSAGE && task.runCount > 0
                ? LittleEndian.getInt(lane.batch.records.getArray(), task.recordPosition + EventRecord.LENGTH)
                : 0;
    }

    private static boolean awaitsReplacement(Group group, Handler failedHandler) {
        return failedHandler != Handler.REPLACE
                && !group.getReplacements().isEmpty()
                && (failedHandler == Handler.ATTACH
                        || group.getReplacements().getLast().offset() > group.proposedOffset);
    }

    private void proposeFailure(Group group, Handler handler, TaskResult.Failed failed, boolean isCommitFailure) {
        if (group.isAtReleasedEvent()
                && group.findEvents() instanceof ReplayWindow window
                && group.executedOffset < window.getNextOffset()) {
            byte[] record = ReplayedTasks.readDueRecord(leadership, group, window);
            leadership.propose(
                    new Command.RecordDueEvent(
                            new Command.ReplayPosition(group.mailbox.id, group.id, group.executedOffset), record),
                    record.length,
                    null);
        }
        group.proposedFailureCount++;
        group.longRunFailure = LanePolicy.isPreemptive(group.laneIndex) ? null : failed.message();
        if (group.countFailedAttempts() >= Group.MAX_ATTEMPTS
                && handler == Handler.MESSAGE
                && group.skipsFailingEvents()
                && !isCommitFailure) {
            leadership.propose(new Command.SkipMessage(allocateRunId(group), failed.message(), failed.stack()));
            group.proposedOffset++;
            group.runLimit = Math.min(LanePolicy.getRunLimit(group), LanePolicy.RUN_LIMIT_AFTER_SKIP);
            group.proposedFailureCount = 0;
        } else {
            leadership.propose(new Command.FailRun(
                    allocateRunId(group), failed.message(), failed.stack(), handler, isCommitFailure));
        }
    }

    private static Command.RunId allocateRunId(Group group) {
        return new Command.RunId(group.mailbox.id, group.mailbox.epoch, group.id, group.proposedVersion++);
    }

    private void changeLane(Group group, int laneIndex) {
        if (laneIndex != group.laneIndex) {
            rollBack(group);
            group.laneIndex = laneIndex;
            dispatch.request();
        }
    }

    private void rollBack(Group group) {
        lanes[group.laneIndex].unload(group);
        timers.rollBack(group);
        group.runningLaneIndex = Group.NONE;
        group.executedOffset = group.proposedOffset;
    }
}
