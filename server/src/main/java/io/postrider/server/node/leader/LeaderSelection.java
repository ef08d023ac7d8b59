package io.postrider.server.node.leader;

import io.postrider.core.log.ShardService;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse.Health;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Delay;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicaStatus.Follower;
import io.postrider.server.node.leader.Ranking.Criterion;
import io.postrider.server.node.leader.Ranking.LeaderHealth;
import io.postrider.server.node.leader.Ranking.Verdict;
import io.postrider.server.node.leader.Ranking.VoterHealth;
import io.postrider.server.node.placement.LoopContext;
import io.postrider.server.node.serving.HostedShard;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For one term of a shard's leader, passes the leadership to the best voter that {@link Ranking} prefers. Only a voter that would
 * win in the best case is asked for its health, so a settled shard sends nothing.
 */
public final class LeaderSelection {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderSelection.class);
    private static final long UNKNOWN_DELAY_MS = Integer.MAX_VALUE;

    private final LoopContext loop;
    private final Replica replica;
    private final ShardService service;
    private final ReplicaHealth health;
    private final Supplier<ShardPlan> planSource;
    private final HealthQueries queries;
    private final LeadershipTransfer transfer;
    private boolean isStopped;

    private record Voter(NodeInfo node, Locality locality, Follower follower) {
        /** Assumes the best of what only the voter itself knows. */
        VoterHealth estimateBestCase() {
            return new VoterHealth(locality, true, follower.delay(), UNKNOWN_DELAY_MS, follower.cpuPercent());
        }

        VoterHealth estimateHealth(Health answer) {
            Delay seen = follower.delay();
            return new VoterHealth(
                    locality,
                    true,
                    new Delay(Math.max(seen.sustainedMs(), answer.sustainedDelayMs()), seen.highMs()),
                    UNKNOWN_DELAY_MS,
                    follower.cpuPercent());
        }
    }

    public LeaderSelection(
            LoopContext loop,
            Replica replica,
            HostedShard shard,
            ShardService service,
            ReplicaHealth health,
            Supplier<ShardPlan> planSource) {
        this.loop = loop;
        this.replica = replica;
        this.service = service;
        this.health = health;
        this.planSource = planSource;
        queries = new HealthQueries(loop.getRouter(), replica.getShardId(), this::selectLeader);
        transfer = new LeadershipTransfer(loop, replica, shard, health.hysteresis);
    }

    public void stop() {
        isStopped = true;
        queries.cancelQueries();
        transfer.cancelTransfer();
    }

    public void selectLeader() {
        ShardPlan plan = planSource.get();
        ReplicaStatus status = replica.getStatus();
        LeaderHealth leader = health.estimateAsLeader(plan, status, service.isActive());
        List<Voter> voters = status.followers().stream()
                .filter(Follower::isVoter)
                .map(follower -> {
                    NodeInfo node = loop.getAddresses().resolveNode(follower.node());
                    return new Voter(node, Locality.of(node, plan), follower);
                })
                .sorted(Comparator.comparing(Voter::locality)
                        .thenComparingInt(voter -> voter.follower().cpuPercent()))
                .toList();
        Verdict bestCase = Ranking.rankVoter(leader, describeSuccessor(0));
        if (bestCase.isUrgent()) {
            resignLeadership(leader, voters, bestCase);
        }
        if (!isStopped && !pursueBetterVoter(leader, voters, plan)) {
            transfer.cancelTransfer();
        }
    }

    private void resignLeadership(LeaderHealth leader, List<Voter> voters, Verdict cause) {
        boolean isSlow = cause.criterion() == Criterion.DELAY;
        Map<Voter, Health> answers = new LinkedHashMap<>();
        boolean isComplete = true;
        for (Voter voter : voters) {
            // A slow leader's voters may lack entries, which a congested link would never let them fetch.
            Response answer = isSlow || voter.follower().isCaughtUp()
                    ? queries.pollAnswer(voter.node(), new ClusterRequest.GetHealth(isSlow))
                    : Response.DONE;
            isComplete &= answer != null;
            if (answer instanceof Health voterHealth) {
                answers.put(voter, voterHealth);
            }
        }
        // A slow node or a full disk cannot be part of the successor's quorum.
        int requiredCount = isSlow ? voters.size() : loop.getHost().isDiskFull() ? 2 : 1;
        if (!isComplete
                || answers.size() < Math.max(1, requiredCount)
                || !Ranking.rankVoter(leader, describeSuccessor(estimateCommitDelayMs(answers)))
                        .isUrgent()) {
            return;
        }
        for (Voter voter : answers.keySet()) {
            if (replica.transferLeadership(voter.node().id())) {
                Failure failure = loop.checkEligibility();
                LOGGER.warn(
                        "Shard {}: {}; transferring leadership to {}",
                        replica.getShardId(),
                        failure != null
                                ? failure.message()
                                : "commits are delayed by " + leader.delay().sustainedMs() + " ms",
                        voter.node().getName());
                return;
            }
        }
    }

    /** A leader that harms its shard accepts a successor anywhere, and its own view of the voters' delays means nothing. */
    private static VoterHealth describeSuccessor(long commitDelayMs) {
        return new VoterHealth(Locality.ELSEWHERE, true, new Delay(0, 0), commitDelayMs, 0);
    }

    private static long estimateCommitDelayMs(Map<Voter, Health> answers) {
        long latencyMs = answers.values().stream()
                .mapToLong(answer -> answer.peerRoundTripMs() + answer.highDelayMs())
                .max()
                .orElseThrow();
        return latencyMs
                - answers.keySet().stream()
                        .mapToInt(voter -> voter.follower().baseRoundTripMs())
                        .min()
                        .orElseThrow();
    }

    /** Returns whether a transfer is under way, or waits for a voter that may be better. */
    private boolean pursueBetterVoter(LeaderHealth leader, List<Voter> voters, ShardPlan plan) {
        Membership membership = replica.getMembership();
        if (loop.isStopping()) {
            return false;
        }
        if (!membership.learners().isEmpty() || membership.voters().size() > plan.getVoterCount()) {
            return true;
        }
        for (Voter voter : voters) {
            Verdict bestCase = Ranking.rankVoter(leader, voter.estimateBestCase());
            if (voter.follower().silenceMs() >= ReplicaStatus.SILENCE_TIMEOUT_MS
                    || !bestCase.prefersVoter()
                    || bestCase.isUrgent()) {
                continue;
            }
            Response answer = voter.follower().isCaughtUp()
                    ? queries.pollAnswer(voter.node(), new ClusterRequest.GetHealth(false))
                    : null;
            if (answer == null) {
                return true;
            }
            if (answer instanceof Health voterHealth
                    && Ranking.rankVoter(leader, voter.estimateHealth(voterHealth))
                            .prefersVoter()) {
                transfer.advanceTransfer(
                        voter.node(),
                        voter.follower().cpuPercent(),
                        plan,
                        leader.delay().sustainedMs());
                return true;
            }
        }
        return false;
    }
}
