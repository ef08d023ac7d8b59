package io.postrider.script.worker;

import io.postrider.core.handler.CommitSizes;
import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.TaskTimers;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.script.v8.WorkerProtocol;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the Java tasks of one {@link WorkBatch} within its time slices. It skips the tasks with a negative slot. */
public final class BatchJob implements Job {
    private static final int TASK_TICKS = 2;
    private static final int BATCH_TICKS = 7;
    private static final int PREFETCH_TASK_COUNT = 128;
    private static final int PREFETCH_DEPTH = 4;

    private final WorkBatch batch;
    private final NodeInfo location;
    private final long[] briefcaseSizes;
    private final @Nullable IntConsumer taskListener;
    private final Runnable onComplete;
    private final Int2ObjectOpenHashMap<LoadFailure> loadFailures = new Int2ObjectOpenHashMap<>(0);
    private int taskIndex;
    private int completedCount;
    private long resultBytes;
    private boolean isPreemptive;
    private long startAllocatedBytes;
    private @Nullable LiveGroup runningGroup;
    /** The slot that is being loaded, or -1. */
    private int loadingSlot = -1;

    private record LoadFailure(Throwable cause, GroupDefinition definition) {}

    /**
     * @param briefcaseSizes receives, by task index, the total size of each changed briefcase
     * @param taskListener is told the index of each task before its code runs
     */
    public BatchJob(
            WorkBatch batch,
            NodeInfo location,
            long[] briefcaseSizes,
            @Nullable IntConsumer taskListener,
            Runnable onComplete) {
        this.briefcaseSizes = briefcaseSizes;
        this.taskListener = taskListener;
        this.batch = batch;
        this.location = location;
        this.onComplete = onComplete;
    }

    @Override
    public void run(Workspace workspace) {
        workspace.getContext().setLocation(location);
        startAllocatedBytes = LongRun.readAllocatedBytes();
        isPreemptive =
                workspace.getContext().getMonitor().getThread().getExecutor().isPreemptive();
        for (int index = 0; index < batch.unloads.size(); index++) {
            workspace.unloadGroup(batch.unloads.getInt(index));
        }
        loadGroups(workspace);
        Watchdog watchdog = workspace.getWatchdog();
        int startTick = watchdog.getTickCount();
        boolean hasStartedTask = false;
        for (; taskIndex < batch.getTaskCount(); taskIndex++) {
            if (taskIndex % PREFETCH_TASK_COUNT == 0) {
                prefetchGroups(workspace);
            }
            if (batch.getTask(taskIndex).slot >= 0) {
                announceTask();
                startTask(
                        workspace,
                        batch.getTask(taskIndex),
                        hasStartedTask
                                && watchdog.getTickCount() - startTick >= Math.max(BATCH_TICKS, 3 * getTaskTicks()));
                hasStartedTask = true;
            }
        }
    }

    @Override
    public boolean isProbe() {
        return batch.isProbe;
    }

    /** The thread's slots are lost. The results of earlier tasks stay valid, and later ones are evicted. */
    @Override
    public void recordAbort(Throwable cause) {
        if (runningGroup != null) {
            batch.destructiveCodeHashes.add(runningGroup.getDefinition().codeHash());
        }
        for (int index = taskIndex; index < batch.getTaskCount(); index++) {
            if (batch.getTask(index).slot < 0) {
                continue;
            }
            boolean wasRunning = loadingSlot < 0 ? index == taskIndex : batch.getTask(index).slot == loadingSlot;
            String stack = (wasRunning && runningGroup != null)
                    ? runningGroup.formatEntryFrame(batch.getTask(index).handler)
                    : "";
            batch.results.add(
                    wasRunning ? createFailure(index, cause, stack, true, isLoading()) : new TaskResult.Evicted(index));
        }
    }

    @Override
    public void complete() {
        onComplete.run();
    }

    /** Returns the index of the task that runs or loads, or -1. On another thread the result may be stale. */
    public int findRunningTask() {
        int slot = loadingSlot;
        return slot < 0
                ? taskIndex
                : IntStream.range(0, batch.getTaskCount())
                        .filter(index -> batch.getTask(index).slot == slot)
                        .findFirst()
                        .orElse(-1);
    }

    /** Returns {@link WorkerProtocol#LOADING_COUNT} during a load. On another thread the result may be stale. */
    public int getCompletedCount() {
        return isLoading() ? WorkerProtocol.LOADING_COUNT : completedCount;
    }

    private boolean isLoading() {
        LiveGroup group = runningGroup;
        return loadingSlot >= 0 || (group != null && group.isLoading());
    }

