package io.postrider.core.context;

/**
 * Tuning values with which a leader shares its time between backlogs and other work. See journal/design/fair-queue.md.
 *
 * @param minRunNs the mean duration of the runs of an overfull batch from which a lane starts to estimate the cost of tasks
 * @param minBacklogNs the estimated duration from which a task waits in the fair queue
 * @param maxLagMessages the messages that may arrive while a group waits for its turn, before their senders are slowed
 * @param minWindowCount the unapplied ticks, and the unanswered channel openings for each destination, that even a saturated shard
 *     may have
 */
public record FairnessSettings(int minRunNs, int minBacklogNs, int maxLagMessages, int minWindowCount) {
    public static final FairnessSettings DEFAULT = new FairnessSettings(10_000, 250_000, 128 << 10, 64);
}
