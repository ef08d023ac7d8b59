package io.postrider.server.node.placement;

import io.postrider.core.log.ShardService;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Delay;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicaStatus.Follower;
import io.postrider.routing.access.Router;
import io.postrider.server.node.serving.HostedShard;
import io.postrider.server.node.support.Stopwatch;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For one term of a shard's leader, hands leadership to a delegate, or to the preferred node once that has kept up for long enough. */
public final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);

    /** Includes the time in which the follower compiles the shard's handlers. */
    private static final int OFFER_TIMEOUT_MS = 20_000;

    /** A transfer that fails has paused the shard, so attempts become rare. */
    private static final Backoff OFFER_BACKOFF = new Backoff(250, 10_000);

    /** A node that has just started can serve this rate before its code is compiled. */
    private static final int COLD_MESSAGES_PER_SECOND = 2000;

    /** Below this rate, the successor repeats the uncommitted runs within milliseconds. */
    private static final int MIN_HANDOVER_MESSAGES_PER_SECOND = 200;

    /** A pause of this length restarts the wait of a node that has failed repeatedly. */
    private static final int MIN_PAUSE_MS = 100;

    private static final int DELEGATE_OFFER_INTERVAL_MS = 1000;

    private final LoopContext loop;
    private final Replica replica;
    private final HostedShard shard;
    private final ReturnBackoff backoff;
    private final Delegation delegation;
    private @Nullable Stopwatch caughtUpAge;
    private @Nullable Cancellable pendingOffer;
    private final Stopwatch termAge;
    private final long initialMessageCount;
    private long targetId;
    private long warmUpMs;
    private int transferCount;
    private boolean isDelegate;

    public LeadershipTransfer(
            LoopContext loop, Replica replica, HostedShard shard, ReturnBackoff backoff, Delegation delegation) {
        this.delegation = delegation;
        this.backoff = backoff;
        this.loop = loop;
        this.replica = replica;
        this.shard = shard;
        termAge = new Stopwatch(loop.getRouter().getLoop());
        initialMessageCount = countAcceptedMessages();
    }

    /** Starts a transfer to the best voter that has caught up, if there is one. */
    public static void resignLeadership(Replica replica, @Nullable ShardPlan plan) {
        List<Long> desiredIds = plan == null ? List.of() : NodeInfo.listIds(plan.desired());
        replica.getStatus().followers().stream()
                .filter(follower -> follower.isVoter() && follower.isCaughtUp())
                .map(follower -> follower.node().id())
                .max(Comparator.comparingInt(desiredIds.reversed()::indexOf))
                .ifPresent(replica::transferLeadership);
    }

    public void stop() {
        if (pendingOffer != null) {
            pendingOffer.cancel();
            pendingOffer = null;
        }
        caughtUpAge = null;
        isDelegate = false;
    }

    /** Returns whether the preferred node has declined the latest offer because its machine is busy. */
    public boolean isDelegate() {
        return isDelegate;
    }

    public void delegateIfBusy(ShardPlan plan) {
        NodeInfo target = pendingOffer == null ? delegation.findDelegate(plan) : null;
        if (target != null) {
            offerLeadership(target, plan, false, () -> true, () -> delegation.tryStartDelegation(plan));
        }
    }

    void returnLeadership(ShardPlan plan, ReplicaStatus status) {
        Follower target = status.followers().stream()
                .filter(follower -> follower.isVoter() && follower.node().id() == plan.getDesiredLeaderId())
                .filter(follower -> follower.silenceMs() < ReplicaStatus.SILENCE_TIMEOUT_MS)
                .findAny()
                .orElseGet(() -> delegation.findSubstitute(plan, status));
        Delay ownDelay = SlowLeaderCheck.getCommitDelay(loop, status);
        if (target != null && isUnfit(target, ownDelay)) {
            target = null;
        }
        boolean isPreferred =
                plan.getDesiredLeaderId() == loop.getConfig().node().id();
        long nextTargetId =
                target == null ? plan.getDesiredLeaderId() : target.node().id();
        if ((target == null && !isPreferred) || targetId != nextTargetId) {
            targetId = nextTargetId;
            stop();
        }
        if (target == null || !target.isCaughtUp()) {
            return;
        }
        boolean isFirstOffer = caughtUpAge == null;
        if (isFirstOffer) {
            caughtUpAge = new Stopwatch(loop.getRouter().getLoop());
            boolean isBusy = isRateAbove(COLD_MESSAGES_PER_SECOND);
            warmUpMs = Math.max(
                    isBusy ? backoff.getBusyShardDelayMs() : backoff.getDelayMs(),
                    isBusy ? loop.getConfig().settings().warmUpMs() : 0);
        }
        // The first offer makes the node compile the handlers during the warm-up.
        if (pendingOffer == null && (isFirstOffer || isDelegate || isTargetWarm())) {
            offerLeadership(
                    loop.getAddresses().resolveNode(target.node()),
                    plan,
                    isFirstOffer && warmUpMs <= ShardService.HANDOVER_MS,
                    this::isTargetWarm,
                    () -> {
                        if (nextTargetId != plan.getDesiredLeaderId()) {
                            delegation.recordSubstitution();
                        }
                        return true;
                    });
        }
    }

    private boolean isUnfit(Follower target, Delay ownDelay) {
        return SlowLeaderCheck.isTooSlowToLead(target.delay(), ownDelay.highMs())
                || (backoff.getDelayMs() > 0
                        && target.delay().highMs() > Math.max(MIN_PAUSE_MS, 2L * ownDelay.highMs()));
    }

    private boolean isRateAbove(int messagesPerSecond) {
        return (countAcceptedMessages() - initialMessageCount) * 1000 > messagesPerSecond * termAge.getElapsedMs();
    }

    private boolean isTargetWarm() {
        return caughtUpAge != null && caughtUpAge.getElapsedMs() >= warmUpMs;
    }

    private long countAcceptedMessages() {
        ShardReport report = shard.readShardReport();
        return report == null ? 0 : report.totals().acceptedMessages();
    }

    /** With {@code startsHandover}, this leader commits its runs while the target starts its worker. */
    private void offerLeadership(
            NodeInfo target,
            ShardPlan plan,
            boolean startsHandover,
            BooleanSupplier isDue,
            BooleanSupplier confirmTransfer) {
        Delay delay = SlowLeaderCheck.getCommitDelay(loop, replica.getStatus());
        ClusterRequest offer = new ClusterRequest.OfferLeadership(
                plan.version(),
                delay.sustainedMs(),
                delay.highMs(),
                loop.getConfig().load().get().busyPercent());
        Router router = loop.getRouter();
        Stopwatch offerAge = new Stopwatch(router.getLoop());
        if (startsHandover) {
            shard.prepareHandover();
        }
        shard.logClock();
        pendingOffer = router.callNode(target, replica.getShardId(), offer, OFFER_TIMEOUT_MS, response -> {
            isDelegate = response instanceof ClusterResponse.Delegated;
            if (isDelegate) {
                pendingOffer = router.getLoop()
                        .schedule(DELEGATE_OFFER_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> pendingOffer = null);
            } else if (!(response instanceof Response.Done) || !isDue.getAsBoolean()) {
                scheduleNextOffer();
            } else if (isRateAbove(MIN_HANDOVER_MESSAGES_PER_SECOND)) {
                long delayMs = ShardService.HANDOVER_MS;
                if (startsHandover && offerAge.getElapsedMs() < ShardService.HANDOVER_TIMEOUT_MS) {
                    delayMs = Math.max(0, delayMs - offerAge.getElapsedMs());
                } else {
                    shard.prepareHandover();
                }
                pendingOffer = router.getLoop()
                        .schedule(delayMs, TimeUnit.MILLISECONDS, () -> startTransfer(target, confirmTransfer));
            } else {
                startTransfer(target, confirmTransfer);
            }
        });
    }

    private void startTransfer(NodeInfo target, BooleanSupplier confirmTransfer) {
        scheduleNextOffer();
        if (confirmTransfer.getAsBoolean() && replica.transferLeadership(target.id())) {
            transferCount++;
            LOGGER.info("Shard {}: transferring leadership to {}", replica.getShardId(), target.getName());
        }
    }

    private void scheduleNextOffer() {
        pendingOffer =
                OFFER_BACKOFF.scheduleRetry(loop.getRouter().getLoop(), transferCount, () -> pendingOffer = null);
    }
}
