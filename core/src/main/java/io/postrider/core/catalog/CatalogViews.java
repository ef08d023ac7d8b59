package io.postrider.core.catalog;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.Topology;
import java.util.List;

/** Builds what nodes and clients receive from the catalog. */
final class CatalogViews {
    private CatalogViews() {}

    static Topology listChanges(CatalogState state, long afterVersion, Limits fileLimits) {
        LimitsRevision revision = state.findLimits();
        Limits limits = revision == null ? fileLimits : revision.limits();
        if (afterVersion >= state.getTopologyVersion()) {
            return new Topology(state.getTopologyVersion(), limits, List.of(), List.of());
        }
        return new Topology(
                state.getTopologyVersion(),
                limits,
                state.listNodes().stream()
                        .filter(node -> node.entryVersion() > afterVersion)
                        .map(NodeRecord::entry)
                        .toList(),
                state.listShards().stream()
                        .filter(shard -> shard.isInTopology() && shard.entryVersion() > afterVersion)
                        .map(shard -> new Topology.ShardEntry(
                                buildMembership(state, shard), shard.goal().ownerId()))
                        .toList());
    }

    static Assignment buildAssignment(CatalogState state, long nodeId) {
        NodeRecord node = state.getNode(nodeId);
        return new Assignment(
                node.assignmentVersion(),
                node.entry(),
                node.entryVersion(),
                state.listAssignedShards(nodeId).stream()
                        .map(shard -> buildPlan(state, shard))
                        .toList(),
                state.listSystemShards().stream()
                        .map(shard -> buildMembership(state, shard))
                        .toList(),
                state.isMirror(nodeId) ? state.getTopologyVersion() : 0,
                state.getControllerVersion(),
                state.findLimits(),
                state.listAbandonedNodeIds());
    }

    static ShardPlan buildPlan(CatalogState state, ShardRecord shard) {
        return new ShardPlan(
                shard.planVersion(),
                buildMembership(state, shard),
                shard.members().isEstablished(),
                shard.goal().ownerId(),
                state.resolveNodes(shard.goal().desiredIds()),
                state.resolveNodes(shard.goal().spareIds()),
                shard.members().listIds().stream()
                        .filter(nodeId -> !state.getNode(nodeId).isActive())
                        .toList());
    }

    static Membership buildMembership(CatalogState state, ShardRecord shard) {
        ShardRecord.Members members = shard.members();
        return new Membership(
                shard.shardId(),
                members.version(),
                state.resolveNodes(members.voterIds()),
                state.resolveNodes(members.learnerIds()));
    }
}
