package io.postrider.routing.admin;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.access.Router;
import io.postrider.routing.admin.StatusBuilder.LocatedReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code recover}. It escalates in stages, and each stage touches only the shards that have had no leader
 * with a majority throughout the first: wait for elections, trust the disks, and then, if the operator allows it, continue from one replica.
 */
final class ShardRecovery {
    private static final int POLL_INTERVAL_MS = 250;
    private static final int STAGE_TIMEOUT_MS = 6000;
    private static final int CALL_TIMEOUT_MS = 3000;

    private final ClusterAdmin admin;
    private final Router router;
    private final boolean acceptsDataLoss;
    private final IntPredicate isAwaited;
    private final BiPredicate<Integer, RecoveryMode> isPermitted;
    private final Listener listener;
    private final ArrayDeque<RecoveryMode> remainingStages = new ArrayDeque<>();
    private final CancellableSlot slot = new CancellableSlot();
    private final List<Cancellable> replicaCalls = new ArrayList<>();
    private final Set<Integer> leaderlessIds = new TreeSet<>();
    private final Set<Integer> attemptedIds = new TreeSet<>();
    private @Nullable NodeInfo relay;
    private int topologyEntryCount;
    private long startedAtNs;
    private long stageStartedAtNs;

    interface Listener {
        void onFinished(StatusBuilder reports, Set<Integer> leaderlessIds, List<Integer> recoveredIds);
    }

    /** {@code isAwaited} selects the shards to examine, and {@code isPermitted} the stages that may touch each. */
    ShardRecovery(
            ClusterAdmin admin,
            Router router,
            RecoveryMode mode,
            IntPredicate isAwaited,
            BiPredicate<Integer, RecoveryMode> isPermitted,
            Listener listener) {
        this.admin = admin;
        this.router = router;
        this.isAwaited = isAwaited;
        this.isPermitted = isPermitted;
        this.listener = listener;
        acceptsDataLoss = mode == RecoveryMode.ACCEPT_DATA_LOSS;
    }

    Cancellable start() {
        slot.setStep(admin.collectReports(true, this::onReports));
        return () -> {
            slot.cancel();
            replicaCalls.forEach(Cancellable::cancel);
        };
    }

    private void onReports(StatusBuilder reports) {
        long nowNs = router.getLoop().getNanoTime();

        int entryCount = router.getTopology().getSnapshot().getNodeCount()
                + reports.listShardIds().size();
        if (entryCount > topologyEntryCount) {
            // The earlier topology may have lacked the nodes with the longest logs.
            topologyEntryCount = entryCount;
            startedAtNs = nowNs;
            stageStartedAtNs = nowNs;
            remainingStages.clear();
            remainingStages.add(RecoveryMode.TRUST_DISKS);
            if (acceptsDataLoss) {
                remainingStages.add(RecoveryMode.ACCEPT_DATA_LOSS);
            }
        }
        // A leader that has just lost its quorum may step down only after the last poll of the first stage.
        if (nowNs - startedAtNs < TimeUnit.MILLISECONDS.toNanos(STAGE_TIMEOUT_MS)
                && leaderlessIds.addAll(reports.listShardIds().stream()
                        .filter(shardId -> isAwaited.test(shardId) && !hasLeaderWithMajority(reports, shardId))
                        .toList())) {
            stageStartedAtNs = nowNs;
        }
        boolean isStageOver = nowNs - stageStartedAtNs > TimeUnit.MILLISECONDS.toNanos(STAGE_TIMEOUT_MS);
        // A leader without a quorum steps down well within a stage.
        leaderlessIds.removeIf(
                shardId -> isStageOver ? reports.findLeader(shardId) != null : hasLeaderWithMajority(reports, shardId));
        if (!acceptsDataLoss) {
            // No replica of an attempted shard knew a leader, so a quorum has elected this one since.
            leaderlessIds.removeIf(shardId -> attemptedIds.contains(shardId)
                    && reports.listReplicas(shardId).stream()
                            .anyMatch(replica -> replica.report().waitReason() == null));
        }
        if (leaderlessIds.isEmpty() || (isStageOver && remainingStages.isEmpty())) {
            replicaCalls.forEach(Cancellable::cancel);
            attemptedIds.removeAll(leaderlessIds);
            listener.onFinished(reports, leaderlessIds, List.copyOf(attemptedIds));
            return;
        }
        if (isStageOver) {
            stageStartedAtNs = nowNs;
            relay = reports.findFirstResponder();
            RecoveryMode mode = remainingStages.remove();
            leaderlessIds.stream()
                    .filter(shardId -> isPermitted.test(shardId, mode))
                    .forEach(shardId -> recoverShard(reports.listReplicas(shardId), mode));
        }
        slot.setStep(router.getLoop()
                .schedule(
                        POLL_INTERVAL_MS,
                        TimeUnit.MILLISECONDS,
                        () -> slot.setStep(admin.collectReports(true, this::onReports))));
    }

