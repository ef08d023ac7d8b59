package io.postrider.protocol.cluster;

import io.postrider.protocol.model.ShardReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's own view of its replicas.
 *
 * @param shards the data shards that the node leads
 */
public record NodeReport(long nodeId, ProcessInfo process, List<ReplicaReport> replicas, List<ShardReport> shards) {
    /**
     * One replica.
     *
     * @param silentIds on the leader, the members that have stopped responding
     * @param awaitedIds on the leader, the nodes that are due to join, leave or lead the shard if they are up
     * @param waitReason why the replica is recovering or has no leader
     */
    public record ReplicaReport(
            int shardId,
            boolean isLeader,
            boolean isRecovering,
            long term,
            long lastLogTerm,
            long lastLogIndex,
            List<Long> voterIds,
            List<Long> silentIds,
            List<Long> awaitedIds,
            @Nullable String waitReason) {}
}
