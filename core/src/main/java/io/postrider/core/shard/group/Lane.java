package io.postrider.core.shard.group;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.protocol.cluster.StageLatency.Stage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One handler worker with its queues of groups. A new batch is built only when the previous one has completed, so
 * batches are small under light load and grow, with a lower cost per message, under heavy load.
 */
final class Lane {
    // On saturated cores a batch takes 40 ms or more, so these also limit the rate. See
    // journal/measurements/peer-throughput.md.
    private static final int MAX_RUNS_PER_PRIORITY = 48 << 10;
    private static final int MAX_BYTES_PER_PRIORITY = 6 << 20;
    private static final int MIN_TASKS_PER_PRIORITY = 16;
    private static final int MAX_TASKS_PER_PRIORITY = 8 << 10;
    // These keep the event loop's part of a batch of replays to about a millisecond.
    private static final int MAX_REPLAYED_RUNS_PER_PRIORITY = 4 << 10;
    private static final int MAX_REPLAYED_TASKS_PER_PRIORITY = 128;
    private static final long FAST_BATCH_MS = 10;
    private static final int MAX_TIME_SLICE_MS = 100;

    /** The order of tasks in a batch. Each priority has its own budget, so none starves another. */
    enum Priority {
        /** The previous batch had no time left for the group's turn from the fair queue, so other groups cannot starve a backlog. */
        OVERDUE,
        /** The previous batch had no time left for the group. */
        DEFERRED,
        NORMAL,
        /** The group has just had a turn. */
        CONTINUING,
        /** Only a timer has caused the work, which joins the next batch but does not start one. */
        WAITING
    }

    final int index;
    final WorkBatch batch = new WorkBatch();
    final TimerBatching timerBatching;
    final FairQueue backlogs;
    List<Group> taskGroups = new ArrayList<>();

    long batchStartMs;
    long batchStartNs;
    long batchStartRefusalCount;

    /** Whether more groups are about to come, so that the worker and its compiled code must stay. */
    boolean keepsWorker;

    private final Leadership leadership;
    private final LanePolicy policy;
    private final Function<Group, Lane> laneSelector;
    private final Consumer<Lane> completionListener;
    /** They follow the groups of normal priority. Their tasks are adjacent, and so share their messages. */
    private final MailboxQueue mailboxes;

