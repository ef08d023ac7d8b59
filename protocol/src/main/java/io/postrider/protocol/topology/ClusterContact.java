package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.ShardIds;
import java.util.List;

/**
 * What a node needs to join a cluster.
 *
 * @param founders the first replicas of the catalog and the directory; they also identify the cluster
 * @param catalog the newest known membership of the catalog
 */
public record ClusterContact(List<Topology.NodeEntry> founders, Membership catalog) {
    public static ClusterContact ofFounders(List<Topology.NodeEntry> founders) {
        return new ClusterContact(founders, createMembership(ShardIds.CATALOG, founders));
    }

    /** Returns the first membership of the catalog or of a directory shard. */
    public Membership getInitialMembership(int shardId) {
        return createMembership(shardId, founders);
    }

    private static Membership createMembership(int shardId, List<Topology.NodeEntry> founders) {
        return new Membership(
                shardId,
                Membership.INITIAL_VERSION,
                founders.stream().map(Topology.NodeEntry::info).toList(),
                List.of());
    }
}
