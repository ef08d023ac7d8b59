package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology.NodeEntry;
import io.postrider.protocol.topology.Topology.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies one command to the catalog. */
final class CatalogUpdater {
    private final CatalogState state;
    private final ShardAllocator allocator;
    private final Map<String, List<Long>> nodeIdsByHost = new HashMap<>();
    private boolean needsPlacement;

    private CatalogUpdater(CatalogState state) {
        this.state = state;
        allocator = new ShardAllocator(state);
    }

    static void applyCommand(CatalogState state, long term, CatalogCommand command) {
        state.beginCommand(term);
        CatalogUpdater updater = new CatalogUpdater(state);
        switch (command) {
            case CatalogCommand.Initialize initialization -> updater.initializeCatalog(initialization);
            case CatalogCommand.ApplyRequests batch -> batch.requests().forEach(updater::applyRequest);
            case CatalogCommand.CompareState _ -> {}
            case CatalogCommand.PlaceShards _ -> updater.needsPlacement = true;
            case CatalogCommand.RaiseVersion raise -> {
                state.raiseVersion(raise);
                updater.needsPlacement =
                        raise.initialLimits() != null && !state.listNodes().isEmpty();
            }
            case CatalogCommand.ConfirmDeliveries confirmation ->
                confirmation
                        .deliveries()
                        .forEach(delivery -> state.confirmDelivery(delivery.nodeId(), delivery.assignmentVersion()));
        }
        if (updater.needsPlacement) {
            updater.allocator.placeShards();
        }
        state.finishCommand();
    }

    /** Returns null if the active nodes other than {@code nodeIds} can hold three replicas of a shard. */
    static @Nullable Failure checkDrain(CatalogState state, List<Long> nodeIds) {
        // A drain would never end without a third site for these shards.
        boolean needsSites = nodeIds.stream()
                .flatMap(nodeId -> state.listAssignedShards(nodeId).stream())
                .anyMatch(shard -> ShardIds.isCrossSiteShard(shard.shardId()));
        return checkRemoval(state, nodeIds, needsSites ? FailureDomain.SITE : state.getFailureDomain());
    }

    /** Returns null if three sites have active nodes. */
    static @Nullable Failure checkSiteCount(CatalogState state) {
        int siteCount = FailureDomain.SITE
                .selectIndependent(listActiveNodes(state, List.of()))
                .size();
        return siteCount == Membership.REPLICA_COUNT
                ? null
                : new Failure(
                        ErrorCode.NO_LIVE_NODE,
                        "the failureDomain 'site' needs " + Membership.REPLICA_COUNT + " sites, and the cluster has "
                                + siteCount);
    }

    static @Nullable Failure checkRemoval(CatalogState state, List<Long> nodeIds, FailureDomain failureDomain) {
        for (long nodeId : nodeIds) {
            if (state.findNode(nodeId) == null) {
                return new Failure(ErrorCode.INVALID_ARGUMENT, "the catalog has no node with id " + nodeId);
            }
        }
        return Refusals.checkRemoval(listActiveNodes(state, nodeIds), failureDomain);
    }

    private static List<NodeInfo> listActiveNodes(CatalogState state, List<Long> excludedIds) {
        Set<Long> excluded = new HashSet<>(excludedIds);
        return state.listNodes().stream()
                .filter(node ->
                        node.isActive() && !excluded.contains(node.getInfo().id()))
                .map(NodeRecord::getInfo)
                .toList();
    }

    private void initializeCatalog(CatalogCommand.Initialize initialization) {
        if (!state.listNodes().isEmpty()) {
            return;
        }
        state.setFailureDomain(initialization.failureDomain());
        initialization.founders().forEach(state::putNode);
        List<Long> founderIds = initialization.founders().stream()
                .map(founder -> founder.info().id())
                .toList();
        List<Long> desiredIds = new ArrayList<>(founderIds);
        Collections.swap(desiredIds, 0, Math.max(0, desiredIds.indexOf(initialization.leaderId())));
        for (int shardId = 0; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
            state.putShard(
                    shardId,
                    ShardRecord.Members.createInitial(founderIds),
                    new ShardRecord.Goal(desiredIds.getFirst(), desiredIds, List.of()));
        }
        needsPlacement = true;
    }

    private void applyRequest(ClusterRequest.CatalogRequest request) {
        switch (request) {
            case ClusterRequest.Join join -> joinNode(join);
            case ClusterRequest.ReportMembership report -> updateMembership(report.membership());
            case ClusterRequest.RecreateShard recreation ->
                needsPlacement |= allocator.recreateShard(recreation.shardId(), recreation.followerIds());
            case ClusterRequest.RestoreShard restore -> restoreShard(restore);
            case ClusterRequest.RecordReconciliation reconciliation -> recordReconciliation(reconciliation);
            case ClusterRequest.AddTokens add -> add.tokens().forEach(state.getTokens()::addToken);
            case ClusterRequest.RevokeTokens revoke -> state.revokeTokens(revoke.tokenIds());
            case ClusterRequest.RestoreRevocations restore -> state.revokeTokens(restore.tokenIds());
            case ClusterRequest.PutController put ->
                state.putController(put.site(), put.source(), put.baseVersion(), put.ticket());
            case ClusterRequest.DrainNodes drain -> drainNodes(drain.nodeIds());
            case ClusterRequest.AbandonNodes abandonment -> abandonNodes(abandonment);
            case ClusterRequest.AddCrossSiteShard addition -> allocator.addCrossSiteShard(addition.ownerId());
            case ClusterRequest.PutRebalancing put ->
                state.putRebalancing(put.policy(), put.baseVersion(), put.ticket());
            case ClusterRequest.PutLimits put -> state.putLimits(put.limits(), put.baseVersion());
            case ClusterRequest.GetPlan _,
                    ClusterRequest.GetLimits _,
                    ClusterRequest.AllocateVersion _,
                    ClusterRequest.GetRebalancing _,
                    ClusterRequest.ListTokens _,
                    ClusterRequest.ReadTopology _,
                    ClusterRequest.GetControllers _ -> {}
        }
    }

