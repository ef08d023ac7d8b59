package io.postrider.routing.placement;

import io.postrider.protocol.cluster.ShardLoad;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Chooses the shard for a mailbox, at a creation, at a move and when a leader balances its load. See journal/design/packing.md.
 *
 * <p>An active shard costs CPU time whatever its traffic. The one-core machines of a site therefore form packs, whose
 * mailboxes go to the fullest shard that stays within {@link #MAX_BUSY_PERCENT}. A mailbox whose cost is not negligible
 * goes to the machine that is least busy with it.
 */
public final class PlacementRule {
    /** Above this load of a leader's machine, the tail latency rises steeply. */
    public static final int MAX_BUSY_PERCENT = 70;

    /** A machine with this load has room for a busy mailbox. */
    public static final int SETTLED_PERCENT = 60;

    /** From this load, a machine delays its messages by hundreds of milliseconds. */
    static final int SATURATED_PERCENT = 85;

    /** The part of a core that a leader spends on the entries and packets of one stream. */
    public static final int ACTIVE_SHARD_PERCENT = 15;

    /** The same for each of its followers. */
    public static final int FOLLOWER_PERCENT = 5;

    /** A client that shares its only core with a leader delays all its messages, not only those to that leader. */
    private static final int LOCAL_CLIENT_PENALTY_PERCENT = 10;

    /** On one core, compiling the leader's code delays the first messages as much as this load does. */
    private static final int COLD_PENALTY_PERCENT = 15;

    /** The additional weight of each point above {@link #MAX_BUSY_PERCENT}. */
    private static final double EXCESS_WEIGHT = 1.5;

    /** Smaller differences between two loads are noise. */
    public static final int MARGIN_PERCENT = 5;

    /** Beyond this, the shards of a pack take turns, which also bounds the time of a failover. */
    public static final int MAX_PACKED_MAILBOX_COUNT = 5000;

    /** Bounds the load that is concentrated on one machine before any is measured. */
    static final int MAX_PACK_SIZE = 3;

    /** Devices take a part of their machine once they send, so a few earlier mailboxes there do not attract the rest. */
    private static final int LOCAL_CLIENT_PENALTY_COUNT = 100;

    /** A machine that follows the shards of another site, or system shards, has other work too. */
    private static final int REPLICA_PENALTY_COUNT = 5;

    private static final Comparator<ShardUsage> FULLEST_FIRST = Comparator.comparingInt(
                    (ShardUsage usage) -> (usage.getLoad().hasLocalClients() ? LOCAL_CLIENT_PENALTY_COUNT : 0)
                            + REPLICA_PENALTY_COUNT * usage.getLoad().replicaCount()
                            - usage.getMailboxCount())
            .thenComparingInt(ShardUsage::getShardId);

    private PlacementRule() {}

    /** Returns the load that would delay messages as much as the machine's other traits do. Steal time comes in long pauses, so it counts twice. */
    public static int computePenaltyPercent(ShardLoad load) {
        return load.stealPercent() + (load.isPacked() && load.hasLocalClients() ? LOCAL_CLIENT_PENALTY_PERCENT : 0);
    }

    public static boolean hasSpareCapacity(ShardLoad load) {
        return new ShardUsage(load).predictPercent(0) < SETTLED_PERCENT;
    }

    /** Returns the highest load at which one of {@code candidates} may get an ordinary mailbox. */
    static double computeLimitPercent(List<ShardUsage> candidates, ToDoubleFunction<ShardUsage> predictor) {
        double minPercent = Double.MAX_VALUE;
        for (ShardUsage candidate : candidates) {
            minPercent = Math.min(minPercent, predictor.applyAsDouble(candidate));
        }
        return Math.max(MAX_BUSY_PERCENT, minPercent + 2 * MARGIN_PERCENT);
    }

    /** Returns the shard of {@code pack} that takes the turn of its {@code member}. */
    static ShardUsage choosePackedShard(
            ShardUsage member, List<ShardUsage> pack, ToDoubleFunction<ShardUsage> predictor, double limitPercent) {
        ShardUsage fullest = null;
        for (ShardUsage usage : pack) {
            if (usage.getLoad().isPacked()
                    && usage.getMailboxCount() < MAX_PACKED_MAILBOX_COUNT
                    && predictor.applyAsDouble(usage) <= limitPercent
                    && (fullest == null || FULLEST_FIRST.compare(usage, fullest) < 0)) {
                fullest = usage;
            }
        }
        return fullest != null && member.getLoad().isPacked() ? fullest : member;
    }

    /** Returns {@code proposed}, which was chosen without knowing {@code costPercent}, unless the cost requires another candidate. */
    public static ShardUsage reviseChoice(ShardUsage proposed, List<ShardUsage> candidates, double costPercent) {
        if (costPercent < MARGIN_PERCENT) {
            return chooseForCheapMailbox(proposed, candidates, costPercent);
        }
        ToDoubleFunction<ShardUsage> predictor = usage -> rateDestination(usage, costPercent);
        ShardUsage best = Collections.min(candidates, Comparator.comparingDouble(predictor));
        return predictor.applyAsDouble(proposed) <= predictor.applyAsDouble(best) + MARGIN_PERCENT / 2.0
                ? proposed
                : best;
    }

    /** Returns a lower value for a better destination of a costly mailbox. Saturation delays its messages far more than any penalty. */
    private static double rateDestination(ShardUsage usage, double costPercent) {
        ShardLoad load = usage.getLoad();
        double percent = usage.predictPercent(costPercent);
        double excessPercent = Math.max(0, percent - computePenaltyPercent(load) - MAX_BUSY_PERCENT);
        return percent + EXCESS_WEIGHT * excessPercent + (load.isPacked() && !load.isWarm() ? COLD_PENALTY_PERCENT : 0);
    }

    /** Activating a shard costs all its replicas more than a cheap mailbox costs a busy leader. */
    private static ShardUsage chooseForCheapMailbox(
            ShardUsage proposed, List<ShardUsage> candidates, double costPercent) {
        if (proposed.getLoad().isPacked() && !proposed.getLoad().isActive()) {
            Optional<ShardUsage> active = candidates.stream()
                    .filter(usage -> usage.getLoad().isPacked()
                            && usage.getMailboxCount() < MAX_PACKED_MAILBOX_COUNT
                            && usage.isAdditionNegligible(costPercent))
                    .min(FULLEST_FIRST);
            if (active.isPresent()) {
                return active.get();
            }
        }
        double limitPercent = computeLimitPercent(candidates, usage -> usage.predictPercent(costPercent));
        return proposed.predictPercent(costPercent) <= limitPercent || proposed.isAdditionNegligible(costPercent)
                ? proposed
                : findLeastBusy(candidates, costPercent);
    }

    public static ShardUsage findLeastBusy(List<ShardUsage> candidates, double costPercent) {
        return Collections.min(candidates, Comparator.comparingDouble(usage -> usage.predictPercent(costPercent)));
    }
}
