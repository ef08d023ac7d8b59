package io.postrider.core.shard.placement;

import static io.postrider.routing.placement.PlacementRule.ACTIVE_SHARD_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MARGIN_PERCENT;
import static io.postrider.routing.placement.PlacementRule.MAX_BUSY_PERCENT;
import static io.postrider.routing.placement.PlacementRule.SETTLED_PERCENT;

import io.postrider.core.context.PlacementSettings;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.placement.BalancePlanner.MailboxCost;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess.SiteLoads;
import io.postrider.routing.placement.PlacementRule;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a leader plans moves of its mailboxes with {@link BalancePlanner}, and how much load its machine demands. */
public final class LoadBalancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadBalancer.class);
    private static final int OVERLOAD_PERCENT = SETTLED_PERCENT + MARGIN_PERCENT;

    /** The delay after a round doubles up to this many times, in case the moves do not help. */
    private static final int MAX_BACKOFF_EXPONENT = 5;

    /** A shard's fixed cost ends with its traffic, and the machine's reported load shows that after about this time. */
    private static final int ACTIVITY_TIMEOUT_MS = 2500;

    private static final int MIN_SATURATED_CHECK_COUNT = 2;

    /** A shard that fills its core may need anything up to the cores of its pack. */
    private static final int ASSUMED_DEMAND_PERCENT = 200;

    private final Leadership leadership;
    private final PlacementSettings settings;
    private final RelocationQueue relocations;
    private final SlowdownMeter slowdown = new SlowdownMeter();

    /** The samples of the last {@code overloadMs}, and one before them. */
    private final ArrayDeque<LoadSample> samples = new ArrayDeque<>();

    private Cancellable probe = Cancellable.NONE;
    private @Nullable ShardLoad latestLoad;
    private long nextReliefMs;
    /** If the last round found no plan, a demand from this value repeats it before {@link #nextReliefMs}. */
    private int retryDemandPercent = Integer.MAX_VALUE;

    private long nextMergeMs;
    private long lastRoundMs;
    private int recentRoundCount;
    private int saturatedCheckCount;
    private long activeUntilMs = Long.MIN_VALUE;

    private record LoadSample(long timeMs, int cpuPercent, int stealPercent, double totalWorkMs, long messageCount) {}

    public LoadBalancer(Leadership leadership) {
        this.leadership = leadership;
        settings = leadership.context.settings().placement();
        relocations = new RelocationQueue(leadership);
        nextReliefMs = leadership.getMonotonicMs();
        nextMergeMs = nextReliefMs + settings.mergeIntervalMs();
        samples.add(takeSample(0, 0));
    }

    /** Call it about once per second, with the load of the machine in the last one. */
    public void balanceLoad(ShardLoad load, int latestPercent) {
        long nowMs = leadership.getMonotonicMs();
        latestLoad = load;
        addSample(takeSample(latestPercent, load.stealPercent()));
        slowdown.addSample(latestPercent, !relocations.isEmpty(), nowMs);
        int sustainedPercent = computeSustainedPercent(load);
        int demandPercent = sustainedPercent + PlacementRule.computePenaltyPercent(load);
        boolean fillsCore = load.isPacked() && saturatedCheckCount >= MIN_SATURATED_CHECK_COUNT;
        boolean isOverloaded = sustainedPercent > 0 && demandPercent > OVERLOAD_PERCENT;
        if (!load.isActive() || !load.isPacked()) {
            nextMergeMs = Math.max(nextMergeMs, nowMs + settings.mergeIntervalMs());
        }
        if (!relocations.isEmpty()) {
            postponeRounds();
        } else if (!leadership.rates.hasObservedCosts()) {
            return;
        } else if ((fillsCore || isOverloaded) && (nowMs >= nextReliefMs || demandPercent >= retryDemandPercent)) {
            retryDemandPercent = demandPercent + BalancePlanner.MIN_GAIN_PERCENT;
            nextReliefMs = nowMs + settings.roundIntervalMs();
            startRound(
                    load, loads -> fillsCore ? planSpreading(load, loads) : planRelief(load, sustainedPercent, loads));
        } else if (nowMs >= nextMergeMs && load.isPacked()) {
            nextMergeMs = nowMs + settings.mergeIntervalMs();
            startRound(load, loads -> createPlanner(load, 1, _ -> true).planMerge(loads.pack()));
        }
    }

    /** Returns the duration of work on this machine as far as this leader has measured it, which is otherwise 100. */
    public int getSlowdownPercent() {
        return slowdown.getSlowdownPercent();
    }

    /** Returns whether the shard has just had {@code minActiveRate} messages per second. */
    public boolean isShardActive() {
        return leadership.getMonotonicMs() < activeUntilMs;
    }

    public @Nullable ShardLoad getLatestLoad() {
        return latestLoad;
    }

    /** Returns the number of moves that it has started for a rebalancing policy. */
    public int shareMailboxes(DataRequest.ShareMailboxes request) {
        if (latestLoad == null
                || !relocations.isEmpty()
                || request.destination().shardId() == latestLoad.shardId()) {
            return 0;
        }
        List<Glob> globs = request.patterns().stream().map(Glob::new).toList();
        List<Command.Relocate> plan = createPlanner(
                        latestLoad, 1, mailbox -> globs.stream().anyMatch(glob -> glob.matchesName(mailbox.name)))
                .planSharing(request.destination(), request.maxCount());
        if (!plan.isEmpty()) {
            probe.cancel();
            startRelocations(latestLoad, plan);
        }
        return plan.size();
    }

    /**
     * A busy mailbox may leave again within seconds, and moving others for it would only add load. So this is the lowest load of
     * the samples, to which only a rise of the steal time adds at once.
     */
    private int computeSustainedPercent(ShardLoad load) {
        LoadSample lowest = Collections.min(samples, Comparator.comparingInt(LoadSample::cpuPercent));
        int risePercent =
                Math.min(load.stealPercent() - lowest.stealPercent(), load.cpuPercent() - lowest.cpuPercent());
        return lowest.cpuPercent() == 0 ? 0 : lowest.cpuPercent() + Math.max(0, risePercent);
    }

    private LoadSample takeSample(int cpuPercent, int stealPercent) {
        return new LoadSample(
                leadership.getMonotonicMs(),
                cpuPercent,
                stealPercent,
                leadership.rates.getTotalWorkMs(),
                leadership.counters.acceptedMessages);
    }

    private void addSample(LoadSample sample) {
        LoadSample previous = samples.getLast();
        double workPercent = 100
                * (sample.totalWorkMs() - previous.totalWorkMs())
                / Math.max(1, sample.timeMs() - previous.timeMs());
        saturatedCheckCount = workPercent > MAX_BUSY_PERCENT ? saturatedCheckCount + 1 : 0;
        if ((sample.messageCount() - previous.messageCount()) * 1000
                >= Math.max(1000, sample.timeMs() - previous.timeMs()) * settings.minActiveRate()) {
            activeUntilMs = sample.timeMs() + ACTIVITY_TIMEOUT_MS;
        }
        samples.add(sample);
        LoadSample oldest = samples.removeFirst();
        while (!samples.isEmpty() && sample.timeMs() - samples.getFirst().timeMs() >= settings.overloadMs()) {
            oldest = samples.removeFirst();
        }
        samples.addFirst(oldest);
    }

    private void postponeRounds() {
        retryDemandPercent = Integer.MAX_VALUE;
        lastRoundMs = leadership.getMonotonicMs();
        // An overloaded machine may need a few rounds, which must not wait.
        int exponent = Math.clamp(recentRoundCount - 2, 0, MAX_BACKOFF_EXPONENT);
        nextReliefMs = lastRoundMs + ((long) settings.roundIntervalMs() << exponent);
        nextMergeMs = lastRoundMs + ((long) settings.mergeIntervalMs() << exponent);
    }

    private void startRound(ShardLoad load, Function<SiteLoads, List<Command.Relocate>> planner) {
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
                            if (loads.isHomeSite()) {
                                startRelocations(load, planner.apply(loads));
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
        // A move takes a millisecond of each core. Only a growing backlog is worse than saturating both.
        boolean isPaced = load.isPacked() && saturatedCheckCount < MIN_SATURATED_CHECK_COUNT;
        relocations.startRelocations(plan, isPaced ? settings.packedMoveRate() : Integer.MAX_VALUE);
    }

    /** The costs are estimates, and cannot exceed the load of the machine. */
    private List<Command.Relocate> planRelief(ShardLoad load, int sustainedPercent, SiteLoads loads) {
        double costFactor = Math.min(1, sustainedPercent / load.scaleCost(sumCostsPercent() + ACTIVE_SHARD_PERCENT));
        BalancePlanner planner = createPlanner(load, costFactor, mailbox -> !isCostlyArrival(mailbox));
        List<Command.Relocate> plan = planner.planRelief(sustainedPercent, loads.all());
        // Steal time that ends with the moves would make the machine seem slow long after its host has recovered.
        if (load.isPacked() && !plan.isEmpty() && load.stealPercent() < 2 * MARGIN_PERCENT) {
            slowdown.startMeasurement(sustainedPercent, planner.sumRemovedCost(plan), leadership.getMonotonicMs());
        }
        return plan;
    }

    /** A backlog grows while the shard alone fills its core, and its demand is unknown, so the machines get equal loads at once. */
    private List<Command.Relocate> planSpreading(ShardLoad load, SiteLoads loads) {
        // The window of the costs may have begun before the load.
        double costFactor = ASSUMED_DEMAND_PERCENT / Math.max(1, sumCostsPercent());
        return createPlanner(load, costFactor, _ -> true)
                .planRelief(load.scaleCost(ASSUMED_DEMAND_PERCENT + 2 * ACTIVE_SHARD_PERCENT), loads.all());
    }

    /** The sustained load does not include such a mailbox. */
    private boolean isCostlyArrival(Mailbox mailbox) {
        return leadership.rates.hasArrivedWithin(mailbox, settings.overloadMs())
                && leadership.rates.estimateCostPercent(mailbox) >= MARGIN_PERCENT;
    }

    private double sumCostsPercent() {
        return leadership.state.getMailboxes().stream()
                .mapToDouble(leadership.rates::estimateCostPercent)
                .sum();
    }

    private BalancePlanner createPlanner(ShardLoad load, double costFactor, Predicate<Mailbox> isConsidered) {
        List<MailboxCost> costs = leadership.state.getMailboxes().stream()
                .filter(isConsidered.and(relocations::canRelocate))
                .map(mailbox -> new MailboxCost(mailbox.id, costFactor * leadership.rates.estimateCostPercent(mailbox)))
                .sorted(Comparator.comparingDouble(MailboxCost::percent).reversed())
                .toList();
        boolean hasPinnedTraffic = leadership.state.getMailboxes().stream()
                .anyMatch(mailbox -> !mailbox.isRelocatable && leadership.rates.estimateCostPercent(mailbox) > 0);
        return new BalancePlanner(load, costs, hasPinnedTraffic);
    }
}