    private void joinNode(ClusterRequest.Join join) {
        NodeRecord previous = state.findNode(join.node().id());
        if (previous != null && previous.entryVersion() != join.entryVersion()) {
            return;
        }
        NodeState nodeState = previous == null || previous.entry().state() == NodeState.REPLACED
                ? NodeState.ACTIVE
                : previous.entry().state();
        NodeEntry entry = new NodeEntry(join.node(), nodeState, join.process());
        if (previous != null && previous.entry().equals(entry)) {
            return;
        }
        if (previous == null
                || previous.entry().state() != nodeState
                || !previous.getInfo().equals(join.node())) {
            replacePredecessors(entry, previous == null);
            needsPlacement |= previous != null || state.hasLegacyPlacement();
        }
        state.putNode(entry);
    }

    /** A wrong guess costs only time, because a replaced node that still runs joins again. */
    private void replacePredecessors(NodeEntry entry, boolean isNew) {
        if (nodeIdsByHost.isEmpty()) {
            state.listNodes()
                    .forEach(node ->
                            getNodeIdsAtHost(node.getInfo()).add(node.getInfo().id()));
        }
        NodeInfo info = entry.info();
        List<Long> nodeIds = getNodeIdsAtHost(info);
        for (long nodeId : nodeIds) {
            NodeRecord other = state.getNode(nodeId);
            boolean hasSameDirectory = other.getInfo().machine().equals(info.machine())
                    && other.entry()
                            .process()
                            .dataDirectory()
                            .equals(entry.process().dataDirectory());
            if (nodeId != info.id()
                    && other.isActive()
                    && (other.getInfo().port() == info.port() || (isNew && hasSameDirectory))) {
                setNodeState(nodeId, NodeState.REPLACED);
            }
        }
        nodeIds.add(info.id());
    }

    private List<Long> getNodeIdsAtHost(NodeInfo node) {
        return nodeIdsByHost.computeIfAbsent(node.host(), _ -> new ArrayList<>());
    }

    private void updateMembership(Membership membership) {
        ShardRecord shard = state.findShard(membership.shardId());
        ShardRecord.Members members = new ShardRecord.Members(
                membership.version(),
                NodeInfo.listIds(membership.voters()),
                NodeInfo.listIds(membership.learners()),
                true);
        if (shard == null
                || shard.members().version() > members.version()
                || members.listIds().stream().anyMatch(nodeId -> state.findNode(nodeId) == null)) {
            return;
        }
        state.putShard(shard.shardId(), members, shard.goal());
        shard.members().listIds().forEach(allocator::retireIfDrained);
    }

    /** A node that is added here joins by itself once it gets an assignment without its process. */
    private void restoreShard(ClusterRequest.RestoreShard request) {
        Membership membership = request.membership();
        int shardId = membership.shardId();
        if (!state.hasAcceptedDataLoss()
                || state.findShard(shardId) != null
                || state.isAbandoned(shardId)
                || membership.voters().isEmpty()
                || !ShardIds.isDataShard(shardId)) {
            return;
        }
        for (NodeInfo node : membership.listMembers()) {
            if (state.findNode(node.id()) == null) {
                state.putNode(new NodeEntry(node, NodeState.ACTIVE, new ProcessInfo(0, "", "")));
            }
        }
        List<Long> voterIds = NodeInfo.listIds(membership.voters());
        long ownerId = state.findNode(request.ownerId()) == null ? voterIds.getFirst() : request.ownerId();
        state.putShard(
                shardId,
                ShardRecord.Members.createInitial(voterIds),
                new ShardRecord.Goal(ownerId, voterIds, List.of()));
        state.getReconciliations().addRestoredShard(shardId);
        updateMembership(membership);
        needsPlacement = true;
    }

    private void recordReconciliation(ClusterRequest.RecordReconciliation reconciliation) {
        for (int shardId : reconciliation.shardIds()) {
            boolean isListed = state.findShard(shardId) != null;
            if (!reconciliation.leaderlessIds().contains(shardId)) {
                state.getReconciliations().recordReconciliation(shardId, isListed);
            } else if (isListed) {
                state.getReconciliations().pendingShardIds.add(shardId);
            }
        }
    }

    private void drainNodes(List<Long> nodeIds) {
        if (checkDrain(state, nodeIds) != null) {
            return;
        }
        for (long nodeId : nodeIds) {
            NodeRecord node = state.getNode(nodeId);
            if (state.getFormatVersion() >= 5 ? !node.isDrainStarted() : node.isActive()) {
                setNodeState(nodeId, NodeState.DRAINING);
                allocator.retireIfDrained(nodeId);
                needsPlacement = true;
            }
        }
    }

    private void abandonNodes(ClusterRequest.AbandonNodes request) {
        if (checkRemoval(state, request.nodeIds(), state.getFailureDomain()) == null) {
            request.nodeIds().forEach(state::abandonNode);
            request.replacements()
                    .forEach(replacement -> allocator.replaceLostShard(replacement, request.wallClockMs()));
            needsPlacement = true;
        }
    }

    private void setNodeState(long nodeId, NodeState nodeState) {
        state.putNode(state.getNode(nodeId).entry().withState(nodeState));
    }
}
