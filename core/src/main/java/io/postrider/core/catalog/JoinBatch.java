package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * On the catalog's leader, collects new nodes until no more join. One placement then gives their shards the final followers,
 * which a placement per join would replace several times. See journal/design/mass-start.md.
 */
final class JoinBatch {
    private static final int IDLE_TIMEOUT_MS_PER_NODE = 100;
    private static final int MAX_IDLE_TIMEOUT_MS = 750;
    private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final Consumer<List<Long>> onComplete;
    private final Set<Long> nodeIds = new LinkedHashSet<>();
    /** Also includes the nodes of complete batches whose placement is not yet applied. */
    private final Set<Long> unplacedIds = new HashSet<>();

    private Cancellable timer = Cancellable.NONE;
    private long startNs;

    JoinBatch(EventLoop loop, Consumer<List<Long>> onComplete) {
        this.loop = loop;
        this.onComplete = onComplete;
    }

    boolean containsNode(long nodeId) {
        return unplacedIds.contains(nodeId);
    }

    void removeNodes(List<Long> placedIds) {
        placedIds.forEach(unplacedIds::remove);
    }

    /** A secondary node is nobody's follower, so it does not extend the batch. */
    void addNode(NodeInfo node) {
        boolean isFirst = nodeIds.isEmpty();
        unplacedIds.add(node.id());
        if (isFirst) {
            startNs = loop.getNanoTime();
        }
        if (nodeIds.add(node.id()) && (isFirst || (!node.isSecondary() && loop.getNanoTime() - startNs < MAX_AGE_NS))) {
            timer.cancel();
            timer = loop.schedule(
                    Math.min(MAX_IDLE_TIMEOUT_MS, (long) IDLE_TIMEOUT_MS_PER_NODE * nodeIds.size()),
                    TimeUnit.MILLISECONDS,
                    this::completeBatch);
        }
    }

    void clear() {
        timer.cancel();
        nodeIds.clear();
        unplacedIds.clear();
    }

    private void completeBatch() {
        List<Long> joinedIds = List.copyOf(nodeIds);
        nodeIds.clear();
        onComplete.accept(joinedIds);
    }
}
