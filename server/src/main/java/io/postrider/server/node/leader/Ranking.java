package io.postrider.server.node.leader;

import io.postrider.replication.api.Delay;

/**
 * Decides whether a voter should replace a shard's leader. The first criterion in which the two differ clearly decides.
 * The difference that makes a leader leave is larger than the one that keeps it from returning, so two never alternate.
 * A busy leader is no criterion, because {@code LoadBalancer} moves its mailboxes.
 */
final class Ranking {
    private static final int DELAY_GAIN_FACTOR = 4;

    /** Smaller delays are noise. */
    private static final int MIN_COMPARED_DELAY_MS = 10;

    /** A pause of this length counts against a voter after a shard's repeated failures. */
    private static final int MIN_PAUSE_MS = 100;

    /** In the order of precedence. */
    enum Criterion {
        ELIGIBILITY,
        DELAY,
        SITE,
        PREFERENCE
    }

    record Verdict(Criterion criterion, boolean prefersVoter) {
        /** Returns whether the leader is harming the shard, so that a transfer does not wait. */
        boolean isUrgent() {
            return prefersVoter && criterion.compareTo(Criterion.DELAY) <= 0;
        }
    }

    /**
     * @param delay of its commits
     * @param toleratedDelayMs the delay that is no reason to leave, because another leader would have it too
     * @param maxVoterPercent the highest load of a voter that has room for the shard
     * @param hasRecentFailures whether the shard has repeatedly lost its leader
     */
    record LeaderHealth(
            Locality locality,
            boolean isEligible,
            Delay delay,
            long toleratedDelayMs,
            int maxVoterPercent,
            boolean hasRecentFailures) {}

    /**
     * @param delay how late it stores entries
     * @param commitDelayMs the delay that commits would have without the leader
     */
    record VoterHealth(Locality locality, boolean isEligible, Delay delay, long commitDelayMs, int cpuPercent) {}

    private Ranking() {}

    static Verdict rankVoter(LeaderHealth leader, VoterHealth voter) {
        if (!voter.isEligible() || !leader.isEligible()) {
            return new Verdict(Criterion.ELIGIBILITY, voter.isEligible());
        }
        if (isLeaderSlow(leader, voter) || isVoterSlow(leader, voter)) {
            return new Verdict(Criterion.DELAY, isLeaderSlow(leader, voter));
        }
        if (leader.locality() == Locality.ELSEWHERE || voter.locality() == Locality.ELSEWHERE) {
            boolean isBusySubstitute =
                    voter.locality() != Locality.PREFERRED && voter.cpuPercent() > leader.maxVoterPercent();
            return new Verdict(Criterion.SITE, voter.locality() != Locality.ELSEWHERE && !isBusySubstitute);
        }
        return new Verdict(Criterion.PREFERENCE, voter.locality() == Locality.PREFERRED);
    }

    private static boolean isLeaderSlow(LeaderHealth leader, VoterHealth voter) {
        return leader.delay().sustainedMs()
                >= Math.max(leader.toleratedDelayMs(), DELAY_GAIN_FACTOR * voter.commitDelayMs());
    }

    private static boolean isVoterSlow(LeaderHealth leader, VoterHealth voter) {
        long limitMs = (long) DELAY_GAIN_FACTOR
                / 2
                * Math.max(MIN_COMPARED_DELAY_MS, leader.delay().highMs());
        return voter.delay().sustainedMs() > limitMs
                || (leader.hasRecentFailures() && voter.delay().highMs() > Math.max(MIN_PAUSE_MS, limitMs));
    }
}
