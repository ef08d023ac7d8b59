package io.postrider.script;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import io.postrider.script.jvm.JavaRuntime;
import io.postrider.script.remote.JavaScriptEngines;
import io.postrider.script.worker.EngineFactory;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.ProcessServices;
import io.postrider.script.worker.Watchdog;
import io.postrider.transport.TransportLoop;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
        BiConsumer<GroupDefinition, Consumer<@Nullable String>> codeCheck = javaScript.createCodeCheck(loop, node);
        return new HandlerEngine() {
            @Override
            public HandlerWorker openWorker(boolean preemptive) {
                return new MixedWorker(
                        isOwnSlot -> javaScript.openWorker(loop, node, preemptive, isOwnSlot),
                        isOwnSlot -> java.openWorker(loop::execute, node, preemptive, isOwnSlot));
            }

            @Override
            public void prepare(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable String> callback) {
                String paramsRefusal = checkParams(definition);
                if (paramsRefusal != null) {
                    loop.execute(() -> callback.accept(paramsRefusal));
                } else if (MixedWorker.isJava(definition)) {
                    java.prepare(loop::execute, node, definition, sampleRecords, callback);
                } else {
                    codeCheck.accept(definition, callback);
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
