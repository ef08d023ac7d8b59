package io.postrider.script.worker;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.Values;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates each event loop's view of the process's script threads. */
public final class EngineFactory {
    private final ProcessServices services;
    private final ScriptExecutor prepareExecutor;
    private final ScriptExecutor controllerExecutor;
    private final RecentCache<String, Boolean> isWarmByCodeHash = new RecentCache<>(256);
    private final AtomicInteger workerCount = new AtomicInteger();

    public EngineFactory(ProcessServices services) {
        this.services = services;
        prepareExecutor = new ScriptExecutor("script-prepare", false, services);
        controllerExecutor = new ScriptExecutor("script-controller", false, services);
    }

    /** Returns an engine that passes its callbacks to {@code loop}, and whose handlers see {@code location}. */
    public HandlerEngine createHandlerEngine(Executor loop, NodeInfo location) {
        return new HandlerEngine() {
            @Override
            public HandlerWorker openWorker(boolean preemptive) {
                String name = "script-worker-" + workerCount.getAndIncrement();
                return new ThreadWorker(new ScriptExecutor(name, preemptive, services), loop, location);
            }

            @Override
            public void prepare(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable String> callback) {
                Consumer<@Nullable String> reporter = refusal -> loop.execute(() -> callback.accept(refusal));
                PrepareJob job = new PrepareJob(definition, sampleRecords, location, isWarmByCodeHash, reporter);
                String paramsRefusal = checkParams(definition);
                if (paramsRefusal != null || job.isRedundant()) {
                    reporter.accept(paramsRefusal);
                } else {
                    prepareExecutor.submit(job);
                }
            }
        };
    }

    public ControllerEvaluator createControllerEvaluator(Executor loop) {
        return (calls, callback) -> controllerExecutor.submit(
                new ControllerJob(calls, reasons -> loop.execute(() -> callback.accept(reasons))));
    }

    private @Nullable String checkParams(GroupDefinition definition) {
        try {
            Values.validate(
                    Slice.of(LiveGroup.getParams(definition)), services.limits().maxNestingDepth());
            return null;
        } catch (MalformedDataException exception) {
            return "params of group '" + definition.name() + "' are invalid: " + exception.getMessage();
        }
    }

    private record ThreadWorker(ScriptExecutor executor, Executor loop, NodeInfo location) implements HandlerWorker {
        @Override
        public void submit(WorkBatch batch, Runnable onComplete) {
            executor.submit(new BatchJob(batch, location, () -> loop.execute(onComplete)));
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
