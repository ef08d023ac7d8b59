package io.postrider.core.catalog;

import java.util.Set;
import java.util.TreeSet;

/** Tracks which of the shards that a recovered catalog had lost have been compared with the directory. */
final class ReconciliationTable {
    /** Shards that are listed again and that no reconciliation has included. */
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
