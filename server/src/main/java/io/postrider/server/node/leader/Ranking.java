package io.postrider.server.node.leader;

import io.postrider.replication.api.Delay;
import io.postrider.server.node.config.MachineLoad;

/**
 * Decides whether a voter should replace a shard's leader. The first criterion in which the two differ clearly decides.
 * The difference that makes a leader leave is larger than the one that keeps it from returning, so two never alternate.
 */
final class Ranking {
    private static final int DELAY_GAIN_FACTOR = 4;

    /** Smaller delays are noise. */
    private static final int MIN_COMPARED_DELAY_MS = 10;

    /** A pause of this length counts against a voter after a shard's repeated failures. */
    private static final int MIN_PAUSE_MS = 100;

    /** Above this load, batches grow. Leaving earlier would take the headroom that hot mailboxes need. */
    private static final int BUSY_PERCENT = 75;

    /** If the node causes most of the load, a successor would only be overloaded instead, so it moves mailboxes. */
    private static final int MIN_FOREIGN_PERCENT = 45;

    private static final int LOAD_MARGIN_PERCENT = 10;

    /** In the order of precedence. */
    enum Criterion {
        ELIGIBILITY,
        DELAY,
        SITE,
        LOAD,
        PREFERENCE
    }

    record Verdict(Criterion criterion, boolean prefersVoter) {
        /** Returns whether the leader is harming the shard, so that a transfer does not wait. */
        boolean isUrgent() {
            return prefersVoter && criterion.compareTo(Criterion.DELAY) <= 0;
        }

        /** Returns whether the leader leaves for a cause that may end as soon as it has left. */
        boolean isResignation() {
            return prefersVoter && (criterion == Criterion.DELAY || criterion == Criterion.LOAD);
        }
    }

    /**
     * @param delay of its commits
     * @param toleratedDelayMs the delay that is no reason to leave, because another leader would have it too
     * @param load idle if it is no reason to leave
     * @param hasRecentFailures whether the shard has repeatedly lost its leader
     */
    record LeaderHealth(
            Locality locality,
            boolean isEligible,
            Delay delay,
            long toleratedDelayMs,
            MachineLoad load,
            boolean hasRecentFailures) {
        /** The node's time includes its followers, but not what the leader causes in the kernel, which is about as much. */
        int estimateCostPercent() {
            return load.busyPercent() - load.foreignPercent();
        }
    }

    /**
     * @param delay how late it stores entries
     * @param commitDelayMs the delay that commits would have without the leader
     * @param costPercent what the leadership added to {@code cpuPercent} before it left for that load, or 0
     */
    record VoterHealth(
            Locality locality, boolean isEligible, Delay delay, long commitDelayMs, int cpuPercent, int costPercent) {}

    private Ranking() {}

    static Verdict rankVoter(LeaderHealth leader, VoterHealth voter) {
        if (!voter.isEligible() || !leader.isEligible()) {
            return new Verdict(Criterion.ELIGIBILITY, voter.isEligible());
        }
        if (isLeaderSlow(leader, voter) || isVoterSlow(leader, voter)) {
            return new Verdict(Criterion.DELAY, isLeaderSlow(leader, voter));
        }
        if (leader.locality() == Locality.ELSEWHERE || voter.locality() == Locality.ELSEWHERE) {
            return new Verdict(Criterion.SITE, voter.locality() != Locality.ELSEWHERE);
        }
        if (isLeaderBusy(leader, voter) || isVoterBusy(leader, voter)) {
            return new Verdict(Criterion.LOAD, isLeaderBusy(leader, voter));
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

    private static boolean isLeaderBusy(LeaderHealth leader, VoterHealth voter) {
        int costPercent = Math.max(leader.estimateCostPercent(), voter.costPercent());
        return leader.load().busyPercent() >= BUSY_PERCENT
                && leader.load().foreignPercent() >= MIN_FOREIGN_PERCENT
                && voter.cpuPercent() + costPercent + LOAD_MARGIN_PERCENT
                        <= leader.load().busyPercent();
    }

    /** Without a known cost the voter gets a try, because a machine is also busy while its node starts. */
    private static boolean isVoterBusy(LeaderHealth leader, VoterHealth voter) {
        return voter.costPercent() > 0
                && voter.cpuPercent() + voter.costPercent() + LOAD_MARGIN_PERCENT
                        > Math.max(BUSY_PERCENT, leader.load().busyPercent());
    }
}
