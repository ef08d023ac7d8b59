package io.postrider.routing.admin;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.Topology.NodeState;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.routing.access.Router;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operator's cluster-wide calls. Each is retried until it is answered or cancelled, on the router's event loop. */
public final class ClusterAdmin {
    private static final int POLL_INTERVAL_MS = 200;

    private final Router router;
    private final Consumer<Failure> refusalListener;

    public ClusterAdmin(Router router) {
        this(router, _ -> {});
    }

    /**
     * Calls {@code refusalListener} when a node refuses its report to the caller's role, and so would count as down, or
     * refuses the last stage of {@link #recover}.
     */
    public ClusterAdmin(Router router, Consumer<Failure> refusalListener) {
        this.refusalListener = refusalListener;
        this.router = router;
    }

    public Cancellable getStatus(Consumer<ClusterStatus> callback) {
        return StatusCollection.start(this, router, callback);
    }

    /** Unlike {@link #getStatus}, reports a shard that is changing its leader as having none. */
    public Cancellable sampleStatus(Consumer<ClusterStatus> callback) {
        return collectReports(true, reports -> callback.accept(reports.buildStatus()));
    }

    public Cancellable listNodes(Consumer<List<NodeStatus>> callback) {
        return collectReports(false, builder -> callback.accept(builder.listNodes()));
    }

    /** Reports the sites that have an active node which responds. */
    public Cancellable listLiveSites(Consumer<Set<String>> callback) {
        return listNodes(nodes -> callback.accept(nodes.stream()
                .filter(NodeStatus::isUp)
                .map(node -> node.info().site())
                .collect(Collectors.toCollection(TreeSet::new))));
    }

    /**
     * Sets the controller of {@code site}, or of the cluster if it is null. A null {@code source} removes it.
     *
     * @param waitReasonListener receives the reason each time the catalog reports that the change is incomplete
     */
    public Cancellable setController(
            @Nullable String site,
            @Nullable String source,
            Consumer<String> waitReasonListener,
            Consumer<@Nullable Failure> callback) {
        if (ControllerSet.CLUSTER_SCOPE.equals(site)) {
            Failure failure = new Failure(ErrorCode.INVALID_ARGUMENT, "site name is empty");
            return router.getLoop().schedule(0, TimeUnit.MILLISECONDS, () -> callback.accept(failure));
        }
        CancellableSlot slot = new CancellableSlot();
        Consumer<Response> finish = response -> callback.accept(response instanceof Failure failure ? failure : null);
        slot.setStep(router.callUntilAvailable(ShardIds.CATALOG, new ClusterRequest.AllocateVersion(), response -> {
            if (response instanceof ClusterResponse.AllocatedVersion(long ticket)) {
                Request request = new ClusterRequest.PutController(
                        Objects.requireNonNullElse(site, ControllerSet.CLUSTER_SCOPE), source, ticket);
                putController(slot, request, waitReasonListener, finish);
            } else {
                finish.accept(response);
            }
        }));
        return slot;
    }

    /** Moves all replicas off the matching nodes, which may be down, and reports null once none is left. */
    public Cancellable drain(
            Target target, IntConsumer remainingReplicaListener, Consumer<@Nullable Failure> callback) {
        CancellableSlot slot = new CancellableSlot();
        fetchTopology(slot, 0, topology -> {
            List<Long> nodeIds = topology.getNodes().stream()
                    .map(Topology.NodeEntry::info)
                    .filter(target::matchesNode)
                    .map(NodeInfo::id)
                    .toList();
            if (nodeIds.isEmpty()) {
                callback.accept(
                        new Failure(ErrorCode.NO_MATCH, "no node matches the drain's target " + target.formatLabels()));
            } else {
                slot.setStep(collectReports(false, reports -> {
                    Failure refusal = checkRespondingNodes(topology, nodeIds, reports);
                    if (refusal == null) {
                        pollDrain(slot, new ClusterRequest.DrainNodes(nodeIds), remainingReplicaListener, callback);
                    } else {
                        callback.accept(refusal);
                    }
                }));
            }
        });
        return slot;
    }

