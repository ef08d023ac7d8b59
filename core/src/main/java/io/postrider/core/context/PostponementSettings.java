package io.postrider.core.context;

/**
 * Tuning values for the work that a busy leader postpones: commits at their age limit whose runs would cost less to repeat after a
 * failover, and batches for timers. See journal/design/postponed-commits.md.
 *
 * @param maxCount how often one commit is postponed, each time by {@link ShardSettings#commitAgeMs}
 * @param minGroupCount the groups with uncommitted runs from which a shard postpones
 * @param maxRunCount the largest number of runs whose commit is postponed
 * @param maxReplayNs their largest duration, by the mean of the shard's runs
 * @param maxTimerWaitMs the gap between entries below which timers wait for the next one's batch; they wait at most twice as long
 */
public record PostponementSettings(
        int maxCount, int minGroupCount, int maxRunCount, int maxReplayNs, int maxTimerWaitMs) {
    public static final PostponementSettings DEFAULT = new PostponementSettings(3, 8192, 24, 32_000, 8);
}
