package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.replication.api.Delay;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicaStatus.Follower;
import io.postrider.server.node.support.Stopwatch;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a replica resign if its commits are delayed, for any cause, and the other voters would be much faster together.
 * See journal/design/slow-leaders.md.
 */
public final class SlowLeaderCheck {

    private static final Logger LOGGER = LoggerFactory.getLogger(SlowLeaderCheck.class);
    private static final int MIN_DELAY_MS = 40;
    private static final int MIN_GAIN_FACTOR = 4;
    private static final int TOLERATED_PRESSURE_DELAY_COUNT = 4;

    /** On a congested link the query waits behind the entries. */
    private static final int QUERY_TIMEOUT_MS = 30_000;

    private static final int PING_TIMEOUT_MS = 1000;
    private static final int SUBSTITUTE_DELAY_EXPIRY_MS = 300_000;

    private final LoopContext loop;
    private final Replica replica;
    private final Stopwatch substituteDelayAge;

    private int substituteDelayMs;
    private int openQueryCount;

    public SlowLeaderCheck(LoopContext loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
        substituteDelayAge = new Stopwatch(loop.getRouter().getLoop());
    }

    /** Returns the delay of the leader itself or of its fastest voter, whichever is longer. */
    static Delay getCommitDelay(LoopContext loop, ReplicaStatus status) {
        Delay local = loop.getHost().getDelayMonitor().getDelay();
        List<Delay> delays = status.followers().stream()
                .filter(follower -> follower.isVoter() && follower.silenceMs() < ReplicaStatus.SILENCE_TIMEOUT_MS)
                .map(Follower::delay)
                .toList();
        return new Delay(
                Math.max(
                        local.sustainedMs(),
                        delays.stream().mapToInt(Delay::sustainedMs).min().orElse(0)),
                Math.max(
                        local.highMs(),
                        delays.stream().mapToInt(Delay::highMs).min().orElse(0)));
    }

    /** The limit is half of that at which a leader resigns, so that leadership does not oscillate. */
    public static boolean isTooSlowToLead(Delay candidate, int leaderHighMs) {
        return candidate.sustainedMs() > Math.max(MIN_DELAY_MS, (long) MIN_GAIN_FACTOR * leaderHighMs) / 2;
    }

    /** A delay that another leader has had too comes from the shard's load, and is no reason to resign again. */
    public void recordSubstituteDelay(int delayMs) {
        substituteDelayMs = delayMs;
        substituteDelayAge.restart();
    }

    /** Requires leadership. */
    public void resignIfSlow() {
        ReplicaStatus status = replica.getStatus();
        long loadDelayMs = substituteDelayAge.getElapsedMs() < SUBSTITUTE_DELAY_EXPIRY_MS ? substituteDelayMs : 0;
        if (openQueryCount > 0
                || getCommitDelay(loop, status).sustainedMs()
                        < Math.max(MIN_DELAY_MS + getToleratedLoadDelayMs(), 2 * loadDelayMs)) {
            return;
        }
        List<Follower> voters =
                status.followers().stream().filter(Follower::isVoter).toList();
        Map<Follower, Integer> latenciesMs = new LinkedHashMap<>();
        openQueryCount = voters.size();
        for (Follower voter : voters) {
            callNode(voter.node(), new ClusterRequest.EstimateCommitLatency(), QUERY_TIMEOUT_MS, response -> {
                if (response instanceof ClusterResponse.CommitLatency latency) {
                    latenciesMs.put(voter, latency.latencyMs());
                }
                if (--openQueryCount == 0 && latenciesMs.size() == voters.size()) {
                    compareLatencies(latenciesMs);
                }
            });
        }
    }

    /** A short overload delays messages less than a change of leader, whose cost also spreads the overload. */
    private long getToleratedLoadDelayMs() {
        return TOLERATED_PRESSURE_DELAY_COUNT
                * TimeUnit.NANOSECONDS.toMillis(loop.getRouter().getLoop().getPressureDelayNs());
    }

    /** Answers, on a follower, with its own delay plus the round trip to another follower. */
    public void estimateCommitLatency(Consumer<Response> responder) {
        NodeInfo leader = replica.getLeader();
        long ownId = loop.getConfig().node().id();
        NodeInfo other = replica.getMembership().voters().stream()
                .filter(voter -> leader != null && voter.id() != leader.id() && voter.id() != ownId)
                .findFirst()
                .orElse(null);
        if (other == null || !replica.isConnected() || loop.checkEligibility() != null || loop.isStopping()) {
            responder.accept(new Failure(
                    ErrorCode.UNAVAILABLE, "this replica of shard " + replica.getShardId() + " cannot lead"));
            return;
        }
        Stopwatch roundTrip = new Stopwatch(loop.getRouter().getLoop());
        // A ping would wait for a check of the slow leader.
        callNode(other, new ClusterRequest.GetCachedPlan(), PING_TIMEOUT_MS, response -> {
            long latencyMs = roundTrip.getElapsedMs()
                    + loop.getHost().getDelayMonitor().getDelay().highMs();
            responder.accept(
                    response instanceof Failure
                            ? response
                            : new ClusterResponse.CommitLatency(Math.clamp(latencyMs, 0, Integer.MAX_VALUE)));
        });
    }

    private void compareLatencies(Map<Follower, Integer> latenciesMs) {
        int baseRoundTripMs = latenciesMs.keySet().stream()
                .mapToInt(Follower::baseRoundTripMs)
                .min()
                .orElseThrow();
        long otherDelayMs = (long) Collections.max(latenciesMs.values()) - baseRoundTripMs;
        int delayMs = getCommitDelay(loop, replica.getStatus()).sustainedMs();
        if (delayMs < Math.max(MIN_DELAY_MS, MIN_GAIN_FACTOR * otherDelayMs)) {
            return;
        }
        // The fastest voter may lack entries, which a congested link would never let it fetch.
        for (Follower voter : latenciesMs.keySet().stream()
                .sorted(Comparator.comparing(latenciesMs::get))
                .toList()) {
            if (replica.transferLeadership(voter.node().id())) {
                LOGGER.warn(
                        "Shard {}: commits are delayed by {} ms; transferring leadership to {}",
                        replica.getShardId(),
                        delayMs,
                        voter.node().getName());
                return;
            }
        }
    }

    private void callNode(NodeInfo node, Request request, int timeoutMs, Consumer<Response> callback) {
        loop.getRouter()
                .callNode(loop.getAddresses().resolveNode(node), replica.getShardId(), request, timeoutMs, callback);
    }
}
