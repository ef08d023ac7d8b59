package io.postrider.simulator.engine;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.TaskTimers;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.environment.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker that uses every freedom of the {@link HandlerWorker} contract, and asserts that its caller keeps it. */
final class SimulatedWorker implements HandlerWorker {
    private static final long TIME_SLICE_MS = 20;

    /** No real worker starts a task later than this in a batch. */
    private static final long MAX_BATCH_MS = 300;

    private final SimulatedEngine engine;
    private final HandlerRuntime runtime;
    private final Scheduler scheduler;
    private final boolean preemptive;
    private final Int2ObjectOpenHashMap<Slot> slots = new Int2ObjectOpenHashMap<>();
    private final List<Run> batchRuns = new ArrayList<>();
    private long batchDurationMs;
    private long timeSliceMs;
    private boolean running;
    private boolean closed;

    SimulatedWorker(SimulatedEngine engine, boolean preemptive) {
        this.engine = engine;
        this.preemptive = preemptive;
        runtime = engine.runtime;
        scheduler = runtime.scheduler;
    }

    int getSlotCount() {
        return slots.size();
    }

    @Override
    public void submit(WorkBatch batch, Runnable onComplete) {
        requireContract(!running && !closed, "submit on a worker that is running or closed");
        running = true;
        engine.scheduleAfterDelay(0, () -> {
            if (closed) {
                return;
            }
            runBatch(batch);
            batch.runTimeMs = batchDurationMs;
            runtime.longestTimeSliceMs = Math.max(runtime.longestTimeSliceMs, batch.minTimeSliceMs);
            engine.scheduleAfterDelay(batchDurationMs, () -> {
                running = false;
                if (!closed || scheduler.drawChance(0.5)) {
                    onComplete.run();
                }
            });
        });
    }

