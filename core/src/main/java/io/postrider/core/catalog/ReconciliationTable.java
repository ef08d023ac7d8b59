package io.postrider.core.catalog;

import java.util.Set;
import java.util.TreeSet;

/** Tracks the shards that missed a reconciliation, because they had no leader or a recovered catalog had lost them. */
final class ReconciliationTable {
    /** Listed shards that no later reconciliation has included. */
    final Set<Integer> pendingShardIds = new TreeSet<>();

    /** Shards that a reconciliation included before they were listed again. */
    final Set<Integer> unlistedShardIds = new TreeSet<>();

    void addRestoredShard(int shardId) {
        if (!unlistedShardIds.remove(shardId)) {
            pendingShardIds.add(shardId);
        }
    }

    void recordReconciliation(int shardId, boolean isListed) {
        if (isListed) {
            pendingShardIds.remove(shardId);
        } else {
            unlistedShardIds.add(shardId);
        }
    }
}
