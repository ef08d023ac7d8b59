package io.postrider.core.context;

/**
 * Tuning values for the commits that a leader postpones at their age limit, because repeating their runs after a failover would cost
 * less. See journal/design/postponed-commits.md.
 *
 * @param maxCount how often one commit is postponed, each time by {@link ShardSettings#commitAgeMs}
 * @param minGroupCount the groups with uncommitted runs from which a shard postpones
 * @param maxRunCount the largest number of runs whose commit is postponed
 * @param maxReplayNs their largest duration, by the mean of the shard's runs
 */
public record PostponementSettings(int maxCount, int minGroupCount, int maxRunCount, int maxReplayNs) {
    public static final PostponementSettings DEFAULT = new PostponementSettings(3, 2048, 24, 32_000);
}