    private static boolean hasLeaderWithMajority(StatusBuilder reports, int shardId) {
        LocatedReplica leader = reports.findLeader(shardId);
        if (leader == null) {
            return false;
        }
        List<Long> voterIds = leader.report().voterIds();
        long activeVoterCount = reports.listReplicas(shardId).stream()
                .filter(replica -> voterIds.contains(replica.nodeId())
                        && replica.report().term() == leader.report().term()
                        && replica.report().waitReason() == null)
                .count();
        return activeVoterCount > voterIds.size() / 2;
    }

    private void recoverShard(List<LocatedReplica> replicas, RecoveryMode mode) {
        // A replica without a wait reason follows a leader that only this client cannot reach.
        if (replicas.stream().anyMatch(replica -> replica.report().waitReason() == null)) {
            return;
        }
        Comparator<LocatedReplica> logOrder = Comparator.comparingLong(
                        (LocatedReplica replica) -> replica.report().lastLogTerm())
                .thenComparingLong(replica -> replica.report().lastLogIndex())
                .thenComparingLong(LocatedReplica::nodeId);
        List<LocatedReplica> candidates =
                mode == RecoveryMode.TRUST_DISKS ? replicas : StateMajority.selectReplicas(replicas);
        candidates.stream()
                .sorted(logOrder.reversed())
                .limit(mode == RecoveryMode.TRUST_DISKS ? replicas.size() : 1)
                .forEach(replica -> {
                    NodeInfo node = Objects.requireNonNull(
                                    router.getTopology().getSnapshot().getNode(replica.nodeId()))
                            .info();
                    attemptedIds.add(replica.report().shardId());
                    requestRecovery(node, replica.report(), mode);
                    if (mode == RecoveryMode.TRUST_DISKS) {
                        trustUnreportedVoters(node, replicas);
                    }
                });
    }

    /** Without a catalog the topology may lack a voter or its current address, which the replica on {@code node} knows. */
    private void trustUnreportedVoters(NodeInfo node, List<LocatedReplica> replicas) {
        int shardId = replicas.getFirst().report().shardId();
        replicaCalls.add(router.callNodeOrRelay(
                node, shardId, () -> relay, new ClusterRequest.Ping(), CALL_TIMEOUT_MS, response -> {
                    if (response instanceof Response.NotLeader notLeader && notLeader.membership() != null) {
                        // A learner of the committed membership votes once its promotion is appended.
                        notLeader.membership().listMembers().stream()
                                .filter(voter -> replicas.stream().noneMatch(replica -> replica.nodeId() == voter.id()))
                                .forEach(voter -> trustVoter(voter, shardId));
                    }
                }));
    }

    private void trustVoter(NodeInfo voter, int shardId) {
        ClusterRequest request = new ClusterRequest.GetNodeReport(true);
        replicaCalls.add(router.callNodeOrRelay(
                voter, ShardIds.CATALOG, () -> relay, request, CALL_TIMEOUT_MS, response -> {
                    if (response instanceof ClusterResponse.NodeReports result) {
                        result.reports().stream()
                                .flatMap(report -> report.replicas().stream())
                                .filter(replica -> replica.shardId() == shardId)
                                .forEach(replica -> requestRecovery(voter, replica, RecoveryMode.TRUST_DISKS));
                    }
                }));
    }

    private void requestRecovery(NodeInfo node, NodeReport.ReplicaReport replica, RecoveryMode mode) {
        replicaCalls.add(router.callNodeOrRelay(
                node,
                replica.shardId(),
                () -> relay,
                new ClusterRequest.RecoverReplica(mode, replica.lastLogTerm()),
                CALL_TIMEOUT_MS,
                _ -> {}));
    }
}
