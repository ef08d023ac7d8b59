package io.postrider.core.shard.placement;

import static io.postrider.routing.placement.PlacementRule.ACTIVE_SHARD_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MARGIN_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MAX_BUSY_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MAX_PACKED_MAILBOX_COUNT;
import static io.postrider.routing.placement.PlacementRule.SETTLED_PERCENT;

import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.routing.placement.PlacementRule;
import io.postrider.routing.placement.ShardUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Plans the moves of one leader's mailboxes within its site, so that the fewest shards are active with which each machine stays
 * within {@link PlacementRule#SETTLED_PERCENT}. If that is impossible, it lowers the highest load. See journal/design/divisible-load.md.
 */
final class BalancePlanner {
    static final int MIN_GAIN_PERCENT = 2 * MARGIN_PERCENT;

    /** The cost of a message differs by this factor between machines. */
    private static final int MAX_COST_ERROR_FACTOR = 2;

    private final ShardLoad load;
    private final List<MailboxCost> costs;
    private final double totalPercent;
    private final boolean canDeactivate;

    /** {@code percent} is the part of a typical core. */
    record MailboxCost(long mailboxId, double percent) {}

    /** {@code peakPercent} is the highest predicted load of the source and the destinations. */
    private record Plan(List<Command.Relocate> relocations, double peakPercent) {
        static final Plan IMPOSSIBLE = new Plan(List.of(), Double.MAX_VALUE);
    }

    /**
     * @param costs those of the mailboxes that may move, highest first
     * @param hasPinnedTraffic whether a mailbox that cannot move keeps the shard active
     */
    BalancePlanner(ShardLoad load, List<MailboxCost> costs, boolean hasPinnedTraffic) {
        this.load = load;
        this.costs = costs;
        totalPercent = costs.stream().mapToDouble(MailboxCost::percent).sum();
        canDeactivate = load.isPacked() && load.isActive() && !hasPinnedTraffic && !costs.isEmpty();
    }

    /** Returns no moves unless they lower the highest load clearly below {@code busyPercent}, which is the source's. */
    List<Command.Relocate> planRelief(double busyPercent, List<ShardLoad> siteLoads) {
        double demandPercent = busyPercent + PlacementRule.computePenaltyPercent(load);
        // The demand of a busier machine is unknown, and it may share its cores with this one.
        List<ShardLoad> destinations = siteLoads.stream()
                .filter(other -> other.shardId() != load.shardId() && other.cpuPercent() <= MAX_BUSY_PERCENT)
                .toList();
        if (destinations.isEmpty()) {
            return List.of();
        }
        Plan split = planSplit(demandPercent, listUsages(destinations));
        Plan evacuation = planEvacuation(demandPercent, listUsages(destinations));
        boolean prefersEvacuation =
                evacuation.peakPercent() <= Math.max(SETTLED_PERCENT, split.peakPercent()) + MARGIN_PERCENT
                        && evacuation.peakPercent() <= demandPercent - MIN_GAIN_PERCENT;
        Plan plan = prefersEvacuation ? evacuation : split;
        return plan.peakPercent() <= demandPercent - MIN_GAIN_PERCENT ? plan.relocations() : List.of();
    }

    /** Mailboxes flow only toward the fuller shard, so two leaders never exchange theirs. A costly mailbox is worth a shard. */
    List<Command.Relocate> planMerge(List<ShardLoad> packLoads) {
        if (!canDeactivate || costs.getFirst().percent() >= 2 * MARGIN_PERCENT) {
            return List.of();
        }
        double addedPercent = MAX_COST_ERROR_FACTOR * totalPercent;
        List<ShardUsage> destinations = listUsages(packLoads).stream()
                .filter(usage -> usage.getLoad().isActive() && canHoldAllMailboxes(usage))
                .filter(usage -> usage.getMailboxCount() > load.mailboxCount()
                        || (usage.getMailboxCount() == load.mailboxCount() && usage.getShardId() < load.shardId()))
                .filter(usage -> usage.predictPercent(addedPercent) <= SETTLED_PERCENT
                        || usage.isAdditionNegligible(addedPercent))
                .toList();
        return destinations.isEmpty()
                ? List.of()
                : moveAllMailboxes(PlacementRule.findLeastBusy(destinations, addedPercent));
    }

    /** Takes mailboxes evenly from the order of their costs, as long as the destination will not have to give them back. */
    List<Command.Relocate> planSharing(ShardLoad destinationLoad, int maxCount) {
        ShardUsage destination = new ShardUsage(destinationLoad);
        List<Command.Relocate> relocations = new ArrayList<>();
        int count = Math.min(maxCount, costs.size());
        for (int index = 1; index <= count; index++) {
            MailboxCost cost = costs.get((int) ((long) index * costs.size() / count) - 1);
            if (destination.predictPercent(cost.percent()) <= SETTLED_PERCENT) {
                destination.addMailbox(cost.percent());
                relocations.add(new Command.Relocate(cost.mailboxId(), destination.getShardId()));
            }
        }
        return relocations;
    }

    /** Returns the part of a typical core that {@code plan} takes from the source. */
    double sumRemovedCost(List<Command.Relocate> plan) {
        Set<Long> movedIds = plan.stream().map(Command.Relocate::mailboxId).collect(Collectors.toSet());
        return (canDeactivate && plan.size() == costs.size() ? ACTIVE_SHARD_PERCENT : 0)
                + costs.stream()
                        .filter(cost -> movedIds.contains(cost.mailboxId()))
                        .mapToDouble(MailboxCost::percent)
                        .sum();
    }

    /** Moves the costliest mailboxes until the source is settled, or no busier than a destination would be. */
    private Plan planSplit(double demandPercent, List<ShardUsage> destinations) {
        List<Command.Relocate> relocations = new ArrayList<>();
        double sourcePercent = demandPercent;
        double peakPercent = 0;
        ShardUsage destination = null;
        for (MailboxCost cost : costs) {
            if (sourcePercent <= SETTLED_PERCENT - MARGIN_PERCENT || cost.percent() == 0) {
                break;
            }
            if (destination == null || destination.predictPercent(cost.percent()) > SETTLED_PERCENT) {
                destination = PlacementRule.findLeastBusy(destinations, cost.percent());
            }
            double reliefPercent = load.scaleCost(cost.percent());
            // The source usually follows the shard that it activates.
            double followerPercent =
                    load.isPacked() && !destination.isActive() ? load.scaleCost(PlacementRule.FOLLOWER_PERCENT) : 0;
            double destinationPercent = destination.predictPercent(cost.percent());
            if (destinationPercent <= sourcePercent - Math.min(reliefPercent, MIN_GAIN_PERCENT)) {
                destination.addMailbox(cost.percent());
                sourcePercent += followerPercent - reliefPercent;
                peakPercent = Math.max(peakPercent, destinationPercent);
                relocations.add(new Command.Relocate(cost.mailboxId(), destination.getShardId()));
            }
        }
        return new Plan(relocations, Math.max(peakPercent, sourcePercent));
    }

    /** Moves all mailboxes to one shard, which also takes the fixed cost from the source and adds none to the site. */
    private Plan planEvacuation(double demandPercent, List<ShardUsage> destinations) {
        List<ShardUsage> candidates =
                destinations.stream().filter(this::canHoldAllMailboxes).toList();
        if (!canDeactivate || candidates.isEmpty()) {
            return Plan.IMPOSSIBLE;
        }
        ShardUsage destination = PlacementRule.findLeastBusy(candidates, totalPercent);
        double sourcePercent = demandPercent - load.scaleCost(totalPercent + ACTIVE_SHARD_PERCENT);
        return new Plan(
                moveAllMailboxes(destination), Math.max(sourcePercent, destination.predictPercent(totalPercent)));
    }

    private boolean canHoldAllMailboxes(ShardUsage destination) {
        return destination.getLoad().isPacked()
                && destination.getMailboxCount() + costs.size() <= MAX_PACKED_MAILBOX_COUNT;
    }

    private List<Command.Relocate> moveAllMailboxes(ShardUsage destination) {
        return costs.stream()
                .map(cost -> new Command.Relocate(cost.mailboxId(), destination.getShardId()))
                .toList();
    }

    private static List<ShardUsage> listUsages(List<ShardLoad> loads) {
        return loads.stream().map(ShardUsage::new).toList();
    }
}
