package io.postrider.core.shard.placement;

import static io.postrider.routing.placement.PlacementRule.ACTIVE_SHARD_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MARGIN_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MAX_BUSY_PERCENT;

import io.postrider.core.context.PlacementSettings;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess.SiteLoads;
import io.postrider.routing.placement.PlacementRule;
import io.postrider.routing.placement.ShardUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link PlacementRule} to the mailboxes that a leader has, with a margin on both sides of the limit. Above it, the
 * leader sheds its costliest mailboxes within its site. Below it, a fuller shard of its pack gets all of them.
 */
public final class LoadBalancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadBalancer.class);
    private static final int SHED_PERCENT = MAX_BUSY_PERCENT + MARGIN_PERCENT;
    private static final int SETTLED_PERCENT = MAX_BUSY_PERCENT - MARGIN_PERCENT;

    /** The cost of a message differs by this factor between machines. */
    private static final int MAX_COST_ERROR_FACTOR = 2;

    /** The delay after a round doubles up to this many times, in case the moves do not help. */
    private static final int MAX_BACKOFF_EXPONENT = 5;

    private static final int MIN_SATURATED_CHECK_COUNT = 2;

    /** A shard that fills its core may need anything up to the cores of its pack. */
    private static final int ASSUMED_DEMAND_PERCENT = 200;

    private final Leadership leadership;
    private final PlacementSettings settings;
    private final RelocationQueue relocations;

    private Cancellable probe = Cancellable.NONE;
    private long overloadStartMs;
    private long nextShedMs;
    private long nextMergeMs;
    private long lastRoundMs;
    private int recentRoundCount;
    private long sampledAtMs;
    private double sampledWorkMs;
    private int workPercent;
    private int saturatedCheckCount;

    private record MailboxCost(long mailboxId, double percent) {}

    public LoadBalancer(Leadership leadership) {
        this.leadership = leadership;
        settings = leadership.context.settings().placement();
        relocations = new RelocationQueue(leadership);
        overloadStartMs = leadership.getMonotonicMs();
        nextShedMs = overloadStartMs;
        sampledAtMs = overloadStartMs;
        sampledWorkMs = leadership.rates.getTotalWorkMs();
        nextMergeMs = overloadStartMs + settings.mergeIntervalMs();
    }

    /** Call it about once per second with the present {@code load} of this shard. */
    public void balanceLoad(ShardLoad load) {
        long nowMs = leadership.getMonotonicMs();
        if (load.cpuPercent() <= SHED_PERCENT) {
            overloadStartMs = nowMs;
        }
        sampleWork(nowMs);
        if (!relocations.isEmpty()) {
            postponeRounds();
        } else if (load.isPacked()
                && saturatedCheckCount >= MIN_SATURATED_CHECK_COUNT
                && nowMs >= nextShedMs
                && leadership.rates.estimateShardCostPercent() > 0) {
            nextShedMs = nowMs + settings.roundIntervalMs();
            startRound(load, this::planSpreading);
        } else if (nowMs - overloadStartMs > settings.overloadMs()
                && nowMs >= nextShedMs
                && load.scaleCost(leadership.rates.estimateShardCostPercent()) >= 2 * MARGIN_PERCENT) {
            nextShedMs = nowMs + settings.roundIntervalMs();
            startRound(load, this::planShedding);
        } else if (!load.isActive() || !load.isPacked()) {
            nextMergeMs = Math.max(nextMergeMs, nowMs + settings.mergeIntervalMs());
        } else if (nowMs >= nextMergeMs) {
            nextMergeMs = nowMs + settings.mergeIntervalMs();
            startRound(load, this::planMerge);
        }
    }

    /** Returns a decaying maximum, because traffic may come in bursts. */
    public int getWorkPercent() {
        return workPercent;
    }

    /** The shard's own work shows a saturated core many seconds before the machine's mean load does. */
    private void sampleWork(long nowMs) {
        double workMs = leadership.rates.getTotalWorkMs();
        int samplePercent = (int) (100 * (workMs - sampledWorkMs) / Math.max(1, nowMs - sampledAtMs));
        workPercent = Math.max(samplePercent, workPercent * 3 / 4);
        saturatedCheckCount = samplePercent > MAX_BUSY_PERCENT ? saturatedCheckCount + 1 : 0;
        sampledAtMs = nowMs;
        sampledWorkMs = workMs;
    }

    private void postponeRounds() {
        lastRoundMs = leadership.getMonotonicMs();
        // An overloaded machine may need a few halvings, which must not wait.
        int exponent = Math.clamp(recentRoundCount - 2, 0, MAX_BACKOFF_EXPONENT);
        nextShedMs = lastRoundMs + ((long) settings.roundIntervalMs() << exponent);
        nextMergeMs = lastRoundMs + ((long) settings.mergeIntervalMs() << exponent);
    }

    private void startRound(ShardLoad load, BiFunction<ShardLoad, SiteLoads, List<Command.Relocate>> planner) {
        probe.cancel();
        String site = leadership.context.node().site();
        probe = leadership.track(complete -> leadership
                .context
                .cluster()
                .probeSite(
                        site,
                        load.shardId(),
                        loads -> complete.accept(() -> {
                            // A shard that has failed over to another site must not leave its mailboxes there.
                            if (!loads.pack().isEmpty()) {
                                startRelocations(load, planner.apply(load, loads));
                            }
                        })));
    }

    private void startRelocations(ShardLoad load, List<Command.Relocate> plan) {
        if (plan.isEmpty()) {
            relocations.clearRefusals();
            return;
        }
        LOGGER.info(
                "Shard {}: its machine is {}% busy; moving {} of {} mailboxes to shards {}",
                load.shardId(),
                load.cpuPercent(),
                plan.size(),
                load.mailboxCount(),
                plan.stream()
                        .map(Command.Relocate::destinationShardId)
                        .distinct()
                        .toList());
        long stableMs = (long) settings.mergeIntervalMs() << (MAX_BACKOFF_EXPONENT + 1);
        recentRoundCount = leadership.getMonotonicMs() - lastRoundMs > stableMs ? 1 : recentRoundCount + 1;
        postponeRounds();
        relocations.startRelocations(plan);
    }

    /** A backlog grows while the shard alone fills its core, and its demand is unknown, so the machines get equal loads at once. */
    private List<Command.Relocate> planSpreading(ShardLoad load, SiteLoads loads) {
        List<ShardUsage> candidates = listOtherShards(load, loads.all()).stream()
                .filter(usage -> usage.getLoad().cpuPercent() <= SETTLED_PERCENT)
                .toList();
        double totalPercent = sumCostsPercent();
        if (candidates.isEmpty() || totalPercent == 0) {
            return List.of();
        }
        List<Command.Relocate> plan = new ArrayList<>();
        double remainingPercent = ASSUMED_DEMAND_PERCENT;
        for (MailboxCost cost : listCosts()) {
            // The window of the costs may have begun before the load.
            double costPercent = cost.percent() * ASSUMED_DEMAND_PERCENT / totalPercent;
            ShardUsage destination = PlacementRule.findLeastBusy(candidates, costPercent);
            if (costPercent > 0
                    && destination.predictPercent(costPercent)
                            <= remainingPercent - costPercent + ACTIVE_SHARD_PERCENT + 2 * MARGIN_PERCENT) {
                destination.addMailbox(costPercent);
                remainingPercent -= costPercent;
                plan.add(new Command.Relocate(cost.mailboxId(), destination.getShardId()));
            }
        }
        return remainingPercent > ASSUMED_DEMAND_PERCENT - 2 * MARGIN_PERCENT ? List.of() : plan;
    }

    private double sumCostsPercent() {
        return leadership.state.getMailboxes().stream()
                .mapToDouble(leadership.rates::estimateCostPercent)
                .sum();
    }

    /** The costs are only estimates, so a round takes at most about half of the shard's cost. */
    private List<Command.Relocate> planShedding(ShardLoad load, SiteLoads loads) {
        List<ShardUsage> candidates = listOtherShards(load, loads.all());
        if (candidates.isEmpty()) {
            return List.of();
        }
        double shardPercent = load.scaleCost(sumCostsPercent());
        double maxReliefPercent = Math.min(load.cpuPercent() - SETTLED_PERCENT, shardPercent / 2);
        List<Command.Relocate> plan = new ArrayList<>();
        double reliefPercent = 0;
        ShardUsage proposed = PlacementRule.findFullest(candidates);
        for (MailboxCost cost : listCosts()) {
            if (reliefPercent >= maxReliefPercent || cost.percent() == 0) {
                break;
            }
            double limitPercent = load.cpuPercent() - reliefPercent - 2 * MARGIN_PERCENT;
            ShardUsage destination = PlacementRule.reviseChoice(proposed, candidates, cost.percent());
            if (destination.predictPercent(cost.percent()) > limitPercent) {
                destination = PlacementRule.findLeastBusy(candidates, cost.percent());
            }
            if (destination.predictPercent(cost.percent()) <= limitPercent) {
                proposed = destination;
                destination.addMailbox(cost.percent());
                reliefPercent += load.scaleCost(cost.percent());
                plan.add(new Command.Relocate(cost.mailboxId(), destination.getShardId()));
            }
        }
        return reliefPercent < MARGIN_PERCENT / 2.0 ? List.of() : plan;
    }

    /** Mailboxes flow only toward the fuller shard, so two leaders never exchange theirs. */
    private List<Command.Relocate> planMerge(ShardLoad load, SiteLoads loads) {
        List<ShardUsage> fullerShards = listOtherShards(load, loads.pack()).stream()
                .filter(usage -> usage.getLoad().isPacked() && usage.getLoad().isActive())
                .filter(usage ->
                        usage.getMailboxCount() + load.mailboxCount() <= PlacementRule.MAX_PACKED_MAILBOX_COUNT)
                .filter(usage -> usage.getMailboxCount() > load.mailboxCount()
                        || (usage.getMailboxCount() == load.mailboxCount() && usage.getShardId() < load.shardId()))
                .toList();
        List<MailboxCost> costs = fullerShards.isEmpty() ? List.of() : listCosts();
        // The shard would stay active for a mailbox that cannot move, and a costly mailbox is worth a shard.
        if (costs.isEmpty()
                || costs.getFirst().percent() >= ACTIVE_SHARD_PERCENT
                || leadership.state.getMailboxes().stream()
                        .anyMatch(mailbox ->
                                !mailbox.isRelocatable && leadership.rates.estimateCostPercent(mailbox) > 0)) {
            return List.of();
        }
        ShardUsage destination = PlacementRule.findLeastBusy(fullerShards, 0);
        costs.forEach(cost -> destination.addMailbox(MAX_COST_ERROR_FACTOR * cost.percent()));
        return destination.predictPercent(0) > SETTLED_PERCENT
                ? List.of()
                : costs.stream()
                        .map(cost -> new Command.Relocate(cost.mailboxId(), destination.getShardId()))
                        .toList();
    }

    private static List<ShardUsage> listOtherShards(ShardLoad own, List<ShardLoad> loads) {
        return loads.stream()
                .filter(load -> load.shardId() != own.shardId())
                .map(ShardUsage::new)
                .toList();
    }

    /** Returns the mailboxes that may move, costliest first. */
    private List<MailboxCost> listCosts() {
        return leadership.state.getMailboxes().stream()
                .filter(relocations::canRelocate)
                .map(mailbox -> new MailboxCost(mailbox.id, leadership.rates.estimateCostPercent(mailbox)))
                .sorted(Comparator.comparingDouble(MailboxCost::percent).reversed())
                .toList();
    }
}
