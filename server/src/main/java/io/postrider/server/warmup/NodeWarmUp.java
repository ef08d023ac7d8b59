package io.postrider.server.warmup;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link MoveWarmUp}, which covers the code of a data shard's leader, at most once. Thread-safe. */
public final class NodeWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeWarmUp.class);

    private final EventLoop loop;
    private final NodeInfo node;
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    public NodeWarmUp(EventLoop loop, NodeInfo node) {
        this.loop = loop;
        this.node = node;
    }

    /** Starts the warm-up unless it has started. {@code onDone} runs on any thread once it has ended. */
    public void warmUpNode(Runnable onDone) {
        // A secondary node rarely gets a mailbox, and its warm-up would take the core from a primary one.
        if (node.isSecondary()) {
            completion.complete(true);
        } else if (!isStarted.getAndSet(true)) {
            // Two hops link the code. A node with spare cores makes enough of them to compile the message path too.
            MoveWarmUp.start(loop, node, node.loopCount() < 4 ? 2 : 32, result -> {
                if (result instanceof Failure failure) {
                    LOGGER.warn("The move warm-up failed: {}", failure.message());
                }
                completion.complete(true);
            });
        }
        var _ = completion.thenRun(onDone);
    }
}
