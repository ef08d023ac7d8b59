package io.postrider.core.catalog;

import io.postrider.core.catalog.ShardRecord.Goal;
import io.postrider.core.catalog.ShardRecord.Members;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Gives every active node one data shard per event loop, and every shard its desired replicas.
 *
 * <p>An established shard is never deleted, because stale routes and unfinished moves may name it. When its owner is
 * drained or replaced, it is an orphan: it runs on the nearest nodes until a new node of the same site adopts it.
 */
final class ShardAllocator {
    private static final int SPARE_COUNT = 3;

    private final CatalogState state;

    ShardAllocator(CatalogState state) {
        this.state = state;
    }

    void placeShards() {
        PlacementRing ring = createRing(state.getFailureDomain());
        Map<Long, BitSet> usedLoopsByNode = new HashMap<>();
        Map<String, List<ShardRecord>> orphansBySite = new HashMap<>();
        List<ShardRecord> crossSiteShards = new ArrayList<>();
        for (ShardRecord shard : state.listDataShards()) {
            if (ShardIds.isCrossSiteShard(shard.shardId())) {
                crossSiteShards.add(shard);
                continue;
            }
            NodeRecord owner = state.getNode(shard.goal().ownerId());
            NodeInfo info = owner.getInfo();
            if (owner.isActive()) {
                usedLoopsByNode.computeIfAbsent(info.id(), _ -> new BitSet()).set(info.getLoopIndex(shard.shardId()));
            } else if (shard.isInTopology()) {
                orphansBySite
                        .computeIfAbsent(info.site(), _ -> new ArrayList<>())
                        .add(shard);
            } else {
                abandonShard(shard);
                continue;
            }
            state.putShard(shard.shardId(), shard.members(), computeGoal(ring, owner, shard.shardId()));
        }
        List<NodeRecord> activeNodes =
                state.listNodes().stream().filter(NodeRecord::isActive).toList();
        for (NodeRecord node : activeNodes) {
            BitSet usedLoops = usedLoopsByNode.computeIfAbsent(node.getInfo().id(), _ -> new BitSet());
            if (usedLoops.cardinality() < node.getInfo().loopCount()) {
                adoptOrphans(
                        ring,
                        node,
                        usedLoops,
                        orphansBySite.getOrDefault(node.getInfo().site(), new ArrayList<>()));
                createShards(computeGoal(ring, node, 0), node.getInfo(), usedLoops);
            }
        }
        placeSystemShards(ring);
        if (!crossSiteShards.isEmpty()) {
            placeCrossSiteShards(crossSiteShards, activeNodes);
        }
    }

    /** Does nothing if the node has such a shard, or fewer than three sites are active. */
    void addCrossSiteShard(long ownerId) {
        NodeRecord owner = state.findNode(ownerId);
        if (owner == null || !owner.isActive() || ownsCrossSiteShard(owner)) {
            return;
        }
        Goal goal = computeGoal(createRing(FailureDomain.SITE), owner, 0);
        if (goal.desiredIds().size() == Membership.REPLICA_COUNT) {
            state.putShard(
                    state.allocateShardId() | ShardIds.CROSS_SITE_FLAG, Members.createInitial(goal.desiredIds()), goal);
        }
    }

    private boolean ownsCrossSiteShard(NodeRecord node) {
        return state.listAssignedShards(node.getInfo().id()).stream()
                .anyMatch(shard -> ShardIds.isCrossSiteShard(shard.shardId())
                        && shard.goal().ownerId() == node.getInfo().id());
    }

    /** An orphan goes to a primary node of its site that has no such shard, if possible on the same machine. */
    private void placeCrossSiteShards(List<ShardRecord> shards, List<NodeRecord> activeNodes) {
        PlacementRing ring = createRing(FailureDomain.SITE);
        for (ShardRecord shard : shards) {
            NodeRecord owner = state.getNode(shard.goal().ownerId());
            NodeInfo previous = owner.getInfo();
            if (!owner.isActive() && !shard.isInTopology()) {
                abandonShard(shard);
                continue;
            }
            if (!owner.isActive()) {
                owner = activeNodes.stream()
                        .filter(node -> node.getInfo().site().equals(previous.site())
                                && !node.getInfo().isSecondary()
                                && !ownsCrossSiteShard(node))
                        .min(Comparator.comparing(
                                node -> !node.getInfo().machine().equals(previous.machine())))
                        .orElse(owner);
            }
            state.putShard(shard.shardId(), shard.members(), computeGoal(ring, owner, shard.shardId()));
        }
    }

    private PlacementRing createRing(FailureDomain failureDomain) {
        return new PlacementRing(
                state.listNodes().stream().map(NodeRecord::entry).toList(), failureDomain, state.hasLegacyPlacement());
    }

    /** Returns whether the shard was replaced by a new one. */
    boolean recreateShard(int shardId, List<Long> followerIds) {
        ShardRecord shard = state.findShard(shardId);
        if (shard == null
                || shard.isInTopology()
                || followerIds.stream().map(state::findNode).anyMatch(node -> node == null || !node.isActive())) {
            return false;
        }
        NodeInfo owner = state.getNode(shard.goal().ownerId()).getInfo();
        List<Long> voterIds = new ArrayList<>(followerIds);
        voterIds.addFirst(owner.id());
        int flag = shardId & ShardIds.CROSS_SITE_FLAG;
        int newShardId = state.allocateShardId() | flag;
        while (owner.getLoopIndex(newShardId) != owner.getLoopIndex(shardId)) {
            newShardId = state.allocateShardId() | flag;
        }
        state.putShard(newShardId, Members.createInitial(voterIds), shard.goal());
        abandonShard(shard);
        return true;
    }