    private final TaskPlanner planner;
    private final Prefetcher prefetcher = new Prefetcher();
    private final List<ArrayDeque<Group>> queues = Arrays.asList(
            new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
    private final Map<String, List<Group>> delayedGroupsByCodeHash = new TreeMap<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private final IntArrayList pendingUnloads = new IntArrayList();
    private final Set<GroupDefinition> batchDefinitions = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<String> batchCodeHashes = new HashSet<>();
    private @Nullable HandlerWorker worker;
    private int slotCount;
    private long loadedBytes;
    private int taskLimit = MAX_TASKS_PER_PRIORITY;

    private boolean hasNewGroups;
    private boolean running;
    private boolean paused;
    private boolean fastBatch;
    private boolean followsPreemption;
    // The time that the last two batches spent on their way to the worker and back.
    private long handOffMs;
    private long previousHandOffMs;
    // The budget of the priority that is being planned.
    private int remainingRunCount;
    private int maxTaskCount;
    private long maxBytes;
    // A round ends when the groups and mailboxes that were queued at its start have been taken.
    private int roundRemainingCount;
    private long roundStartMessageCount;
    private long servedMessageCount;

    Lane(
            Leadership leadership,
            TimerDriver timers,
            int index,
            MailboxQueue mailboxes,
            LanePolicy policy,
            Function<Group, Lane> laneSelector,
            Consumer<Lane> completionListener) {
        this.leadership = leadership;
        this.index = index;
        this.mailboxes = mailboxes;
        this.policy = policy;
        this.laneSelector = laneSelector;
        this.completionListener = completionListener;
        planner = new TaskPlanner(leadership, this, timers);
        timerBatching = new TimerBatching(leadership, this::submitBatch);
        backlogs = new FairQueue(leadership.context.settings().fairness());
        roundStartMessageCount = leadership.counters.acceptedMessages;
        servedMessageCount = roundStartMessageCount;
    }

    void enqueue(Group group, Priority priority) {
        if (group.queuedLaneIndex != index && group.runningLaneIndex == Group.NONE) {
            group.queuedLaneIndex = index;
            if (group.proposedFailureCount > 0 && !LanePolicy.isPreemptive(index)) {
                // Behind many failing groups, none would reach its last attempt and report the fault.
                getQueue(Priority.DEFERRED).addFirst(group);
            } else {
                getQueue(priority).add(group);
            }
            if (priority == Priority.WAITING) {
                timerBatching.startWait();
            } else {
                startWait();
            }
        }
    }

    /** Records that work waits for the next batch. */
    void startWait() {
        if (!hasNewGroups) {
            hasNewGroups = true;
            leadership.counters.stages.startWait(
                    Stage.HANDLER_WAIT, leadership.context.loop().getNanoTime());
        }
    }

    /** Returns the number of messages that the shard accepted after the start of the last completed round. */
    long getLagMessageCount() {
        return running || leadership.pendingCommits.isFull()
                ? leadership.counters.acceptedMessages - servedMessageCount
                : 0;
    }

    boolean isRunning() {
        return running;
    }

    boolean hasWorker() {
        return worker != null;
    }

    /** Returns whether the last batch's runs were short on average. */
    boolean wasBatchFast() {
        return fastBatch;
    }

    void load(Group group, GroupDefinition definition) {
        unload(group);
        group.slot = loadSlot(group, definition);
    }

    /** Returns a new slot with the group's proposed briefcase. */
    int loadSlot(Group group, GroupDefinition definition) {
        loadedBytes += group.briefcase == null ? 0 : group.briefcase.getByteCount();
        int slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
        GroupDefinition previous = definition.equals(group.definition) ? null : group.definition;
        countDefinition(definition);
        if (previous != null) {
            countDefinition(previous);
        }
        batch.loads.add(
                new WorkBatch.Load(slot, group.mailbox.name, definition, group.readProposedBriefcase(), previous));
        return slot;
    }

    /** The request for a batch may have a copy of each of its definitions. */
    private void countDefinition(GroupDefinition definition) {
        if (batchDefinitions.add(definition)) {
            loadedBytes += definition.params() == null ? 0 : definition.params().length;
            loadedBytes += batchCodeHashes.add(definition.codeHash())
                    ? definition.code().content().length
                    : 0;
        }
    }

    void unload(Group group) {
        if (group.slot != Group.NONE) {
            releaseSlot(group.slot);
            group.slot = Group.NONE;
        }
    }

    void releaseSlot(int slot) {
        pendingUnloads.add(slot);
        freeSlots.add(slot);
    }

    int getQueuedCount() {
        int count = backlogs.getSize()
                + getQueue(Priority.OVERDUE).size()
                + getQueue(Priority.DEFERRED).size()
                + getQueue(Priority.NORMAL).size()
                + getQueue(Priority.CONTINUING).size();
        return delayedGroupsByCodeHash.isEmpty()
                ? count
                : count
                        + delayedGroupsByCodeHash.values().stream()
                                .mapToInt(List::size)
                                .sum();
    }

    /** Submits no batch for {@code durationMs}. */
    void pause(long durationMs) {
        paused = true;
        leadership.schedule(durationMs, () -> {
            paused = false;
            submitBatch();
        });
    }

    /** Runs no group of that code for {@code durationMs}. Even with 0, the queued groups of other code run first. */
    void delayCode(String codeHash, long durationMs) {
        List<Group> groups = new ArrayList<>();
        if (delayedGroupsByCodeHash.putIfAbsent(codeHash, groups) != null) {
            return;
        }
        leadership.schedule(durationMs, () -> {
            delayedGroupsByCodeHash.remove(codeHash);
            getQueue(Priority.CONTINUING).addAll(groups);
            submitBatch();
        });
    }

    void submitBatch() {
        if (running || paused || isUnused() || leadership.pendingCommits.isFull()) {
            return;
        }
        batchStartNs = leadership.context.loop().getNanoTime();
        if (hasNewGroups) {
            hasNewGroups = false;
            leadership.counters.stages.finishWait(Stage.HANDLER_WAIT, batchStartNs);
        }
        planner.startBatch();
        boolean hasOverdueTask = takeOverdueGroups();
        takeGroups(getQueue(Priority.DEFERRED));
        roundRemainingCount -= takeGroups(getQueue(Priority.NORMAL));
        roundRemainingCount -= takeMailboxes();
        long normalMaxBytes = maxBytes;
        takeGroups(getQueue(Priority.CONTINUING));
        // Groups without a backlog return through their mailboxes, which therefore get the remaining runs and tasks.
        maxBytes = normalMaxBytes;
        roundRemainingCount -= takeMailboxes();
        if (batch.getTaskCount() > 0 || !backlogs.isEmpty() || timerBatching.isOverdue(batchStartNs)) {
            takeGroups(getQueue(Priority.WAITING));
            if (getQueue(Priority.WAITING).isEmpty()) {
                timerBatching.endWait();
            }
        }
        if (!hasOverdueTask && !backlogs.isEmpty()) {
            takeBacklogs();
        }
        int queuedCount = getQueue(Priority.NORMAL).size() + mailboxes.getSize();
        if (roundRemainingCount <= 0 || queuedCount == 0) {
            roundRemainingCount = queuedCount;
            servedMessageCount =
                    roundRemainingCount == 0 ? leadership.counters.acceptedMessages : roundStartMessageCount;
            roundStartMessageCount = leadership.counters.acceptedMessages;
        }
        if (batch.getTaskCount() == 0 && pendingUnloads.isEmpty()) {
            closeIfUnused();
            return;
        }
        batch.minTimeSliceMs = chooseMinTimeSliceMs();
        batch.isProbe = index == LanePolicy.SUSPECT_LANE && followsPreemption;
        batch.isBackground = policy.isBackground(this);
        batch.unloads.addAll(pendingUnloads);
        pendingUnloads.clear();
        running = true;
        batchStartMs = leadership.getMonotonicMs();
        batchStartRefusalCount = leadership.growth.budget.getRefusalCount();
        getOrOpenWorker().submit(batch, this::completeBatch);
    }

    /** Each dispatch visits all lanes, and most shards use only one. */
    private boolean isUnused() {
        return worker == null && mailboxes.getSize() == 0 && getQueuedCount() == 0;
    }

    HandlerWorker getOrOpenWorker() {
        if (worker == null) {
            HandlerEngine engine = leadership.context.engine();
            worker = index == LanePolicy.QUARANTINE_LANE
                    ? engine.openQuarantineWorker()
                    : engine.openWorker(LanePolicy.isPreemptive(index));
        }
        return worker;
    }

    void close() {
        if (worker != null) {
            worker.close();
        }
        worker = null;
    }

    /**
     * A group gets one slice per batch. If saturated cores delay each batch for longer than its slices, the worker is mostly
     * idle while the backlog grows. One delayed batch may be a pause of the process. See journal/design/handler-time-slice.md.
     */
    private int chooseMinTimeSliceMs() {
        return (int) Math.min(Math.min(handOffMs, previousHandOffMs), MAX_TIME_SLICE_MS);
    }

    private void startBudget() {
        maxBytes = loadedBytes + batch.records.getSize() + MAX_BYTES_PER_PRIORITY;
        boolean isReplay = index == LanePolicy.REPLAY_LANE;
        maxTaskCount =
                batch.getTaskCount() + (isReplay ? Math.min(taskLimit, MAX_REPLAYED_TASKS_PER_PRIORITY) : taskLimit);
        remainingRunCount = isReplay ? MAX_REPLAYED_RUNS_PER_PRIORITY : MAX_RUNS_PER_PRIORITY;
    }

    /** Returns whether it has added a task. They were within one budget of the previous batch. */
    private boolean takeOverdueGroups() {
        for (ArrayDeque<Group> queue = getQueue(Priority.OVERDUE); !queue.isEmpty(); ) {
            planBacklogTask(queue.removeFirst());
        }
        return batch.getTaskCount() > 0;
    }

    /** Adds up to two full time slices, which is as much as a worker starts. */
    private void takeBacklogs() {
        startBudget();
        long remainingNs =
                TimeUnit.MILLISECONDS.toNanos(Math.max(FairQueue.TIME_SLICE_MS, chooseMinTimeSliceMs())) * 3 / 2;
        while (!backlogs.isEmpty() && remainingNs > 0 && hasBudget()) {
            FairQueue.Entry entry = backlogs.removeFirst();
            remainingNs -= planBacklogTask(entry.group()) ? entry.costNs() : 0;
        }
    }

    private boolean planBacklogTask(Group group) {
        WorkBatch.Task task = tryDequeueGroup(group) ? planTask(group) : null;
        if (task != null) {
            task.isFromBacklog = true;
        }
        return task != null;
    }

    /** Starts a budget, and returns the number of groups removed from {@code queue}. */
    private int takeGroups(ArrayDeque<Group> queue) {
        int initialSize = queue.size();
        startBudget();
        while (!queue.isEmpty() && hasBudget()) {
            if ((initialSize - queue.size()) % Prefetcher.BATCH_SIZE == 0) {
                prefetcher.prefetchForTasks(queue);
            }
            Group group = queue.removeFirst();
            if (tryDequeueGroup(group)) {
                planUnlessBacklogged(group);
            }
        }
        return initialSize - queue.size();
    }

    /** Returns whether {@code group}, which has just been removed from a queue, may run in this batch. */
    private boolean tryDequeueGroup(Group group) {
        if (group.queuedLaneIndex != index) {
            return false;
        }
        List<Group> delayedGroups =
                delayedGroupsByCodeHash.isEmpty() ? null : delayedGroupsByCodeHash.get(group.getRunningCodeHash());
        if (delayedGroups != null) {
            delayedGroups.add(group);
            return false;
        }
        group.queuedLaneIndex = Group.NONE;
        Lane selected = laneSelector.apply(group);
        if (selected != this) {
            // The group's code was isolated while the group was queued.
            selected.enqueue(group, Priority.NORMAL);
        }
        return selected == this;
    }

    /** Uses the rest of the current budget, and returns the number of mailboxes removed. */
    private int takeMailboxes() {
        int count = 0;
        boolean ticksWait = timerBatching.isWaitWorthwhile(batchStartNs);
        for (int size = mailboxes.getSize(); count < size && hasBudget(); count++) {
            Mailbox mailbox = mailboxes.remove(true);
            for (Group group : mailbox.groups) {
                group.releaseAppliedChanges();
                if (!group.hasWork()) {
                    continue;
                }
                Lane selected = laneSelector.apply(group);
                if (selected == this && ticksWait && group.hasOnlyTick()) {
                    enqueue(group, Priority.WAITING);
                } else if (selected == this && group.queuedLaneIndex == Group.NONE && hasBudget()) {
                    planUnlessBacklogged(group);
                } else {
                    selected.enqueue(group, Priority.NORMAL);
                }
            }
        }
        return count;
    }

    private boolean hasBudget() {
        return remainingRunCount > 0
                && loadedBytes + batch.records.getSize() < maxBytes
                && batch.getTaskCount() < maxTaskCount;
    }

    private void planUnlessBacklogged(Group group) {
        if (group.runningLaneIndex == Group.NONE && backlogs.tryAddGroup(group)) {
            group.queuedLaneIndex = index;
        } else {
            planTask(group);
        }
    }

    private WorkBatch.@Nullable Task planTask(Group group) {
        WorkBatch.Task task = planner.planTask(group);
        if (task != null) {
            group.runningLaneIndex = index;
            while (taskGroups.size() < batch.getTaskCount()) {
                taskGroups.add(group);
            }
            remainingRunCount -= task.runCount;
        }
        return task;
    }

    private void completeBatch() {
        if (leadership.hasEnded()) {
            return;
        }
        leadership.counters.stages.addSample(
                Stage.HANDLER_RUN, leadership.context.loop().getNanoTime() - batchStartNs);
        int startedCount = batch.getTaskCount();
        boolean hasPreemption = false;
        for (TaskResult result : batch.results) {
            hasPreemption |= result instanceof TaskResult.Preempted;
            startedCount -= result instanceof TaskResult.Deferred ? 1 : 0;
        }
        long elapsedMs = leadership.getMonotonicMs() - batchStartMs;
        fastBatch = elapsedMs < FAST_BATCH_MS + startedCount;
        previousHandOffMs = handOffMs;
        handOffMs = elapsedMs - batch.runTimeMs;
        // Sizing batches to the worker's time slice keeps the deferred queue short.
        taskLimit = Math.clamp(
                startedCount < batch.getTaskCount() ? Math.max(startedCount / 3, taskLimit / 4) : 2L * taskLimit,
                MIN_TASKS_PER_PRIORITY,
                MAX_TASKS_PER_PRIORITY);
        long previousRunCount = leadership.counters.handlerRuns;
        completionListener.accept(this);
        if (LanePolicy.usesFairQueue(index)) {
            backlogs.recordBatch(
                    batch,
                    taskGroups,
                    startedCount < batch.getTaskCount(),
                    leadership.counters.handlerRuns - previousRunCount);
        }
        running = false;
        // While code is delayed, a batch may only unload its groups.
        followsPreemption = (hasPreemption || (followsPreemption && batch.getTaskCount() == 0)) && getQueuedCount() > 0;
        if (!batch.loads.isEmpty()) {
            batchDefinitions.clear();
            batchCodeHashes.clear();
        }
        batch.clear();
        // New collections are cheaper to fill; see WorkBatch.clear.
        taskGroups = new ArrayList<>(taskGroups.size());
        queues.replaceAll(queue -> queue.size() <= taskLimit ? new ArrayDeque<>(queue) : queue);
        closeIfUnused();
        submitBatch();
    }

    private void closeIfUnused() {
        if (index != LanePolicy.SHARED_LANE && !keepsWorker && freeSlots.size() == slotCount && getQueuedCount() == 0) {
            pendingUnloads.clear();
            close();
        }
    }

    private ArrayDeque<Group> getQueue(Priority priority) {
        return queues.get(priority.ordinal());
    }
}
