package io.postrider.server.node.config;

import io.postrider.core.context.ShardSettings;
import io.postrider.replication.api.ReplicationSettings;

/**
 * Tuning values of a node.
 *
 * @param repairDelayMs the silence after which a leader replaces a replica
 * @param warmUpMs how long the preferred node follows a busy shard before it leads it again
 */
public record NodeSettings(
        ShardSettings shard,
        ReplicationSettings replication,
        int repairDelayMs,
        int warmUpMs,
        LeaderSettings leader,
        HistorySettings history) {
    public static final NodeSettings DEFAULT =
            new NodeSettings(ShardSettings.DEFAULT, ReplicationSettings.DEFAULT, 5000, 500);

    public NodeSettings(ShardSettings shard, ReplicationSettings replication, int repairDelayMs, int warmUpMs) {
        this(shard, replication, repairDelayMs, warmUpMs, LeaderSettings.DEFAULT, HistorySettings.DEFAULT);
    }

    public NodeSettings withHistory(HistorySettings newHistory) {
        return new NodeSettings(shard, replication, repairDelayMs, warmUpMs, leader, newHistory);
    }

    /** Unapplied entries may take four times the cache, and must fit in the heap that a shortage leaves free. */
    public NodeSettings fitToHeap(long heapBytesPerLoop) {
        return new NodeSettings(
                shard, replication.limitCache(heapBytesPerLoop / 32), repairDelayMs, warmUpMs, leader, history);
    }
}
