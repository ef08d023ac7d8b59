package io.postrider.script;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats sample runs in a worker until its compiler has optimized their code, and discards the results. Each task starts from
 * its sample's briefcase again, so the runs take the branches that the real ones take.
 */
final class SampleRunner {
    /** Enough for V8 and the JVM to optimize the code that runs once per message. */
    private static final int RUN_COUNT = 20_000;

    private static final int MAX_PASS_COUNT = 160;
    /** Keeps the batches of live groups from waiting long. */
    private static final int BATCH_RUN_COUNT = 512;

    /** The binding's code needs most of the runs, and a handler alone needs this fraction. */
    private static final int HANDLER_DIVISOR = 8;

    private static final long MAX_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(600);

    private final EventLoop loop;
    private final HandlerWorker worker;
    private final List<WarmUpTask> tasks;
    private final @Nullable BriefcaseChange[] briefcases;
    private final Consumer<GroupDefinition> onFault;
    private final Runnable onDone;
    private final long deadlineNs;
    private final int divisor;
    private int passCount;
    private int nextSlot;
    private int runCount;

    private SampleRunner(
            EventLoop loop,
            HandlerWorker worker,
            List<WarmUpTask> tasks,
            boolean isBindingWarm,
            Consumer<GroupDefinition> onFault,
            Runnable onDone) {
        divisor = isBindingWarm ? HANDLER_DIVISOR : 1;
        this.loop = loop;
        this.worker = worker;
        this.tasks = tasks;
        this.onFault = onFault;
        this.onDone = onDone;
        deadlineNs = loop.getNanoTime() + MAX_DURATION_NS;
        briefcases = tasks.stream().map(task -> task.sample().briefcase()).toArray(BriefcaseChange[]::new);
    }

    /** Stops at the first fault, so that faulty code costs this node one run. Closes {@code worker} before {@code onDone}. */
    static void start(
            EventLoop loop,
            HandlerWorker worker,
            List<WarmUpTask> tasks,
            boolean isBindingWarm,
            Consumer<GroupDefinition> onFault,
            Runnable onDone) {
        new SampleRunner(loop, worker, tasks, isBindingWarm, onFault, onDone).submitBatch();
    }

    private void submitBatch() {
        WorkBatch batch = new WorkBatch();
        int endRunCount = runCount + BATCH_RUN_COUNT;
        do {
            addTask(batch, nextSlot++);
        } while (nextSlot < tasks.size() && (runCount < endRunCount || hasPreviousRecords(nextSlot)));
        worker.submit(batch, () -> completeBatch(batch));
    }

    /** Real tasks with the same records share their bodies, which takes other code. */
    @SuppressWarnings("ReferenceEquality")
    private boolean hasPreviousRecords(int slot) {
        return slot > 0
                && briefcases[slot - 1] != null
                && tasks.get(slot).sample().records()
                        == tasks.get(slot - 1).sample().records();
    }

    private void addTask(WorkBatch batch, int slot) {
        WarmUpTask source = tasks.get(slot);
        batch.loads.add(new WorkBatch.Load(slot, source.mailbox(), source.definition(), briefcases[slot]));
        WorkBatch.Task task = batch.addTask();
        task.slot = slot;
        if (briefcases[slot] == null) {
            task.handler = Handler.ATTACH;
            task.runCount = 1;
            task.nowMs = loop.getWallClockMs();
            task.mustCommit = true;
        } else {
            Slice records = source.sample().records();
            task.runCount = source.sample().runCount();
            task.firstOffset = source.sample().firstOffset();
            task.mustCommit = (passCount + slot) % 2 == 0;
            if (batch.records.getSize() == 0 || !hasPreviousRecords(slot)) {
                batch.records.writeRaw(records.array(), records.offset(), records.length());
            }
            task.recordPosition = batch.records.getSize() - records.length();
        }
        runCount += task.runCount;
    }

    private void completeBatch(WorkBatch batch) {
        boolean isFaulty = false;
        for (TaskResult result : batch.results) {
            int slot = batch.getTask(result.taskIndex()).slot;
            if (result instanceof TaskResult.Committed committed && briefcases[slot] == null) {
                briefcases[slot] = committed.briefcase();
            } else if (result instanceof TaskResult.Failed
                    || result instanceof TaskResult.Preempted
                    || result instanceof TaskResult.Evicted) {
                isFaulty = true;
                onFault.accept(tasks.get(slot).definition());
            }
        }
        nextSlot %= tasks.size();
        if (isFaulty
                || (nextSlot == 0 && (++passCount == MAX_PASS_COUNT / divisor || runCount >= RUN_COUNT / divisor))
                || loop.getNanoTime() - deadlineNs >= 0) {
            worker.close();
            onDone.run();
        } else {
            // The pause leaves at least half of the core to live traffic and to the compiler.
            loop.schedule(batch.runTimeMs, TimeUnit.MILLISECONDS, this::submitBatch);
        }
    }
}