    /** Continues a shard whose members are all abandoned like a forced recovery from an empty replica. */
    void replaceLostShard(ClusterRequest.Replacement replacement, long wallClockMs) {
        ShardRecord shard = state.findShard(replacement.shardId());
        NodeRecord host = state.findNode(replacement.nodeId());
        if (shard != null
                && host != null
                && host.isActive()
                && ShardIds.isDataShard(shard.shardId())
                && shard.isInTopology()
                && (shard.isBeingReplaced()
                        ? !shard.members().voterIds().contains(replacement.nodeId())
                        : state.listAbandonedNodeIds()
                                .containsAll(shard.members().listIds()))) {
            long version = Membership.computeRecoveryVersion(shard.members().version(), wallClockMs);
            state.putShard(
                    shard.shardId(),
                    new Members(version, List.of(replacement.nodeId()), List.of(), false),
                    shard.goal());
        }
    }

    void retireIfDrained(long nodeId) {
        Topology.NodeEntry entry = state.getNode(nodeId).entry();
        if (entry.state() == Topology.NodeState.DRAINING && state.countReplicas(nodeId) == 0) {
            state.putNode(entry.withState(Topology.NodeState.RETIRED));
        }
    }

    private void abandonShard(ShardRecord shard) {
        state.abandonShard(shard.shardId());
        shard.members().listIds().forEach(this::retireIfDrained);
    }

    private void adoptOrphans(PlacementRing ring, NodeRecord node, BitSet usedLoops, List<ShardRecord> orphans) {
        NodeInfo info = node.getInfo();
        orphans.sort(Comparator.comparing(shard ->
                !state.getNode(shard.goal().ownerId()).getInfo().machine().equals(info.machine())));
        for (Iterator<ShardRecord> iterator = orphans.iterator(); iterator.hasNext(); ) {
            ShardRecord shard = iterator.next();
            boolean isSecondary =
                    state.getNode(shard.goal().ownerId()).getInfo().isSecondary();
            if (!usedLoops.get(info.getLoopIndex(shard.shardId()))
                    && (state.getFormatVersion() < 5 || isSecondary == info.isSecondary())) {
                usedLoops.set(info.getLoopIndex(shard.shardId()));
                state.putShard(shard.shardId(), shard.members(), computeGoal(ring, node, shard.shardId()));
                iterator.remove();
            }
        }
    }

    private void createShards(Goal goal, NodeInfo owner, BitSet usedLoops) {
        while (goal.desiredIds().size() == Membership.REPLICA_COUNT && usedLoops.cardinality() < owner.loopCount()) {
            int shardId = state.allocateShardId();
            if (!usedLoops.get(owner.getLoopIndex(shardId))) {
                usedLoops.set(owner.getLoopIndex(shardId));
                state.putShard(shardId, Members.createInitial(goal.desiredIds()), goal);
            }
        }
    }

    private Goal computeGoal(PlacementRing ring, NodeRecord owner, int shardId) {
        NodeInfo info = owner.getInfo();
        List<Long> nodeIds = NodeInfo.listIds(ring.selectNearest(
                info, owner.isActive() ? List.of(info) : List.of(), Membership.REPLICA_COUNT + SPARE_COUNT));
        int voterCount = Math.min(Membership.REPLICA_COUNT, nodeIds.size());
        List<Long> desiredIds = new ArrayList<>(nodeIds.subList(0, voterCount));
        if (!owner.isActive()) {
            // Spreads the leadership of one node's orphans over its neighbors in the nearest site.
            List<NodeInfo> voters = state.resolveNodes(desiredIds);
            long candidateCount = voters.stream()
                    .takeWhile(voter -> state.getFormatVersion() < 5
                            || voter.site().equals(voters.getFirst().site()))
                    .count();
            Collections.rotate(desiredIds.subList(0, (int) candidateCount), shardId);
        }
        return new Goal(info.id(), desiredIds, List.copyOf(nodeIds.subList(voterCount, nodeIds.size())));
    }

    private void placeSystemShards(PlacementRing ring) {
        List<ShardRecord> shards = state.listSystemShards();
        List<List<NodeInfo>> replicaSets = new ArrayList<>();
        for (ShardRecord shard : shards) {
            List<NodeInfo> replicas =
                    new ArrayList<>(state.resolveNodes(shard.goal().desiredIds()));
            replicas.removeIf(node -> !node.isIn(ring.getHosts()));
            replicaSets.add(replicas);
        }
        new SystemPlacement(ring.getHosts(), state.getFailureDomain(), state.hasLegacyPlacement())
                .spreadReplicas(replicaSets);
        for (ShardRecord shard : shards) {
            List<NodeInfo> desired = replicaSets.get(shard.shardId());
            List<NodeInfo> nearest = ring.selectNearest(desired.getFirst(), desired, desired.size() + SPARE_COUNT);
            List<Long> spareIds = NodeInfo.listIds(nearest.subList(desired.size(), nearest.size()));
            state.putShard(
                    shard.shardId(),
                    shard.members(),
                    new Goal(desired.getFirst().id(), NodeInfo.listIds(desired), spareIds));
        }
    }
}
