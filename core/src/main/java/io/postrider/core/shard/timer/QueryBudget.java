package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.ShardClock;

/** Limits a shard's queries to mailboxes upstream, because in a mesh every mailbox is upstream of every other. */
final class QueryBudget {
    static final int MAX_QUERY_COUNT = 2048;
    /** The queries of a round that need no budget. */
    static final int MIN_QUERY_COUNT = 16;

    static final int QUERIES_PER_MS = 4;
    private static final int MAX_BUDGET = 16 * MAX_QUERY_COUNT;

    private final ShardClock clock;
    private long budget = MAX_BUDGET;
    private long budgetTimeMs;

    QueryBudget(ShardClock clock) {
        this.clock = clock;
    }

    boolean tryReserveQueries(int queryCount) {
        long nowMs = clock.getNowMs();
        budget = Math.min(MAX_BUDGET, budget + (nowMs - budgetTimeMs) * QUERIES_PER_MS);
        budgetTimeMs = nowMs;
        if (budget < queryCount) {
            return false;
        }
        budget -= queryCount;
        return true;
    }
}