    private void announceTask() {
        if (taskListener != null) {
            taskListener.accept(findRunningTask());
        }
    }

    private int getTaskTicks() {
        return Math.max(TASK_TICKS, (int) (TimeUnit.MILLISECONDS.toNanos(batch.minTimeSliceMs) / Watchdog.TICK_NS));
    }

    private void loadGroups(Workspace workspace) {
        // A definition that times out while it is evaluated must not do so once per slot.
        Map<GroupDefinition, LoadFailure> failuresByDefinition = new HashMap<>();
        for (WorkBatch.Load load : batch.loads) {
            loadingSlot = load.slot();
            announceTask();
            LoadFailure failure = failuresByDefinition.isEmpty() ? null : failuresByDefinition.get(load.definition());
            try {
                if (failure == null) {
                    workspace.loadGroup(load);
                    continue;
                }
            } catch (Throwable cause) {
                failure = new LoadFailure(workspace.abortRun(cause), load.definition());
                failuresByDefinition.put(load.definition(), failure);
            }
            workspace.unloadGroup(load.slot());
            loadFailures.put(load.slot(), failure);
        }
        loadingSlot = -1;
    }

    /** Most briefcases are not in the processor's cache. In one short loop per depth, their misses overlap. */
    private void prefetchGroups(Workspace workspace) {
        int checksum = 0;
        int endIndex = Math.min(batch.getTaskCount(), taskIndex + PREFETCH_TASK_COUNT);
        for (int depth = 0; depth < PREFETCH_DEPTH; depth++) {
            for (int index = taskIndex; index < endIndex; index++) {
                WorkBatch.Task task = batch.getTask(index);
                LiveGroup group = task.slot < 0 ? null : workspace.getGroup(task.slot);
                if (group != null) {
                    checksum += group.touchBriefcase(depth) + (task.mustCommit ? group.touchCommitted(depth) : 0);
                }
            }
        }
        workspace.prefetchChecksum = checksum;
    }

    private void startTask(Workspace workspace, WorkBatch.Task task, boolean isLate) {
        completedCount = 0;
        int slot = task.slot;
        workspace.getContext().setLocation(Objects.requireNonNullElse(task.location, location));
        LiveGroup group = workspace.getGroup(slot);
        runningGroup = group;
        if (group == null) {
            LoadFailure failure = loadFailures.get(task.slot);
            batch.results.add(
                    failure == null
                            ? new TaskResult.Evicted(taskIndex)
                            : createFailure(
                                    taskIndex,
                                    failure.cause,
                                    workspace.formatStack(failure.cause, failure.definition),
                                    failure.cause instanceof RunStoppedError,
                                    true));
        } else if (isLate
                || resultBytes > HeapGuard.BUDGET.getLargeResultBytes()
                || (!batch.slowCodeHashes.isEmpty()
                        && batch.slowCodeHashes.contains(group.getDefinition().codeHash()))) {
            batch.results.add(new TaskResult.Deferred(taskIndex));
        } else {
            int startTick = workspace.getWatchdog().getTickCount();
            try {
                if (!group.tryRefreshCode()) {
                    workspace.unloadGroup(slot);
                    batch.results.add(new TaskResult.Evicted(taskIndex));
                    return;
                }
                SlowCodeDetector detector = workspace.slowCodeDetector;
                detector.beginTask(group.getDefinition());
                runTask(workspace, task, group);
                if (detector.endTask(
                        group.getDefinition(),
                        completedCount,
                        workspace.getWatchdog().getTickCount() != startTick)) {
                    batch.slowCodeHashes.add(group.getDefinition().codeHash());
                }
            } catch (Throwable thrown) {
                // The briefcase goes first, because it may be what filled the heap.
                workspace.unloadGroup(slot);
                Throwable failure = workspace.abortRun(thrown);
                boolean hasFilledHeap = hasFilledHeap(thrown);
                if (hasFilledHeap) {
                    batch.destructiveCodeHashes.add(group.getDefinition().codeHash());
                }
                String stack = workspace.formatStack(failure, group.getDefinition());
                batch.results.add(createFailure(
                        taskIndex,
                        failure,
                        stack.isEmpty() ? group.formatEntryFrame(task.handler) : stack,
                        hasFilledHeap || failure instanceof RunStoppedError,
                        group.isLoading()));
            }
            task.sampledTimeMs = (int) TimeUnit.NANOSECONDS.toMillis(
                    (workspace.getWatchdog().getTickCount() - startTick) * Watchdog.TICK_NS);
        }
    }

