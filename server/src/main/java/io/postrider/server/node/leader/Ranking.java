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

    /** Above this load, a busy mailbox would saturate the machine. */
    private static final int BUSY_PERCENT = 60;

    /** What the entries and packets of a shard with many senders cost its leader on a typical one-core machine. */
    private static final int FIXED_COST_PERCENT = 35;

    /** From this load, a machine does not show its whole demand, of which the following part is assumed to be hidden. */
    private static final int FULL_PERCENT = 95;

    private static final int HIDDEN_DEMAND_PERCENT = 10;

    /** Much of a mostly idle machine's steal time is the delay of its wake-ups, which does not grow with its work. */
    private static final int MAX_SLOWDOWN_PERCENT = 150;

    private static final int MIN_GAIN_PERCENT = 10;

    /** Smaller differences between the slowdowns of two machines are noise. */
    private static final int SLOWDOWN_MARGIN_PERCENT = 25;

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
     * @param isActive whether the shard has traffic
     * @param workPercent the part of a core that its messages and handlers take
     * @param hasRecentFailures whether the shard has repeatedly lost its leader
     */
    record LeaderHealth(
            Locality locality,
            boolean isEligible,
            Delay delay,
            long toleratedDelayMs,
            MachineLoad load,
            boolean isActive,
            int workPercent,
            boolean hasRecentFailures) {
        /** The packets and flushes of a leader cost the kernel and virtual devices half as much again as the node's own time. */
        int estimateCostPercent() {
            return (load.busyPercent() - load.foreignPercent()) * 3 / 2;
        }

        /** One-core machines differ in speed by a factor of two, so another one is taken to be no slower than a typical one. */
        int estimateCostElsewherePercent() {
            return load.coreCount() == 1
                    ? Math.min(estimateCostPercent(), FIXED_COST_PERCENT + workPercent * 3 / 2)
                    : estimateCostPercent();
        }
    }

    /**
     * @param delay how late it stores entries
     * @param commitDelayMs the delay that commits would have without the leader
     * @param costPercent what the leadership added to {@code cpuPercent} before it left for that load, or 0
     * @param slowdownPercent see {@link MachineLoad#estimateSlowdownPercent}
     */
    record VoterHealth(
            Locality locality,
            boolean isEligible,
            Delay delay,
            long commitDelayMs,
            int cpuPercent,
            int costPercent,
            int slowdownPercent) {}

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
        int busyPercent = leader.load().busyPercent();
        int demandPercent = busyPercent >= FULL_PERCENT ? busyPercent + HIDDEN_DEMAND_PERCENT : busyPercent;
        return busyPercent >= BUSY_PERCENT
                && predictPercent(voter, Math.max(leader.estimateCostElsewherePercent(), voter.costPercent()))
                        <= demandPercent - MIN_GAIN_PERCENT;
    }

    /** A voter gets a try unless it has left for its load or its host slows it, because a machine is also busy while its node starts. */
    private static boolean isVoterBusy(LeaderHealth leader, VoterHealth voter) {
        boolean isSuspect = voter.costPercent() > 0
                || voter.slowdownPercent() > leader.load().estimateSlowdownPercent() + SLOWDOWN_MARGIN_PERCENT;
        int costPercent = voter.costPercent() > 0 ? voter.costPercent() : leader.estimateCostElsewherePercent();
        return isSuspect && leader.isActive() && predictPercent(voter, costPercent) >= BUSY_PERCENT;
    }

    /** Returns the load of the voter's machine with the leadership. */
    private static int predictPercent(VoterHealth voter, int costPercent) {
        return voter.cpuPercent() + costPercent * Math.min(voter.slowdownPercent(), MAX_SLOWDOWN_PERCENT) / 100;
    }
}
