package io.postrider.script;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.Values;
import io.postrider.script.jvm.JavaRuntime;
import io.postrider.script.remote.CodePreparer;
import io.postrider.script.remote.JavaScriptEngines;
import io.postrider.script.worker.EngineFactory;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.ProcessServices;
import io.postrider.script.worker.RecentCache;
import io.postrider.script.worker.Watchdog;
import io.postrider.transport.TransportLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs the user code of one node: JavaScript in worker processes, and Java on threads of the node. */
public final class ScriptRuntime implements AutoCloseable {
    private final Limits limits;
    private final Watchdog watchdog = new Watchdog();
    private final JavaScriptEngines javaScript;
    private final EngineFactory java;

    public ScriptRuntime(Limits limits) {
        this.limits = limits;
        javaScript = new JavaScriptEngines(limits);
        java = new EngineFactory(new ProcessServices(limits, watchdog, JavaRuntime.createFactory(limits)));
    }

    /** Returns an engine for use on {@code loop}, whose handlers see {@code node} as {@code ctx.location}. */
    public HandlerEngine createHandlerEngine(TransportLoop loop, NodeInfo node) {
        CodePreparer preparer = javaScript.createPreparer(loop, node);
        // On one core, an isolate per shard adds no parallelism.
        boolean sharesIsolate = Runtime.getRuntime().availableProcessors() == 1;
        Function<IntPredicate, HandlerWorker> sharedWorkers = javaScript.createSharedWorkerFactory(loop, node);
        RecentCache<String, Boolean> loadedCodeHashes = new RecentCache<>(256);
        return new HandlerEngine() {
            @Override
            public HandlerWorker openWorker(boolean preemptive) {
                return new MixedWorker(
                        sharesIsolate && preemptive
                                ? sharedWorkers
                                : isOwnSlot -> javaScript.openWorker(loop, node, preemptive, isOwnSlot),
                        isOwnSlot -> java.openWorker(loop::execute, node, preemptive, isOwnSlot));
            }

            @Override
            public void prepareAccepted(
                    GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
                if (MixedWorker.isJava(definition)) {
                    prepare(definition, sampleRecords, callback);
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
            public void prepare(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
                String paramsRefusal = checkParams(definition);
                Consumer<@Nullable String> onChecked = reason ->
                        callback.accept(reason == null ? null : new Failure(ErrorCode.INVALID_ARGUMENT, reason));
                if (paramsRefusal != null) {
                    loop.execute(() -> onChecked.accept(paramsRefusal));
                } else if (MixedWorker.isJava(definition)) {
                    java.prepare(loop::execute, node, definition, sampleRecords, onChecked);
                } else {
                    preparer.prepareCode(definition, false, callback);
                }
            }
        };
    }

    public ControllerEvaluator createControllerEvaluator(TransportLoop loop, NodeInfo node) {
        return javaScript.createControllerEvaluator(loop, node);
    }

    /** Ends all threads and processes without waiting for them. */
    @Override
    public void close() {
        watchdog.close();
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
