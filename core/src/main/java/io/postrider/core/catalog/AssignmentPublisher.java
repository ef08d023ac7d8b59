package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Assignment;
import io.postrider.routing.access.Router;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For one term of the catalog's leader, sends changed assignments to their nodes. Nodes never poll. */
final class AssignmentPublisher {
    private static final int MAX_CONCURRENT_CALLS = 64;

    /** The first call to a node costs a TLS handshake, so their window shrinks while the leader's commits are slow. */
    private static final int MIN_FIRST_CALL_WINDOW = 12;

    private static final int MAX_FIRST_CALL_WINDOW = 128;
    private static final int MAX_COMMIT_DELAY_MS = 150;

    private static final int CALL_TIMEOUT_MS = 2000;
    private static final int MAX_RETRY_DELAY_MS = 8000;
    private static final int MAX_ATTEMPTS_FOR_INACTIVE_NODE = 100;
    private static final int CONFIRMATION_DELAY_MS = 1000;

    /** The pause between two assignments of one node. In a large cluster each makes dozens of mirrors fetch the topology. */
    private static final int PAUSE_MS_PER_NODE = 1;

    private static final int MAX_PAUSE_MS = 2000;

    private final long ownNodeId;
    private final EventLoop loop;
    private final Router router;
    private final CatalogState state;
    private final Consumer<CatalogCommand> proposer;
    private final LongLinkedOpenHashSet queuedNodeIds = new LongLinkedOpenHashSet();

    private final LongLinkedOpenHashSet newNodeIds = new LongLinkedOpenHashSet();

    /** The nodes that are queued, being called, or waiting for a retry or for the end of their pause. */
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

    /** A node confirms an assignment only after it has saved the controllers of that assignment. */
    private final Long2LongOpenHashMap savedControllerVersions = new Long2LongOpenHashMap();

    private List<CatalogCommand.Delivery> unconfirmed = new ArrayList<>();
    private Cancellable confirmationTimer = Cancellable.NONE;
    private int callCount;
    private int firstCallCount;
    private int firstCallWindow = 3 * MIN_FIRST_CALL_WINDOW;
    private boolean isStopped;

    private static final class Attempt {
        int failureCount;
        boolean isDelayed;
        Cancellable pending = Cancellable.NONE;
    }

    AssignmentPublisher(
            long ownNodeId, EventLoop loop, Router router, CatalogState state, Consumer<CatalogCommand> proposer) {
        this.ownNodeId = ownNodeId;
        this.loop = loop;
        this.router = router;
        this.state = state;
        this.proposer = proposer;
    }

