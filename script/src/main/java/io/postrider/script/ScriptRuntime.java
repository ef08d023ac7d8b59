package io.postrider.script;

import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.Values;
import io.postrider.script.remote.CodePreparer;
import io.postrider.script.remote.JavaEngines;
import io.postrider.script.remote.JavaScriptEngines;
import io.postrider.script.remote.WorkerMode;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.RecentCache;
import io.postrider.transport.TransportLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the user code of one node in worker processes. */
public final class ScriptRuntime implements AutoCloseable {
    private final boolean sharesIsolate;
    private volatile Limits limits;
    private final JavaScriptEngines javaScript;
    private final JavaEngines java;
    private final SampleCounts sampleCounts = new SampleCounts();
    private final AtomicBoolean hasWarmedJavaScript = new AtomicBoolean();

    public ScriptRuntime(Limits limits) {
        // On one core, an isolate per shard adds no parallelism.
        this(limits, Runtime.getRuntime().availableProcessors() == 1);
    }

    ScriptRuntime(Limits limits, boolean sharesIsolate) {
        this.sharesIsolate = sharesIsolate;
        this.limits = limits;
        javaScript = new JavaScriptEngines(limits);
        java = new JavaEngines(limits);
    }

    public void setLimits(Limits next) {
        limits = next;
        javaScript.setLimits(next);
        java.setLimits(next);
    }

    /** Returns an engine for use on {@code loop}, whose handlers see {@code node} as {@code ctx.location}. */
    public HandlerEngine createHandlerEngine(TransportLoop loop, NodeInfo node) {
        CodePreparer preparer = javaScript.createPreparer(loop, node);
        JavaEngines.Preparer javaPreparer = java.createPreparer(loop, node);
        Function<IntPredicate, HandlerWorker> sharedWorkers = javaScript.createSharedWorkerFactory(loop, node);
        RecentCache<String, Boolean> loadedCodeHashes = new RecentCache<>(256);
        return new HandlerEngine() {
            @Override
            public HandlerWorker openWorker(boolean preemptive) {
                return openWorker(preemptive ? WorkerMode.PREEMPTIVE : WorkerMode.DEDICATED);
            }

            private HandlerWorker openWorker(WorkerMode mode) {
                return new MixedWorker(
                        sharesIsolate && mode == WorkerMode.PREEMPTIVE
                                ? sharedWorkers
                                : isOwnSlot -> javaScript.openWorker(loop, node, mode, isOwnSlot),
                        isOwnSlot -> java.openWorker(loop, node, mode, isOwnSlot));
            }

            @Override
            public @Nullable String checkWorkerStart() {
                String failure = javaScript.checkWorkerStart();
                return failure != null ? failure : java.checkWorkerStart();
            }

            @Override
            public HandlerWorker openQuarantineWorker() {
                return openWorker(WorkerMode.QUARANTINE);
            }

            // With more cores, each lane has its own isolate, whose compiler threads do not delay the handlers.
            @Override
            public boolean isCold(GroupDefinition definition) {
                return (sharesIsolate || MixedWorker.isJava(definition)) && !sampleCounts.hasSamples(definition);
            }

            @Override
            public void warmUpCode(List<WarmUpTask> tasks, Runnable onDone) {
                startSamples(tasks, this::isCold, onDone);
            }

            @Override
            public boolean needsSamples(GroupDefinition definition) {
                return isCold(definition)
                        || (sharesIsolate && !MixedWorker.isJava(definition) && sampleCounts.needsSamples(definition));
            }

            @Override
            public void runSamples(List<WarmUpTask> tasks) {
                startSamples(tasks, this::needsSamples, () -> {});
            }

            private void startSamples(List<WarmUpTask> tasks, Predicate<GroupDefinition> mayRun, Runnable onDone) {
                List<WarmUpTask> selectedTasks = tasks.stream()
                        .filter(task -> mayRun.test(task.definition()))
                        .toList();
                if (selectedTasks.isEmpty()) {
                    loop.execute(onDone);
                    return;
                }
                List<GroupDefinition> definitions = selectedTasks.stream()
                        .map(WarmUpTask::definition)
                        .distinct()
                        .toList();
                sampleCounts.addSamples(selectedTasks);
                boolean isBindingWarm =
                        definitions.stream().noneMatch(MixedWorker::isJava) && hasWarmedJavaScript.getAndSet(true);
                // The preparer's connection keeps a Java process and its compiled classes alive.
                CodePreparation.prepareAcceptedGroups(
                        this,
                        definitions,
                        _ -> SampleRunner.start(
                                loop,
                                openWorker(true),
                                selectedTasks,
                                isBindingWarm,
                                sampleCounts::recordFault,
                                onDone));
            }

            @Override
            public void prepareAccepted(GroupDefinition definition, Consumer<@Nullable Failure> callback) {
                if (MixedWorker.isJava(definition)) {
                    javaPreparer.prepareCode(definition, true, callback);
                } else if (!sharesIsolate) {
                    preparer.prepareCode(definition, true, callback);
                } else if (loadedCodeHashes.find(definition.codeHash()) != null) {
                    loop.execute(() -> callback.accept(null));
                } else {
                    sharedWorkers.apply(_ -> true).loadCode(List.of(definition), () -> {
                        loadedCodeHashes.put(definition.codeHash(), true);
                        callback.accept(null);
                    });
                }
            }

            @Override
            public void prepare(GroupDefinition definition, Consumer<@Nullable Failure> callback) {
                String paramsRefusal = checkParams(definition);
                if (paramsRefusal != null) {
                    loop.execute(() -> callback.accept(new Failure(ErrorCode.INVALID_ARGUMENT, paramsRefusal)));
                } else if (MixedWorker.isJava(definition)) {
                    javaPreparer.prepareCode(definition, false, callback);
                } else {
                    preparer.prepareCode(definition, false, callback);
                }
            }
        };
    }

    public ControllerEvaluator createControllerEvaluator(TransportLoop loop, NodeInfo node) {
        return javaScript.createControllerEvaluator(loop, node);
    }

    /** Ends all processes without waiting for them. */
    @Override
    public void close() {
        java.close();
        javaScript.close();
    }

    private @Nullable String checkParams(GroupDefinition definition) {
        try {
            Values.validate(Slice.of(LiveGroup.getParams(definition)), limits.maxNestingDepth());
            return null;
        } catch (MalformedDataException exception) {
            return "params of group '" + definition.name() + "' are invalid: " + exception.getMessage();
        }
    }
}
