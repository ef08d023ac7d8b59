package io.postrider.server.node.config;

/**
 * Tuning values for the choice of a shard's leader. See journal/design/leader-ranking.md.
 *
 * @param minDelayMs the delay of commits from which a leader looks for a faster voter
 * @param ineligibleMs how long a leader is ineligible before it resigns. Disks of one size fill together, and the other
 *     replicas must notice that first, because their votes need space.
 * @param initialHoldMs how long a voter must rank higher after a second failure; each further one doubles it
 * @param stablePeriodMs the time under one leader that cancels one failure
 */
public record LeaderSettings(int minDelayMs, int ineligibleMs, int initialHoldMs, int stablePeriodMs) {
    public static final LeaderSettings DEFAULT = new LeaderSettings(40, 6000, 4000, 60_000);
}
