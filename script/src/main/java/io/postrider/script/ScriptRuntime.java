package io.postrider.script;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.script.js.SandboxPool;
import io.postrider.script.js.WarmUp;
import io.postrider.script.jvm.JavaRuntime;
import io.postrider.script.worker.EngineFactory;
import io.postrider.script.worker.ProcessServices;
import io.postrider.script.worker.Watchdog;

/** Runs the handlers and controllers of one process. */
public final class ScriptRuntime implements AutoCloseable {
    private final Watchdog watchdog = new Watchdog();
    private final SandboxPool sandboxes;
    private final EngineFactory engines;

    public ScriptRuntime(Limits limits) {
        sandboxes = new SandboxPool(limits);
        engines = new EngineFactory(
                new ProcessServices(limits, watchdog, sandboxes::openRuntime, JavaRuntime.createFactory(limits)));
    }

    /** Starts GraalJS in the background. Otherwise it starts at its first use. */
    public void startWarmUp(NodeInfo node) {
        WarmUp.start(engines.createHandlerEngine(Runnable::run, node));
    }

    /** Returns the engine of one event loop, whose handlers see {@code node} as {@code ctx.location}. */
    public HandlerEngine createHandlerEngine(EventLoop loop, NodeInfo node) {
        return engines.createHandlerEngine(loop::execute, node);
    }

    public ControllerEvaluator createControllerEvaluator(EventLoop loop) {
        return engines.createControllerEvaluator(loop::execute);
    }

    /** Ends all script threads without waiting for them. */
    @Override
    public void close() {
        watchdog.close();
        sandboxes.close();
    }
}