    @Override
    public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
        engine.scheduleAfterDelay(0, onComplete);
    }

    @Override
    public void close() {
        closed = true;
        engine.removeWorker(this);
    }

    private void runBatch(WorkBatch batch) {
        requireContract(batch.results.isEmpty(), "the batch already has results");
        Set<Integer> taskSlots = new HashSet<>();
        for (int taskIndex = 0; taskIndex < batch.getTaskCount(); taskIndex++) {
            requireContract(taskSlots.add(batch.getTask(taskIndex).slot), "a slot has two tasks");
        }
        batch.unloads.forEach((int slot) -> slots.remove(slot));
        for (WorkBatch.Load load : batch.loads) {
            requireContract(taskSlots.contains(load.slot()), "a load has no task");
            slots.put(load.slot(), new Slot(load, runtime));
        }
        runtime.largestBatchParamsBytes = Math.max(
                runtime.largestBatchParamsBytes,
                batch.loads.stream()
                        .map(load -> load.definition().params())
                        .distinct()
                        .mapToLong(params -> params == null ? 0 : params.length)
                        .sum());
        runtime.backgroundBatchCount += batch.isBackground ? 1 : 0;
        batchDurationMs = 0;
        timeSliceMs = batch.isProbe ? WorkBatch.PROBE_MS : TIME_SLICE_MS;
        boolean timeSliceUsed = false;
        for (int taskIndex = 0; taskIndex < batch.getTaskCount(); taskIndex++) {
            long startMs = batchDurationMs;
            TaskResult result = timeSliceUsed ? new TaskResult.Deferred(taskIndex) : runTask(batch, taskIndex);
            batch.getTask(taskIndex).sampledTimeMs = (int) (batchDurationMs - startMs);
            if (result instanceof TaskResult.Failed || result instanceof TaskResult.Preempted) {
                slots.remove(batch.getTask(taskIndex).slot);
            }
            if (result != null) {
                batch.results.add(result);
            }
            Slot slot = slots.get(batch.getTask(taskIndex).slot);
            if (slot != null && scheduler.drawChance(runtime.faults.preemption())) {
                batch.slowCodeHashes.add(slot.load.definition().codeHash());
            }
            timeSliceUsed =
                    timeSliceUsed || batchDurationMs > MAX_BATCH_MS || scheduler.drawChance(runtime.faults.deferral());
        }
        for (Run run : batchRuns) {
            run.batchEndMs = run.getStartMs() + batchDurationMs;
            run.batchId = batchRuns.getFirst().getId();
        }
        batchRuns.clear();
    }

    private @Nullable TaskResult runTask(WorkBatch batch, int taskIndex) {
        WorkBatch.Task task = batch.getTask(taskIndex);
        Slot slot = slots.get(task.slot);
        requireContract(slot != null, "the slot of a task is empty");
        requireContract(
                task.handler == Handler.MESSAGE
                        || task.handler == Handler.TIMER
                        || (task.mustCommit && task.runCount <= 1),
                "a task other than MESSAGE or TIMER must commit and have at most one run");
        ByteReader records = new ByteReader(batch.records.toSlice());
        if (task.messageCounts != null || (task.handler == Handler.MESSAGE && task.runCount > 0)) {
            records.skip(task.recordPosition);
        }
        List<Effect> effects = new ArrayList<>();
        TaskTimers timers = new TaskTimers();
        timers.beginTask(task);
        long effectBytes = 0;
        int completedCount = 0;
        while (completedCount < task.runCount) {
            if (task.hasPostponements && EventRecord.isPostponement(batch.records.getArray(), records.getPosition())) {
                records.skip(records.readInt() - Integer.BYTES);
                completedCount++;
                continue;
            }
            Invocation invocation = createInvocation(slot, task, records, completedCount);
            ReceivedMessage message = invocation.message();
            boolean mayRun = invocation.handler() == Handler.TIMER
                    ? timers.tryBeginExpiration(
                            task,
                            completedCount,
                            invocation.timerName(),
                            task.firstDueMs + invocation.nowMs() - task.nowMs)
                    : timers.tryBeginRun(task, completedCount, message == null ? 0 : message.eventTimeMs());
            if (!mayRun) {
                break;
            }
            if (task.handler == Handler.ATTACH || invocation.definition().code().hasHandler(invocation.handler())) {
                Run run = executeRun(slot, invocation);
                if (run == null) {
                    return new TaskResult.Preempted(taskIndex, completedCount);
                }
                if (run.error != null) {
                    boolean wasStopped =
                            run.durationMs > invocation.definition().timeoutMs();
                    return new TaskResult.Failed(
                            taskIndex, completedCount, run.error, "at " + run, wasStopped, run.isLoadFailure);
                }
                slot.applyRun(run);
                run.getEffects().forEach(effect -> addEffect(effects, timers, effect));
                effectBytes += run.getEffects().stream()
                        .filter(effect -> getTimerName(effect).isEmpty())
                        .mapToLong(OutboxEntry::measureEffect)
                        .sum();
            }
            completedCount++;
            if (scheduler.drawChance(runtime.faults.partialCommit()) || effectBytes >= task.maxEffectBytes) {
                break;
            }
        }
        if (completedCount == task.runCount
                && !task.mustCommit
                && effects.stream().noneMatch(TaskTimers::needsCommit)) {
            return effects.isEmpty() ? null : new TaskResult.Uncommitted(taskIndex, completedCount, effects);
        }
        if (slot.head != null && slot.head.unencodable) {
            return new TaskResult.Failed(taskIndex, task.runCount, "the briefcase cannot be encoded", "");
        }
        return new TaskResult.Committed(taskIndex, completedCount, slot.commitChanges(), effects);
    }

    /** The origin {@code EVENT} stands for the default. */
    private static void addEffect(List<Effect> effects, TaskTimers timers, Effect effect) {
        if (effect instanceof Effect.SetTimer timer) {
            timers.addTimer(effects, timer, timer.origin() == TimerOrigin.EVENT);
        } else if (effect instanceof Effect.Send send) {
            timers.addSend(effects, send);
        } else {
            if (effect instanceof Effect.CancelTimer cancel) {
                timers.recordChange(cancel.name());
            }
            effects.add(effect);
        }
    }

    /** Returns "" unless {@code effect} sets or cancels a timer. */
    private static String getTimerName(Effect effect) {
        return switch (effect) {
            case Effect.SetTimer set -> set.name();
            case Effect.CancelTimer cancel -> cancel.name();
            default -> "";
        };
    }

    private Invocation createInvocation(Slot slot, WorkBatch.Task task, ByteReader records, int runIndex) {
        int expirationCount = task.countExpirations(runIndex);
        Handler handler = task.handler == Handler.TIMER && task.countExpirations(runIndex + 1) == expirationCount
                ? Handler.MESSAGE
                : task.handler;
        ReceivedMessage message = handler == Handler.MESSAGE
                ? ReceivedMessage.readMessage(records, task.firstOffset + runIndex - expirationCount)
                : null;
        return new Invocation(
                engine.node,
                Objects.requireNonNullElse(task.location, engine.node),
                slot.load.mailbox(),
                slot.load.definition(),
                handler,
                message,
                handler == Handler.TIMER ? task.timerNames.get(expirationCount) : "",
                message == null ? task.nowMs + task.getTimerOffsetMs(expirationCount) : message.nowMs(),
                message == null ? task.uncertainty : Uncertainty.NONE,
                task.lastEventTimeMs != EventRecord.UNSTAMPED,
                task.replayedTimeMs != 0);
    }

    /** Returns null if the run is preempted. */
    private @Nullable Run executeRun(Slot slot, Invocation invocation) {
        requireContract(
                (slot.head == null) == (invocation.handler() == Handler.ATTACH),
                "exactly the ATTACH task runs without a briefcase");
        Run run = runtime.createRun(slot.head, invocation);
        batchRuns.add(run);
        runtime.behavior.executeRun(run);
        long timeoutMs = invocation.definition().timeoutMs();
        long limitMs = preemptive ? Math.min(timeSliceMs, timeoutMs) : timeoutMs;
        batchDurationMs += Math.min(run.durationMs, limitMs);
        boolean preempted =
                (run.durationMs > limitMs && limitMs < timeoutMs) || scheduler.drawChance(runtime.faults.preemption());
        if (preempted) {
            run.error = null;
        } else if (run.durationMs > timeoutMs) {
            run.error = "the run exceeded timeoutMs " + timeoutMs;
        }
        runtime.reportRun(run);
        return preempted ? null : run;
    }

    private static void requireContract(boolean condition, String violation) {
        if (!condition) {
            throw new AssertionError("handler worker contract: " + violation);
        }
    }
}
