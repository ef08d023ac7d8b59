package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs Java handlers on supervised threads of this process. */
public final class EngineFactory {
    private final ProcessServices services;
    private final ScriptExecutor prepareExecutor;

    private final RecentCache<String, Boolean> isWarmByCodeHash = new RecentCache<>(256);
    private final AtomicInteger workerCount = new AtomicInteger();

    public EngineFactory(ProcessServices services) {
        this.services = services;
        prepareExecutor = new ScriptExecutor("script-prepare", false, services);
    }

    /** Returns a worker for the loads and tasks whose slots satisfy {@code isOwnSlot}. It passes its callbacks to {@code loop}. */
    public HandlerWorker openWorker(Executor loop, NodeInfo location, boolean preemptive, IntPredicate isOwnSlot) {
        String name = "script-worker-" + workerCount.getAndIncrement();
        return new ThreadWorker(new ScriptExecutor(name, preemptive, services), loop, location, isOwnSlot);
    }

    /** See {@link HandlerEngine#prepare}. */
    public void prepare(
            Executor loop,
            NodeInfo location,
            GroupDefinition definition,
            Slice sampleRecords,
            Consumer<@Nullable String> callback) {
        PrepareJob job = new PrepareJob(
                definition,
                sampleRecords,
                location,
                isWarmByCodeHash,
                refusal -> loop.execute(() -> callback.accept(refusal)));
        if (job.isRedundant()) {
            job.complete();
        } else {
            prepareExecutor.submit(job);
        }
    }

    private record ThreadWorker(ScriptExecutor executor, Executor loop, NodeInfo location, IntPredicate isOwnSlot)
            implements HandlerWorker {
        @Override
        public void submit(WorkBatch batch, Runnable onComplete) {
            executor.submit(new BatchJob(batch, location, isOwnSlot, () -> loop.execute(onComplete)));
        }

        @Override
        public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
            executor.submit(new LoadCodeJob(definitions, () -> loop.execute(onComplete)));
        }

        @Override
        public void close() {
            executor.close();
        }
    }
}
