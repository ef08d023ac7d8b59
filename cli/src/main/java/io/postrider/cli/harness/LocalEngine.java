package io.postrider.cli.harness;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.script.ScriptRuntime;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** A node's handler engine, without the node. Each run loads its group from the committed briefcase, and commits. */
final class LocalEngine implements AutoCloseable {
    final Limits limits;

    private final Transport transport;
    private final ScriptRuntime runtime;
    private final Map<NodeInfo, HandlerEngine> engines = new HashMap<>();
    private final Map<NodeInfo, HandlerWorker> workers = new HashMap<>();

    LocalEngine(Limits limits) {
        this.limits = limits;
        transport = Transport.openClient(ClusterFile.generate(List.of(), limits, false, FailureDomain.MACHINE), 1);
        runtime = new ScriptRuntime(limits);
    }

    /** Throws if a node would refuse {@code definition}. */
    void prepareGroup(NodeInfo node, GroupDefinition definition) {
        Optional<String> refusal = callOnLoop(callback -> getEngine(node)
                .prepare(
                        definition,
                        reason -> callback.accept(Optional.ofNullable(reason).map(Failure::message))));
        if (refusal.isPresent()) {
            throw new IllegalArgumentException("group '" + definition.name() + "' cannot run: " + refusal.get());
        }
    }

    /** Runs a batch that has one load and one task that must commit. */
    TaskResult runBatch(NodeInfo node, WorkBatch batch) {
        TaskResult result = submitBatch(node, batch);
        // A worker may ask for the same run again, as it would ask a shard.
        return result instanceof TaskResult.Evicted ? submitBatch(node, batch) : result;
    }

    private TaskResult submitBatch(NodeInfo node, WorkBatch batch) {
        batch.results.clear();
        return callOnLoop(
                callback -> workers.computeIfAbsent(node, _ -> getEngine(node).openWorker(false))
                        .submit(batch, () -> callback.accept(batch.results.getFirst())));
    }

    @Override
    public void close() {
        runtime.close();
        transport.close();
    }

    private HandlerEngine getEngine(NodeInfo node) {
        return engines.computeIfAbsent(node, _ -> runtime.createHandlerEngine(transport.getLoop(0), node));
    }

    private <T> T callOnLoop(Consumer<Consumer<T>> start) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            CompletableFuture.runAsync(() -> start.accept(result::complete), transport.getLoop(0)::execute)
                    .get();
            return result.get();
        } catch (InterruptedException _) {
            throw new CancellationException("interrupted");
        } catch (ExecutionException exception) {
            throw new IllegalStateException(exception.getCause());
        }
    }
}
