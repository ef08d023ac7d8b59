package io.postrider.protocol.cluster;

import io.postrider.protocol.model.ShardReport;
import java.util.List;

/**
 * The state of a cluster, merged from the reports of its reachable nodes.
 *
 * @param reasons why the cluster is unhealthy; each kind of reason is summarized after its first ten instances
 * @param settled whether every node that is up leads all of its own shards, and no replica is being relocated
 * @param degradedShards the shards that lack a leader or a replica
 * @param reports one for each data shard that has a leader, with its moves, suspended groups and dead letters
 */
public record ClusterStatus(
        List<String> reasons,
        boolean settled,
        List<NodeStatus> nodes,
        List<DegradedShard> degradedShards,
        List<ShardReport> reports) {
    public boolean isHealthy() {
        return reasons.isEmpty();
    }

    /** A shard that is under-replicated if it has a leader, and otherwise waiting. */
    public record DegradedShard(int shardId, boolean hasLeader, int liveReplicaCount, String reason) {}
}
