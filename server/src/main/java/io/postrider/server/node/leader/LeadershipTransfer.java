package io.postrider.server.node.leader;

import io.postrider.core.log.ShardService;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Replica;
import io.postrider.routing.access.Router;
import io.postrider.routing.placement.PlacementRule;
import io.postrider.server.node.placement.LoopContext;
import io.postrider.server.node.serving.HostedShard;
import io.postrider.server.node.support.Stopwatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For one term of a shard's leader, carries out a planned transfer: it waits for the hold, warms the target, and commits the open runs. */
final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);

    /** Includes the time in which the follower compiles the shard's handlers. */
    private static final int OFFER_TIMEOUT_MS = 20_000;

    /** A transfer that fails has paused the shard, so attempts become rare. */
    private static final Backoff OFFER_BACKOFF = new Backoff(250, 10_000);

    /** A node that has just started can serve this rate before its code is compiled. */
    private static final int COLD_MESSAGES_PER_SECOND = 2000;

    /** Below this rate, the successor repeats the uncommitted runs within milliseconds. */
    private static final int MIN_HANDOVER_MESSAGES_PER_SECOND = 200;

    /** Callers learn of the successor this long before a hold ends. */
    private static final int ANNOUNCEMENT_MS = 2000;

    /** A busy shard waits this long for a target whose only core is occupied, as by the start of its nodes. */
    private static final int HEADROOM_TIMEOUT_MS = 20_000;

    private final LoopContext loop;
    private final Replica replica;
    private final HostedShard shard;
    private final Hysteresis hysteresis;
    private final Stopwatch termAge;
    private final Stopwatch targetAge;
    private final long initialMessageCount;
    private @Nullable Cancellable pendingOffer;
    private long targetId;
    private long warmUpMs;
    private long holdMs;
    private boolean isShardBusy;
    private boolean lacksHeadroom;
    private int transferCount;

    LeadershipTransfer(LoopContext loop, Replica replica, HostedShard shard, Hysteresis hysteresis) {
        this.loop = loop;
        this.replica = replica;
        this.shard = shard;
        this.hysteresis = hysteresis;
        termAge = new Stopwatch(loop.getRouter().getLoop());
        targetAge = new Stopwatch(loop.getRouter().getLoop());
        initialMessageCount = countAcceptedMessages();
    }

    void cancelTransfer() {
        if (pendingOffer != null) {
            pendingOffer.cancel();
            pendingOffer = null;
        }
        targetId = 0;
        shard.announceSuccessor(0);
    }

    /** Call it repeatedly for as long as {@code target} is the best voter. {@code targetPercent} is the load of its machine. */
    void advanceTransfer(NodeInfo target, int targetPercent, ShardPlan plan, int sustainedDelayMs) {
        boolean isFirstOffer = targetId != target.id();
        if (isFirstOffer) {
            cancelTransfer();
            targetId = target.id();
            targetAge.restart();
            isShardBusy = isRateAbove(COLD_MESSAGES_PER_SECOND);
            warmUpMs = isShardBusy ? loop.getConfig().settings().warmUpMs() : 0;
            holdMs = hysteresis.getHoldMs(isShardBusy);
        }
        lacksHeadroom = isShardBusy
                && loop.getConfig().load().get().coreCount() == 1
                && targetPercent > PlacementRule.MAX_BUSY_PERCENT;
        if (targetAge.getElapsedMs() >= holdMs - ANNOUNCEMENT_MS) {
            shard.announceSuccessor(target.id());
        }
        // The first offer makes the node compile the handlers during the warm-up.
        if (pendingOffer == null && (isFirstOffer || isDue())) {
            offerLeadership(
                    target,
                    new ClusterRequest.OfferLeadership(plan.version(), sustainedDelayMs),
                    isFirstOffer && getWaitMs() <= ShardService.HANDOVER_MS);
        }
    }

    private boolean isRateAbove(int messagesPerSecond) {
        return (countAcceptedMessages() - initialMessageCount) * 1000 > messagesPerSecond * termAge.getElapsedMs();
    }

    private boolean isDue() {
        return targetAge.getElapsedMs() >= getWaitMs();
    }

    private long getWaitMs() {
        return Math.max(Math.max(warmUpMs, holdMs), lacksHeadroom ? HEADROOM_TIMEOUT_MS : 0);
    }

    private long countAcceptedMessages() {
        ShardReport report = shard.readShardReport();
        return report == null ? 0 : report.totals().acceptedMessages();
    }

    /** With {@code startsHandover}, this leader commits its runs while the target starts its worker. */
    private void offerLeadership(NodeInfo target, ClusterRequest offer, boolean startsHandover) {
        Router router = loop.getRouter();
        Stopwatch offerAge = new Stopwatch(router.getLoop());
        if (startsHandover) {
            shard.prepareHandover();
        }
        shard.logClock();
        pendingOffer = router.callNode(target, replica.getShardId(), offer, OFFER_TIMEOUT_MS, response -> {
            if (!(response instanceof Response.Done) || !isDue()) {
                scheduleNextOffer();
            } else if (isRateAbove(MIN_HANDOVER_MESSAGES_PER_SECOND)) {
                long delayMs = ShardService.HANDOVER_MS;
                if (startsHandover && offerAge.getElapsedMs() < ShardService.HANDOVER_TIMEOUT_MS) {
                    delayMs = Math.max(0, delayMs - offerAge.getElapsedMs());
                } else {
                    shard.prepareHandover();
                }
                pendingOffer = router.getLoop().schedule(delayMs, TimeUnit.MILLISECONDS, () -> startTransfer(target));
            } else {
                startTransfer(target);
            }
        });
    }

    private void startTransfer(NodeInfo target) {
        scheduleNextOffer();
        if (replica.transferLeadership(target.id())) {
            transferCount++;
            LOGGER.info("Shard {}: transferring leadership to {}", replica.getShardId(), target.getName());
        }
    }

    private void scheduleNextOffer() {
        pendingOffer =
                OFFER_BACKOFF.scheduleRetry(loop.getRouter().getLoop(), transferCount, () -> pendingOffer = null);
    }
}
