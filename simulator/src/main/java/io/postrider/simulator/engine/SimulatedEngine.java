package io.postrider.simulator.engine;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs simulated handlers and controllers for one event loop, after random delays. */
public final class SimulatedEngine implements HandlerEngine, ControllerEvaluator {
    final HandlerRuntime runtime;
    final NodeInfo node;

    private final EventLoop loop;
    private final Set<String> warmCodeHashes = new HashSet<>();
    private @Nullable String workerStartFailure;
    private final List<SimulatedWorker> openWorkers = new ArrayList<>();

    public SimulatedEngine(HandlerRuntime runtime, EventLoop loop, NodeInfo node) {
        this.runtime = runtime;
        this.loop = loop;
        this.node = node;
    }

    @Override
    public HandlerWorker openWorker(boolean preemptive) {
        SimulatedWorker worker = new SimulatedWorker(this, preemptive);
        openWorkers.add(worker);
        return worker;
    }

    /** Sets only what the engine reports. Its workers keep running. */
    public void setWorkerStartFailure(@Nullable String failure) {
        workerStartFailure = failure;
    }

    @Override
    public @Nullable String checkWorkerStart() {
        return workerStartFailure;
    }

    void removeWorker(SimulatedWorker worker) {
        openWorkers.remove(worker);
    }

    public int getOpenWorkerCount() {
        return openWorkers.size();
    }

    public int countLoadedSlots() {
        return openWorkers.stream().mapToInt(SimulatedWorker::getSlotCount).sum();
    }

    @Override
    public void prepare(GroupDefinition definition, Consumer<@Nullable Failure> callback) {
        scheduleAfterDelay(0, () -> {
            String error = runtime.behavior.findCompileError(node, definition);
            Failure refusal = error == null ? null : new Failure(ErrorCode.INVALID_ARGUMENT, error);
            callback.accept(runtime.areChecksUnavailable ? WORKER_UNAVAILABLE : refusal);
        });
    }

    @Override
    public boolean isCold(GroupDefinition definition) {
        return !warmCodeHashes.contains(definition.codeHash());
    }

    /** Runs no handler, but asserts that each sample has the records that it declares. */
    @Override
    public void warmUpCode(List<WarmUpTask> tasks, Runnable onDone) {
        for (WarmUpTask task : tasks) {
            warmCodeHashes.add(task.definition().codeHash());
            int recordCount = 0;
            for (ByteReader reader = new ByteReader(task.sample().records()); reader.hasRemaining(); recordCount++) {
                ReceivedMessage.readMessage(reader, -1);
            }
            if (recordCount != task.sample().runCount()) {
                throw new AssertionError("a sample has " + recordCount + " records, but runCount is "
                        + task.sample().runCount());
            }
        }
        scheduleAfterDelay(0, onDone);
    }

    public int getWarmCodeCount() {
        return warmCodeHashes.size();
    }

    /** A simulated controller refuses the hooks that its source text names. */
    @Override
    public void evaluate(List<Call> calls, Consumer<List<@Nullable Failure>> callback) {
        scheduleAfterDelay(runtime.controllerDelayMs, () -> {
            List<@Nullable Failure> reasons = new ArrayList<>();
            for (Call call : calls) {
                Failure veto = call.source().contains(call.hook())
                        ? new Failure(ErrorCode.VETOED, "the controller refuses " + call.hook())
                        : null;
                reasons.add(runtime.areChecksUnavailable ? WORKER_UNAVAILABLE : veto);
            }
            runtime.vetoed |= reasons.stream().anyMatch(Objects::nonNull);
            callback.accept(reasons);
        });
    }

    void scheduleAfterDelay(long minimumMs, Runnable task) {
        long delayMicros = minimumMs * 1000 + runtime.scheduler.drawLogUniform(10, runtime.faults.maxBatchMicros());
        loop.schedule(delayMicros, TimeUnit.MICROSECONDS, task);
    }
}