    /** Such code disturbs all groups of its process, so the scheduler must not try each of its groups here. */
    private boolean hasFilledHeap(Throwable thrown) {
        return (thrown instanceof OutOfMemoryError || (thrown instanceof RunStoppedError stop && stop.isOutOfMemory()))
                && LongRun.readAllocatedBytes() - startAllocatedBytes > HeapMeter.MAX_HEAP_BYTES / 8;
    }

    private TaskResult createFailure(
            int index, Throwable failure, String stack, boolean wasStopped, boolean isLoadFailure) {
        // In the shared process, another run may have filled the heap.
        return (failure instanceof RunStoppedError stop && stop.isPreemption())
                        || (isPreemptive && failure instanceof OutOfMemoryError)
                ? new TaskResult.Preempted(index, completedCount)
                : new TaskResult.Failed(
                        index, completedCount, FailureText.describeFailure(failure), stack, wasStopped, isLoadFailure);
    }

    private void runTask(Workspace workspace, WorkBatch.Task task, LiveGroup group) {
        RunContext context = workspace.getContext();
        context.getMonitor().setTimeoutMs(group.getDefinition().timeoutMs());
        context.setUncertainty(Uncertainty.NONE);
        context.getEffects().timers.beginTask(task);
        boolean isStorable = true;
        if (task.handler == Handler.MESSAGE || task.handler == Handler.TIMER) {
            isStorable = runEvents(workspace, task, group);
        } else if (task.runCount > 0) {
            if (task.handler == Handler.ATTACH) {
                group.setCommitted(null);
            }
            context.getEffects().timers.tryBeginRun(task, 0, 0);
            context.setNowMs(task.nowMs);
            group.runEvent(task.handler, "");
            completedCount = 1;
        }
        if (task.mustCommit
                || !isStorable
                || completedCount < task.runCount
                || context.getEffects().needsCommit()) {
            BriefcaseChange change = group.commitBriefcase();
            briefcaseSizes[taskIndex] = change == null ? 0 : Briefcase.measureChange(group.getCommitted());
            List<Effect> effects = context.getEffects().takeEffects();
            resultBytes += CommitSizes.measureBriefcase(change) + CommitSizes.measureEffects(effects);
            batch.results.add(new TaskResult.Committed(taskIndex, completedCount, change, effects));
            if (task.handler != Handler.MESSAGE && task.handler != Handler.TIMER) {
                // These events reach idle mailboxes too, and the encoded briefcase is much smaller.
                group.releaseBriefcase();
            }
        } else {
            group.checkAfterTask();
            if (!context.getEffects().isEmpty()) {
                batch.results.add(new TaskResult.Uncommitted(
                        taskIndex, completedCount, context.getEffects().takeEffects()));
            }
        }
    }

    /** Runs messages and expirations. Returns false if it stopped at a briefcase that must fail its commit. */
    private boolean runEvents(Workspace workspace, WorkBatch.Task task, LiveGroup group) {
        RunContext context = workspace.getContext();
        TaskTimers timers = context.getEffects().timers;
        Watchdog watchdog = workspace.getWatchdog();
        byte[] records = batch.records.getArray();
        int position = task.recordPosition;
        int expirationCount = 0;
        int nextExpirationRun = task.handler == Handler.TIMER ? 0 : task.runCount;
        int taskTicks = getTaskTicks();
        int startTick = watchdog.getTickCount();
        while (completedCount < task.runCount) {
            if (completedCount == nextExpirationRun) {
                String name = task.timerNames.get(expirationCount);
                long offsetMs = task.getTimerOffsetMs(expirationCount);
                if (!timers.tryBeginExpiration(task, completedCount, name, task.firstDueMs + offsetMs)) {
                    break;
                }
                context.setNowMs(task.nowMs + offsetMs);
                context.setUncertainty(task.uncertainty);
                group.runEvent(Handler.TIMER, name);
                context.setUncertainty(Uncertainty.NONE);
                nextExpirationRun += 1 + task.getMessageCount(expirationCount++);
            } else if (EventRecord.isPostponement(records, position)) {
                position += LittleEndian.getInt(records, position + EventRecord.LENGTH);
                completedCount++;
                continue;
            } else {
                MessageRecord message =
                        new MessageRecord(records, position, task.firstOffset + completedCount - expirationCount);
                if (!timers.tryBeginRun(task, completedCount, message.getEventTimeMs())) {
                    break;
                }
                context.setNowMs(message.getNowMs());
                group.runMessage(message);
                position += message.getLength();
            }
            completedCount++;
            if (!group.checkAfterRun()) {
                return false;
            }
            if (watchdog.getTickCount() - startTick >= taskTicks
                    || !context.getEffects().tryBeginRun(task.maxEffectBytes)) {
                break;
            }
        }
        return true;
    }
}
