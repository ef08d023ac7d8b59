package io.postrider.server.node.leader;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Delay;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.routing.placement.PlacementRule;
import io.postrider.server.node.config.LeaderSettings;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.server.node.placement.LoopContext;
import io.postrider.server.node.support.Stopwatch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Estimates how well one replica leads its shard or would lead it, across its terms. See journal/design/leader-ranking.md. */
public final class ReplicaHealth {
    /** A short overload delays messages less than a change of leader, whose cost also spreads the overload. */
    private static final int TOLERATED_PRESSURE_DELAY_COUNT = 4;

    private static final int PREDECESSOR_DELAY_EXPIRY_MS = 300_000;
    private static final long RECONNECTION_MS_PER_NODE = 5;
    private static final int PEER_TIMEOUT_MS = 1000;

    /** What the shard of a whole site costs a one-core machine. */
    private static final int PACKED_SHARD_PERCENT = 40;

    final Hysteresis hysteresis;

    private final LoopContext loop;
    private final EventLoop eventLoop;
    private final Replica replica;
    private final LeaderSettings settings;
    private final Stopwatch predecessorDelayAge;

    private @Nullable Stopwatch ineligibleAge;
    private int predecessorDelayMs;

    public ReplicaHealth(LoopContext loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
        eventLoop = loop.getRouter().getLoop();
        settings = loop.getConfig().settings().leader();
        hysteresis = new Hysteresis(eventLoop, settings);
        predecessorDelayAge = new Stopwatch(eventLoop);
    }

    /** Call it at least once per second. */
    public void observeReplica(@Nullable ShardPlan plan) {
        if (loop.checkEligibility() == null) {
            ineligibleAge = null;
        } else if (ineligibleAge == null) {
            ineligibleAge = new Stopwatch(eventLoop);
        }
        NodeInfo leader = replica.getLeader();
        if (leader != null && plan != null) {
            hysteresis.observeLeader(
                    leader.id(), Locality.of(loop.getAddresses().resolveNode(leader), plan), plan.getDesiredLeaderId());
        }
    }

    /** A delay that another leader has had too comes from the shard's load, and is no reason to resign again. */
    public void recordPredecessorDelay(int delayMs) {
        predecessorDelayMs = delayMs;
        predecessorDelayAge.restart();
    }

    /** Requires leadership. */
    Ranking.LeaderHealth estimateAsLeader(ShardPlan plan, ReplicaStatus status, boolean isActive) {
        NodeInfo node = loop.getConfig().node();
        long loadDelayMs = predecessorDelayAge.getElapsedMs() < PREDECESSOR_DELAY_EXPIRY_MS ? predecessorDelayMs : 0;
        long pressureMs = TimeUnit.NANOSECONDS.toMillis(eventLoop.getPressureDelayNs());
        return new Ranking.LeaderHealth(
                Locality.of(node, plan),
                ineligibleAge == null || ineligibleAge.getElapsedMs() < settings.ineligibleMs(),
                new Delay(getCommitDelayMs(status, Delay::sustainedMs), getCommitDelayMs(status, Delay::highMs)),
                Math.max(settings.minDelayMs() + TOLERATED_PRESSURE_DELAY_COUNT * pressureMs, 2 * loadDelayMs)
                        + getReconnectionCostMs(),
                isActive ? computeMaxVoterPercent() : Integer.MAX_VALUE,
                hysteresis.getHoldMs(false) > 0);
    }

    /** On one core, a voter has room if the shard would leave it within the limit of placement, or less busy than this leader. */
    private int computeMaxVoterPercent() {
        MachineLoad load = loop.getConfig().load().get();
        return load.coreCount() == 1
                ? Math.max(PlacementRule.MAX_BUSY_PERCENT, load.meanPercent()) - PACKED_SHARD_PERCENT
                : Integer.MAX_VALUE;
    }

    /** The catalog's load follows its leader, and a successor must first accept a connection from each node. */
    private long getReconnectionCostMs() {
        return replica.getShardId() == ShardIds.CATALOG
                ? RECONNECTION_MS_PER_NODE
                        * loop.getRouter().getTopology().getSnapshot().getNodeCount()
                : 0;
    }

    /** Returns the delay of the leader itself or of its fastest voter, whichever is longer. */
    private int getCommitDelayMs(ReplicaStatus status, ToIntFunction<Delay> component) {
        return Math.max(
                component.applyAsInt(getLocalDelay()),
                status.followers().stream()
                        .filter(follower ->
                                follower.isVoter() && follower.silenceMs() < ReplicaStatus.SILENCE_TIMEOUT_MS)
                        .mapToInt(follower -> component.applyAsInt(follower.delay()))
                        .min()
                        .orElse(0));
    }

    /** Answers the leader, on a follower. */
    public void answerQuery(ClusterRequest.GetHealth query, Consumer<Response> responder) {
        if (query.isSlow()) {
            hysteresis.expectResignation();
        }
        NodeInfo peer = findOtherFollower();
        if (loop.isStopping()
                || loop.checkEligibility() != null
                || (query.isSlow() && (peer == null || !replica.isConnected()))) {
            responder.accept(new Failure(
                    ErrorCode.UNAVAILABLE, "this replica of shard " + replica.getShardId() + " cannot lead"));
        } else if (peer == null || !query.isSlow()) {
            responder.accept(describeHealth(0));
        } else {
            Stopwatch roundTrip = new Stopwatch(eventLoop);
            // A ping would wait for a check of the slow leader.
            loop.getRouter()
                    .callNode(
                            loop.getAddresses().resolveNode(peer),
                            replica.getShardId(),
                            new ClusterRequest.GetCachedPlan(),
                            PEER_TIMEOUT_MS,
                            response -> responder.accept(
                                    response instanceof Failure ? response : describeHealth(roundTrip.getElapsedMs())));
        }
    }

    private @Nullable NodeInfo findOtherFollower() {
        NodeInfo leader = replica.getLeader();
        if (leader == null) {
            return null;
        }
        List<NodeInfo> excluded = List.of(leader, loop.getConfig().node());
        return replica.getMembership().voters().stream()
                .filter(voter -> !voter.isIn(excluded))
                .findFirst()
                .orElse(null);
    }

    private Response describeHealth(long peerRoundTripMs) {
        Delay delay = getLocalDelay();
        return new ClusterResponse.Health(delay.sustainedMs(), delay.highMs(), peerRoundTripMs);
    }

    private Delay getLocalDelay() {
        return loop.getHost().getDelayMonitor().getDelay();
    }
}
