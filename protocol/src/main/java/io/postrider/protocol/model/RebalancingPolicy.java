package io.postrider.protocol.model;

import java.util.List;

/**
 * Makes the cluster move mailboxes to the sites that send to them, and to the shards of their site that have few.
 *
 * @param patterns the names and globs of the mailboxes that may move
 * @param maxMovesPerMinute the limit for the whole cluster
 * @param minGain see {@link MoveGain#findBest}
 */
public record RebalancingPolicy(List<String> patterns, int maxMovesPerMinute, double minGain) {
    public static final int DEFAULT_MAX_MOVES_PER_MINUTE = 1000;

    public RebalancingPolicy {
        patterns = List.copyOf(patterns);
    }
}
