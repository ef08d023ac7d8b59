package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.script.worker.RecentCache;
import io.postrider.transport.TransportLoop;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Creates each event loop's view of the node's processes for Java handlers. None starts before such code is used. */
public final class JavaEngines implements AutoCloseable {
    private final ProcessPool pool;

    private final RecentCache<String, Boolean> loadedCodeHashes = new RecentCache<>(256);

    /** The code whose initializers gave the same values twice. */
    private final RecentCache<String, Boolean> checkedCodeHashes = new RecentCache<>(256);

    public JavaEngines(Limits limits) {
        pool = new ProcessPool(WorkerKind.JAVA, limits);
    }

    /** Returns a worker for the loads and tasks whose slots satisfy {@code isOwnSlot}. */
    public HandlerWorker openWorker(TransportLoop loop, NodeInfo location, WorkerMode mode, IntPredicate isOwnSlot) {
        return new RemoteWorker(pool, loop, location, mode, isOwnSlot);
    }

    public Preparer createPreparer(TransportLoop loop, NodeInfo location) {
        return new Preparer(loop, new RemoteWorker(pool, loop, location, WorkerMode.AUXILIARY, _ -> true));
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

    /** Checks code for one event loop. Its connection stays open, so that the process keeps the compiled code. */
    public final class Preparer {
        private final TransportLoop loop;
        private final RemoteWorker worker;

        private Preparer(TransportLoop loop, RemoteWorker worker) {
            this.loop = loop;
            this.worker = worker;
        }

        /** See {@link HandlerEngine#prepare}. Code that {@code isAttached} is only loaded, as in {@link CodePreparer}. */
        public void prepareCode(GroupDefinition definition, boolean isAttached, Consumer<@Nullable Failure> callback) {
            boolean checksInitializers = !isAttached && checkedCodeHashes.find(definition.codeHash()) == null;
            if (!checksInitializers && loadedCodeHashes.find(definition.codeHash()) != null) {
                loop.execute(() -> callback.accept(null));
                return;
            }
            worker.evaluateCode(definition, checksInitializers, result -> {
                if (result == null) {
                    loadedCodeHashes.put(definition.codeHash(), true);
                    if (checksInitializers) {
                        checkedCodeHashes.put(definition.codeHash(), true);
                    }
                    callback.accept(null);
                } else if (result instanceof TaskResult.Failed failed) {
                    callback.accept(new Failure(
                            ErrorCode.INVALID_ARGUMENT, (failed.message() + "\n" + failed.stack()).strip()));
                } else {
                    callback.accept(HandlerEngine.WORKER_UNAVAILABLE);
                }
            });
        }
    }
}