    /** A drain cannot be undone, and the catalog counts the machines that are down. One of such a machine takes no capacity away. */
    private static @Nullable Failure checkRespondingNodes(
            TopologySnapshot topology, List<Long> drainedIds, StatusBuilder reports) {
        List<NodeInfo> activeNodes = listActiveNodes(topology);
        boolean needsSites = topology.getShards().stream()
                .map(Topology.ShardEntry::membership)
                .anyMatch(membership -> ShardIds.isCrossSiteShard(membership.shardId())
                        && !Collections.disjoint(NodeInfo.listIds(membership.voters()), drainedIds));
        FailureDomain domain = needsSites ? FailureDomain.SITE : reports.getFailureDomain();
        List<NodeInfo> remaining = activeNodes.stream()
                .filter(node -> !drainedIds.contains(node.id()))
                .toList();
        List<NodeInfo> responding = activeNodes.stream()
                .filter(node -> reports.hasReport(node.id()))
                .toList();
        int domainCount = domain.selectIndependent(responding.stream()
                        .filter(node -> !drainedIds.contains(node.id()))
                        .toList())
                .size();
        if (domainCount == domain.selectIndependent(responding).size()
                || Refusals.checkRemoval(remaining, domain) != null) {
            return null;
        }
        return new Failure(
                ErrorCode.NO_LIVE_NODE,
                "the drain could not finish: only " + domainCount + " of the " + Membership.REPLICA_COUNT + " "
                        + domain.name().toLowerCase(Locale.ROOT)
                        + "s that a shard needs would respond; start or add one first");
    }

