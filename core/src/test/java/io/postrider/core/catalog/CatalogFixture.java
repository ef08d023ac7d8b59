package io.postrider.core.catalog;

import io.postrider.core.state.LogEntry;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;

/** Applies commands to a catalog without replication. */
final class CatalogFixture {
    final CatalogState state = new CatalogState(_ -> {});
    private long nextNodeId = 1;

    NodeInfo createNode(String region, String site, String machine) {
        long nodeId = nextNodeId++;
        return new NodeInfo(nodeId, machine, (int) nodeId, 2, region, site, machine);
    }

    /** Returns one node for each of {@code machineCount} machines of a site. */
    List<NodeInfo> createSite(String region, String site, int machineCount) {
        List<NodeInfo> nodes = new ArrayList<>();
        for (int index = 0; index < machineCount; index++) {
            nodes.add(createNode(region, site, "machine-" + nextNodeId));
        }
        return nodes;
    }

    void initializeCatalog(List<NodeInfo> founders, FailureDomain domain) {
        List<Topology.NodeEntry> entries = founders.stream()
                .map(node -> new Topology.NodeEntry(node, Topology.NodeState.ACTIVE, describeProcess(node)))
                .toList();
        CatalogUpdater.applyCommand(state, 1, new CatalogCommand.Initialize(entries, domain, 0));
    }

    /** Applies the first command of a leader, without which the catalog keeps the placement of format 3. */
    void startLeader() {
        CatalogUpdater.applyCommand(
                state, 1, new CatalogCommand.RaiseVersion(0, 0, 0, Limits.DEFAULT, LogEntry.FORMAT_VERSION));
    }

    void joinNodes(List<NodeInfo> nodes) {
        applyRequests(nodes.stream().map(this::createJoin).toArray(ClusterRequest.CatalogRequest[]::new));
    }

    ClusterRequest.Join createJoin(NodeInfo node) {
        NodeRecord known = state.findNode(node.id());
        return new ClusterRequest.Join(node, describeProcess(node), known == null ? 0 : known.entryVersion());
    }

    void applyRequests(ClusterRequest.CatalogRequest... requests) {
        CatalogUpdater.applyCommand(state, 1, new CatalogCommand.ApplyRequests(List.of(requests)));
        if (!state.hasLegacyPlacement()) {
            CatalogUpdater.applyCommand(state, 1, new CatalogCommand.PlaceShards());
        }
    }

    /** Reports that every shard has reached its desired membership. */
    void settleShards() {
        applyRequests(state.listShards().stream()
                .map(shard -> new ClusterRequest.ReportMembership(
                        new Membership(shard.shardId(), shard.members().version() + 1, listDesired(shard), List.of())))
                .toArray(ClusterRequest.CatalogRequest[]::new));
    }

    List<NodeInfo> listDesired(ShardRecord shard) {
        return state.resolveNodes(shard.goal().desiredIds());
    }

    List<Integer> listOwnedShardIds(NodeInfo node) {
        return state.listDataShards().stream()
                .filter(shard -> shard.goal().ownerId() == node.id())
                .map(ShardRecord::shardId)
                .toList();
    }

    List<NodeInfo> listReplicaNodes(NodeInfo owner) {
        return listDesired(state.findShard(listOwnedShardIds(owner).getFirst()));
    }

    private static ProcessInfo describeProcess(NodeInfo node) {
        return new ProcessInfo(1, "/data/" + node.id(), "");
    }
}
