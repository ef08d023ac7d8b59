package io.postrider.routing.placement;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Chooses the shard for a mailbox, at a creation, at a move and when a leader balances its load. See journal/design/packing.md.
 *
 * <p>An active shard costs CPU time whatever its traffic. The one-core machines of a site therefore form packs, whose
 * mailboxes go to the fullest shard that stays within {@link #MAX_BUSY_PERCENT}. A mailbox that costs more than an active
 * shard goes to the machine that is least busy with it, among the warm ones if one of those has room.
 */
public final class PlacementRule {
    /** Above this load of a leader's machine, the tail latency rises steeply. */
    public static final int MAX_BUSY_PERCENT = 70;

    /** The part of a core that a leader spends on the entries and packets of one stream. */
    public static final int ACTIVE_SHARD_PERCENT = 10;

    /** Smaller differences between two loads are noise. */
    public static final int MARGIN_PERCENT = 5;

    /** Beyond this, the shards of a pack take turns, which also bounds the time of a failover. */
    public static final int MAX_PACKED_MAILBOX_COUNT = 5000;

    /** Bounds the load that is concentrated on one machine before any is measured. */
    static final int MAX_PACK_SIZE = 3;

    /** Devices take a part of their machine once they send, so a few earlier mailboxes there do not attract the rest. */
    private static final int LOCAL_CLIENT_PENALTY_COUNT = 100;

    private static final Comparator<ShardUsage> FULLEST_FIRST = Comparator.comparingInt((ShardUsage usage) ->
                    (usage.getLoad().hasLocalClients() ? LOCAL_CLIENT_PENALTY_COUNT : 0) - usage.getMailboxCount())
            .thenComparingInt(ShardUsage::getShardId);

    private PlacementRule() {}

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
        if (costPercent < ACTIVE_SHARD_PERCENT) {
            double limitPercent = computeLimitPercent(candidates, usage -> usage.predictPercent(costPercent));
            return proposed.predictPercent(costPercent) <= limitPercent
                    ? proposed
                    : findLeastBusy(candidates, costPercent);
        }
        List<ShardUsage> suitable = preferWarmShards(candidates, costPercent);
        ShardUsage leastBusy = findLeastBusy(suitable, costPercent);
        return suitable.contains(proposed)
                        && proposed.predictPercent(costPercent)
                                <= leastBusy.predictPercent(costPercent) + MARGIN_PERCENT
                ? proposed
                : leastBusy;
    }

    /** On one core, compiling the leader's code delays the first messages more than the load of a warm machine does. */
    private static List<ShardUsage> preferWarmShards(List<ShardUsage> candidates, double costPercent) {
        List<ShardUsage> warm = candidates.stream()
                .filter(usage -> usage.getLoad().isWarm() || !usage.getLoad().isPacked())
                .filter(usage -> usage.predictPercent(costPercent) <= MAX_BUSY_PERCENT + MARGIN_PERCENT)
                .toList();
        return warm.isEmpty() ? candidates : warm;
    }

    public static ShardUsage findFullest(List<ShardUsage> candidates) {
        return Collections.min(candidates, FULLEST_FIRST);
    }

    public static ShardUsage findLeastBusy(List<ShardUsage> candidates, double costPercent) {
        return Collections.min(candidates, Comparator.comparingDouble(usage -> usage.predictPercent(costPercent)));
    }
}