    static List<NodeInfo> listActiveNodes(TopologySnapshot topology) {
        return topology.getNodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE)
                .map(Topology.NodeEntry::info)
                .toList();
    }

    /** Runs {@code onProgress} whenever replicas have copied history since the previous period, until it is cancelled. */
    public Cancellable watchHistoryCopies(long periodMs, Runnable onProgress) {
        CancellableSlot slot = new CancellableSlot();
        pollHistoryCopies(slot, periodMs, 0, onProgress);
        return slot;
    }

    private void pollHistoryCopies(CancellableSlot slot, long periodMs, long previousBytes, Runnable onProgress) {
        Consumer<List<NodeReport>> onReported = reports -> {
            long byteCount = reports.stream()
                    .flatMap(report -> report.replicas().stream())
                    .mapToLong(NodeReport.ReplicaReport::copiedHistoryBytes)
                    .sum();
            pollHistoryCopies(slot, periodMs, byteCount, onProgress);
            if (byteCount != previousBytes) {
                onProgress.run();
            }
        };
        Runnable poll = () -> fetchTopology(
                slot,
                0,
                topology -> slot.setStep(ReportCollector.collectReports(
                        router, listMembers(topology), false, refusalListener, onReported)));
        slot.setStep(router.getLoop().schedule(periodMs, TimeUnit.MILLISECONDS, poll));
    }

    /** Revives the shards without a leader that {@code mode} permits, and reports the ids of those that got one. */
    public Cancellable recover(RecoveryMode mode, Consumer<List<Integer>> callback) {
        CancellableSlot slot = new CancellableSlot();
        ShardRecovery.Listener listener = (reports, leaderlessIds, recoveredIds) -> {
            Runnable onFinished = () -> callback.accept(recoveredIds);
            // Also if no shard was recovered, so that a repetition completes an interrupted run.
            if (mode == RecoveryMode.ACCEPT_DATA_LOSS) {
                // A shard without a leader may have a mailbox that seems lost.
                slot.setStep(new ClusterReconciliation(
                                router, reports, leaderlessIds, leaderlessIds.isEmpty(), onFinished, refusalListener)
                        .start());
            } else {
                onFinished.run();
            }
        };
        slot.setStep(new ShardRecovery(this, router, mode, _ -> true, (_, _) -> true, listener).start());
        return slot;
    }

    /** Gives up {@code site}, which must be off. {@code lostNameListener} receives the names of its mailboxes before they are freed. */
    public Cancellable abandonSite(
            String site,
            Consumer<List<String>> lostNameListener,
            Consumer<List<String>> rolledBackNameListener,
            Consumer<@Nullable Failure> callback) {
        return new SiteAbandonment(this, router, site, lostNameListener, rolledBackNameListener, callback).start();
    }

    Cancellable collectReports(boolean isDetailed, Consumer<StatusBuilder> callback) {
        CancellableSlot slot = new CancellableSlot();
        fetchTopology(slot, 0, topology -> {
            slot.setStep(ReportCollector.collectReports(
                    router,
                    listMembers(topology),
                    isDetailed,
                    refusalListener,
                    reports -> callback.accept(new StatusBuilder(topology, reports))));
        });
        return slot;
    }

    private void putController(
            CancellableSlot slot, Request request, Consumer<String> waitReasonListener, Consumer<Response> callback) {
        slot.setStep(router.callShard(ShardIds.CATALOG, request, response -> {
            if (response instanceof Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
                waitReasonListener.accept(failure.message());
                slot.setStep(router.getLoop()
                        .schedule(
                                POLL_INTERVAL_MS,
                                TimeUnit.MILLISECONDS,
                                () -> putController(slot, request, waitReasonListener, callback)));
            } else {
                callback.accept(response);
            }
        }));
    }

    private void pollDrain(
            CancellableSlot slot,
            ClusterRequest.DrainNodes request,
            IntConsumer listener,
            Consumer<@Nullable Failure> callback) {
        IntConsumer onCounted = remainingCount -> {
            if (remainingCount == 0) {
                callback.accept(null);
                return;
            }
            slot.setStep(router.getLoop()
                    .schedule(
                            POLL_INTERVAL_MS,
                            TimeUnit.MILLISECONDS,
                            () -> pollDrain(slot, request, listener, callback)));
            listener.accept(remainingCount);
        };
        slot.setStep(router.callUntilAvailable(ShardIds.CATALOG, request, response -> {
            if (!(response instanceof ClusterResponse.DrainProgress(int remainingCount))) {
                callback.accept((Failure) response);
            } else if (remainingCount > 0) {
                onCounted.accept(remainingCount);
            } else {
                countVotingReplicas(slot, request.nodeIds(), onCounted);
            }
        }));
    }

    /** Asks the replicas themselves, because the catalog may not yet know that a shard has made a node a voter. */
    private void countVotingReplicas(CancellableSlot slot, List<Long> nodeIds, IntConsumer callback) {
        fetchTopology(
                slot,
                0,
                topology -> slot.setStep(ReportCollector.collectReports(
                        router,
                        listMembers(topology),
                        true,
                        refusalListener,
                        reports -> callback.accept((int) reports.stream()
                                .flatMap(report -> report.replicas().stream())
                                .filter(replica -> !Collections.disjoint(replica.voterIds(), nodeIds))
                                .map(NodeReport.ReplicaReport::shardId)
                                .distinct()
                                .count()))));
    }

    private static List<NodeInfo> listMembers(TopologySnapshot topology) {
        return topology.getNodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE || node.state() == NodeState.DRAINING)
                .map(Topology.NodeEntry::info)
                .toList();
    }

    private void fetchTopology(CancellableSlot slot, int retryCount, Consumer<TopologySnapshot> callback) {
        boolean[] isCancelled = new boolean[1];
        slot.setStep(() -> isCancelled[0] = true);
        router.getTopology().refresh(() -> {
            if (isCancelled[0]) {
                return;
            }
            TopologySnapshot snapshot = router.getTopology().getSnapshot();
            if (snapshot.getVersion() > 0) {
                callback.accept(snapshot);
            } else {
                slot.setStep(Backoff.DEFAULT.scheduleRetry(
                        router.getLoop(), retryCount, () -> fetchTopology(slot, retryCount + 1, callback)));
            }
        });
    }
}
