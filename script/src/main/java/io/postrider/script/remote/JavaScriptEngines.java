package io.postrider.script.remote;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.script.worker.RecentCache;
import io.postrider.transport.TransportLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Creates each event loop's view of the node's worker processes. No process starts before JavaScript has to run. */
public final class JavaScriptEngines implements AutoCloseable {
    private final ProcessPool pool;
    private final RecentCache<String, Boolean> isAcceptedByCodeHash = new RecentCache<>(256);
    private final Executor analysisExecutor = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("script-analysis").daemon().factory());

    public JavaScriptEngines(Limits limits) {
        pool = new ProcessPool(WorkerKind.JAVASCRIPT, limits);
    }

    /** Returns a worker for the loads and tasks whose slots satisfy {@code isOwnSlot}. */
    public HandlerWorker openWorker(TransportLoop loop, NodeInfo location, WorkerMode mode, IntPredicate isOwnSlot) {
        return new RemoteWorker(pool, loop, location, mode, isOwnSlot);
    }

    /** Returns a factory of preemptive workers that share one isolate, which stays open. */
    public Function<IntPredicate, HandlerWorker> createSharedWorkerFactory(TransportLoop loop, NodeInfo location) {
        return new SharedWorker(isOwnSlot -> openWorker(loop, location, WorkerMode.PREEMPTIVE, isOwnSlot))::openView;
    }

    public ControllerEvaluator createControllerEvaluator(TransportLoop loop, NodeInfo location) {
        return new RemoteControllers(
                openAuxiliaryWorker(loop, location),
                createPreparer(loop, location),
                () -> pool.getLimits().handlerTimeoutMs());
    }

    public void setLimits(Limits limits) {
        pool.setLimits(limits);
    }

    public @Nullable String checkWorkerStart() {
        return pool.checkWorkerStart();
    }

    @Override
    public void close() {
        pool.close();
    }

    public CodePreparer createPreparer(TransportLoop loop, NodeInfo location) {
        return new CodePreparer(
                openAuxiliaryWorker(loop, location), loop::execute, analysisExecutor, isAcceptedByCodeHash);
    }

    private RemoteWorker openAuxiliaryWorker(TransportLoop loop, NodeInfo location) {
        return new RemoteWorker(pool, loop, location, WorkerMode.AUXILIARY, _ -> true);
    }
}
