package io.postrider.core.context;

/**
 * Bounds the work that a new leader must repeat because commits were postponed beyond {@link ShardSettings#commitAgeMs}. The limits
 * of a shard apply to all its work since the oldest postponed run. See journal/design/postponed-commits.md.
 *
 * @param maxPeriodCount the largest age of an uncommitted run, in periods of {@code commitAgeMs}; 1 postpones nothing
 * @param maxGroupRunCount the largest number of runs whose commit a group postpones
 * @param minRunCount the handler runs of a shard per period below which postponing saves too little
 * @param maxRunCount the limit for the handler runs of a shard
 * @param maxHandlerTimeMs the limit for their sampled time
 * @param maxAcceptedBytes the limit for the messages of a shard, whose pages stay allocated
 */
public record ReplaySettings(
        int maxPeriodCount,
        int maxGroupRunCount,
        int minRunCount,
        int maxRunCount,
        int maxHandlerTimeMs,
        int maxAcceptedBytes) {
    public static final ReplaySettings DEFAULT = new ReplaySettings(3, 16, 1000, 300_000, 250, 24 << 20);
}