    void start() {
        enqueueNewNodes(state.listNodes().stream()
                .filter(node -> !node.isDelivered())
                .map(node -> node.getInfo().id())
                .toList());
        sendQueued();
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean hasSavedControllers(long nodeId, long controllerVersion) {
        return savedControllerVersions.get(nodeId) >= controllerVersion;
    }

    /** Also reaches the nodes that gave their confirmation to an earlier leader. */
    void requestConfirmations(long controllerVersion) {
        for (NodeRecord node : state.listNodes()) {
            long nodeId = node.getInfo().id();
            if (!node.hasLeft() && !hasSavedControllers(nodeId, controllerVersion)) {
                enqueueNode(nodeId);
                resetBackoff(nodeId);
            }
        }
        sendQueued();
    }

    void stop() {
        isStopped = true;
        confirmationTimer.cancel();
        attempts.values().forEach(attempt -> attempt.pending.cancel());
    }

    void enqueueNode(long nodeId) {
        if (attempts.putIfAbsent(nodeId, new Attempt()) == null) {
            queuedNodeIds.add(nodeId);
        }
    }

    /** Queues nodes that this leader has no connection to yet. Neighbors get their assignments together, because a new shard waits for all its voters. */
    void enqueueNewNodes(List<Long> nodeIds) {
        state.resolveNodes(nodeIds).stream()
                .sorted(Comparator.comparing(NodeInfo::region)
                        .thenComparing(NodeInfo::site)
                        .thenComparing(NodeInfo::machine))
                .filter(node -> attempts.putIfAbsent(node.id(), new Attempt()) == null)
                .forEach(node -> newNodeIds.add(node.id()));
    }

    void recordCommitDelay(long delayMs) {
        int step = newNodeIds.isEmpty() ? 0 : MIN_FIRST_CALL_WINDOW / 2;
        firstCallWindow = Math.clamp(
                delayMs > MAX_COMMIT_DELAY_MS ? firstCallWindow * 3 / 4 : firstCallWindow + step,
                MIN_FIRST_CALL_WINDOW,
                MAX_FIRST_CALL_WINDOW);
    }

    /** Ends the retry delay of a node that has shown that it is up. */
    void resetBackoff(long nodeId) {
        Attempt attempt = attempts.get(nodeId);
        if (attempt != null) {
            attempt.failureCount = 0;
            if (attempt.isDelayed) {
                attempt.pending.cancel();
                retryDelivery(nodeId, attempt);
            }
        }
    }

    void sendQueued() {
        while (canCallQueuedNode() || (!newNodeIds.isEmpty() && firstCallCount < firstCallWindow)) {
            boolean isFirstCall = !canCallQueuedNode();
            long nodeId = (isFirstCall ? newNodeIds : queuedNodeIds).removeFirstLong();
            firstCallCount += isFirstCall ? 1 : 0;
            Attempt attempt = Objects.requireNonNull(attempts.get(nodeId));
            Assignment assignment = CatalogViews.buildAssignment(state, nodeId);
            callCount++;
            attempt.pending = router.callNodeOrRelay(
                    assignment.entry().info(),
                    ShardIds.CATALOG,
                    () -> chooseRelay(assignment),
                    new ClusterRequest.Assign(assignment, ownNodeId),
                    CALL_TIMEOUT_MS,
                    response -> {
                        callCount--;
                        firstCallCount -= isFirstCall ? 1 : 0;
                        if (!(response instanceof Failure)) {
                            savedControllerVersions.put(nodeId, assignment.controllerVersion());
                        }
                        onResponse(nodeId, attempt, assignment.version(), response);
                        sendQueued();
                    });
        }
    }

    private boolean canCallQueuedNode() {
        return !queuedNodeIds.isEmpty() && callCount - firstCallCount < MAX_CONCURRENT_CALLS;
    }

    private @Nullable NodeInfo chooseRelay(Assignment assignment) {
        List<NodeInfo> nodes = assignment.systemShards().stream()
                .flatMap(shard -> shard.voters().stream())
                .filter(node -> node.id() != assignment.entry().info().id())
                .toList();
        return nodes.isEmpty() ? null : nodes.get(loop.getRandom().nextInt(nodes.size()));
    }

    private void onResponse(long nodeId, Attempt attempt, long sentVersion, Response response) {
        NodeRecord node = state.getNode(nodeId);
        if (response instanceof Failure
                && (++attempt.failureCount < MAX_ATTEMPTS_FOR_INACTIVE_NODE || node.isActive())) {
            long delayMs = Math.min(MAX_RETRY_DELAY_MS, 100L << Math.min(attempt.failureCount, 10));
            attempt.isDelayed = true;
            attempt.pending = loop.schedule(delayMs, TimeUnit.MILLISECONDS, () -> retryDelivery(nodeId, attempt));
            return;
        }
        int nodeCount = state.listNodes().size();
        attempt.pending = loop.schedule(
                Math.min(MAX_PAUSE_MS, PAUSE_MS_PER_NODE * nodeCount),
                TimeUnit.MILLISECONDS,
                () -> finishAttempt(nodeId, sentVersion));
    }

    private void finishAttempt(long nodeId, long sentVersion) {
        attempts.remove(nodeId);
        if (state.getNode(nodeId).assignmentVersion() != sentVersion) {
            enqueueNode(nodeId);
            sendQueued();
            return;
        }
        if (unconfirmed.isEmpty()) {
            confirmationTimer = loop.schedule(CONFIRMATION_DELAY_MS, TimeUnit.MILLISECONDS, () -> {
                proposer.accept(new CatalogCommand.ConfirmDeliveries(unconfirmed));
                unconfirmed = new ArrayList<>();
            });
        }
        unconfirmed.add(new CatalogCommand.Delivery(nodeId, sentVersion));
    }

    private void retryDelivery(long nodeId, Attempt attempt) {
        attempt.isDelayed = false;
        queuedNodeIds.add(nodeId);
        sendQueued();
    }
}
