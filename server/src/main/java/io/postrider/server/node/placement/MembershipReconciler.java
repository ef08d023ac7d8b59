package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.history.HistoryState;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicaStatus.Follower;
import io.postrider.replication.raft.Memberships;
import io.postrider.server.history.HistoryReplica;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.support.Stopwatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For one term of a shard's leader, moves the membership toward the plan and replaces lost replicas, without the catalog.
 *
 * <p>A voter is removed only after its successor has caught up and votes, even if it is silent. It may return, and the
 * leader cannot know that the others will survive the change. Every membership thus tolerates the loss of one machine.
 */
public final class MembershipReconciler {

    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipReconciler.class);
    private static final int LEARNER_TIMEOUT_MS = 10_000;
    private static final int SEARCH_INTERVAL_MS = 2000;

    /** Machines that are started together come up at different times, so a new process waits this many repair delays. */
    private static final int START_UP_DELAY_COUNT = 6;

    /** A voter that has announced its stop gets this many repair delays for a restart or reboot. */
    private static final int RESTART_DELAY_COUNT = 12;

    private final LoopContext loop;
    private final NodeConfig config;
    private final Replica replica;
    private final StateMachine stateMachine;
    private final Stopwatch lastSearchAge;
    private final Stopwatch leadershipAge;

    private @Nullable Stopwatch learnerCaughtUpAge;
    private long lastSearchPlanVersion = -1;

    /** A node with a hung disk answers pings, so the next search for a substitute skips it. */
    private long failedLearnerId;

    /** Why the last search found no substitute, if a candidate had too little heap. */
    private @Nullable String heapProblem;

    private boolean isSearching;
    private boolean isSiteLimited;
    private boolean isStopped;

    /** In ascending order of how much the shard gains from replacing a node. */
    private enum Fitness {
        DESIRED,
        SUBSTITUTE,
        LEAVING,
        LOST
    }

    public MembershipReconciler(LoopContext loop, Replica replica, StateMachine stateMachine) {
        this.stateMachine = stateMachine;
        this.loop = loop;
        this.replica = replica;
        config = loop.getConfig();
        lastSearchAge = new Stopwatch(loop.getRouter().getLoop());
        leadershipAge = new Stopwatch(loop.getRouter().getLoop());
    }

    public static List<NodeInfo> listSilentNodes(ReplicaStatus status) {
        return listSilentNodes(status, ReplicaStatus.SILENCE_TIMEOUT_MS);
    }

    private static List<NodeInfo> listSilentNodes(ReplicaStatus status, int minSilenceMs) {
        return status.followers().stream()
                .filter(follower -> follower.silenceMs() >= minSilenceMs)
                .map(Follower::node)
                .toList();
    }

    /** Returns null unless a repair or drain waits for a node with enough heap. */
    public @Nullable String findProblem() {
        return heapProblem;
    }

    public void stop() {
        isStopped = true;
    }

    public List<Long> listAwaitedIds(ShardPlan plan) {
        Membership membership = replica.getMembership();
        List<Long> nodeIds = new ArrayList<>(NodeInfo.listIds(plan.desired()));
        nodeIds.removeAll(NodeInfo.listIds(membership.voters()));
        if (plan.getDesiredLeaderId() != config.node().id()) {
            nodeIds.add(plan.getDesiredLeaderId());
        }
        if (!membership.learners().isEmpty()
                || membership.version() != plan.membership().version()
                || hasSurplus(plan)) {
            nodeIds.add(config.node().id());
        }
        return nodeIds;
    }

    /** Starts a transfer to the voter that has caught up and comes first in {@code plan}, because this replica must leave. */
    public void resignLeadership(ShardPlan plan) {
        List<Long> desiredIds = NodeInfo.listIds(plan.desired());
        replica.getStatus().followers().stream()
                .filter(follower -> follower.isVoter() && follower.isCaughtUp())
                .map(follower -> follower.node().id())
                .max(Comparator.comparingInt(desiredIds.reversed()::indexOf))
                .ifPresent(replica::transferLeadership);
    }

    /** Starts at most one step. The replica refuses it while an earlier one is in progress. */
    public void reconcileShard(ShardPlan plan) {
        if (loop.isStopping()) {
            return;
        }
        ReplicaStatus status = replica.getStatus();
        List<NodeInfo> voters = replica.getMembership().voters();
        Follower learner = status.followers().stream()
                .filter(follower -> follower.node().isIn(replica.getMembership().learners()))
                .findFirst()
                .orElse(null);
        if (learner == null) {
            learnerCaughtUpAge = null;
        }
        if (learner != null) {
            advanceLearner(plan, status, learner);
        } else if (hasSurplus(plan)) {
            NodeInfo surplus = chooseSurplus(plan, status, resolveVoters(), null);
            removeMember(plan, surplus == null ? voters.getLast() : surplus);
        } else {
            searchCandidate(plan, status);
        }
    }

    private boolean hasSurplus(ShardPlan plan) {
        Membership membership = replica.getMembership();
        int voterCount = membership.voters().size();
        return voterCount > plan.getVoterCount()
                || (voterCount > Membership.REPLICA_COUNT
                        && (countDomains(resolveVoters()) < voterCount
                                || !Memberships.listJointQuorum(membership, getFailureDomain())
                                        .isEmpty()));
    }

    private FailureDomain getFailureDomain() {
        return config.failureDomain().resolveForShard(replica.getShardId());
    }

    private int countDomains(List<NodeInfo> nodes) {
        return getFailureDomain().selectIndependent(nodes, nodes.size()).size();
    }

    /** Returns how many of the voters that stay may be silent during a promotion, which can raise the quorum. */
    private int getSilentVoterLimit() {
        return replica.getMembership().voters().size() > Membership.REPLICA_COUNT ? 1 : 0;
    }

    private void advanceLearner(ShardPlan plan, ReplicaStatus status, Follower learner) {
        NodeInfo node = learner.node();
        if (learner.silenceMs() >= LEARNER_TIMEOUT_MS || getFitness(plan, status, node) == Fitness.LOST) {
            failedLearnerId = node.id();
            removeMember(plan, node);
        } else if (!isImprovement(plan, status, node)) {
            removeMember(plan, node);
        } else if (learner.isCaughtUp()) {
            NodeInfo predecessor = canGrow(plan, status, node) ? null : choosePredecessor(plan, status, node);
            if (predecessor == null || isHistorySafe(plan, status, node, predecessor)) {
                promoteLearner(plan, status, node, predecessor);
            }
        }
    }

    /** A planned change must not reduce the history. The repair of a silent voter never waits, because live sends need the quorum. */
    private boolean isHistorySafe(ShardPlan plan, ReplicaStatus status, NodeInfo learner, NodeInfo predecessor) {
        HistoryReplica history = loop.getHistory().findReplica(replica.getShardId());
        return history == null
                || predecessor.isIn(listSilentNodes(status, config.settings().repairDelayMs()))
                || getFitness(plan, status, predecessor) == Fitness.LOST
                || history.checkMember(learner) == HistoryState.COMPLETE;
    }

    private void promoteLearner(ShardPlan plan, ReplicaStatus status, NodeInfo node, @Nullable NodeInfo predecessor) {
        if (learnerCaughtUpAge == null) {
            learnerCaughtUpAge = new Stopwatch(loop.getRouter().getLoop());
            // The followers of an idle shard would otherwise take up to a second to respond.
            replica.confirmLeadership(() -> {});
        }
        // A fourth voter raises the quorum, so those that stay must have responded since the learner caught up.
        long maxSilenceMs = Math.min(learnerCaughtUpAge.getElapsedMs(), ReplicaStatus.SILENCE_TIMEOUT_MS);
        if (status.followers().stream()
                        .filter(follower ->
                                predecessor == null || follower.node().id() != predecessor.id())
                        .filter(follower -> follower.silenceMs() >= maxSilenceMs)
                        .count()
                > getSilentVoterLimit()) {
            return;
        }
        if (predecessor != null && predecessor.id() == config.node().id()) {
            // Transferring first keeps the time with four voters short.
            resignLeadership(plan);
        } else if (replica.promoteLearner(node.id())) {
            LOGGER.info("Shard {}: promoting {}", replica.getShardId(), node.getName());
        }
    }

    private void removeMember(ShardPlan plan, NodeInfo node) {
        if (node.id() == config.node().id()) {
            resignLeadership(plan);
        } else if (replica.removeMember(node.id())) {
            LOGGER.info("Shard {}: removing {}", replica.getShardId(), node.getName());
        }
    }

    private void searchCandidate(ShardPlan plan, ReplicaStatus status) {
        List<NodeInfo> voters = replica.getMembership().voters();
        // Moves to the preferred node wait until it is a voter again.
        boolean isUrgent =
                !plan.desired().isEmpty() && !plan.desired().getFirst().isIn(voters);
        if (isSearching
                || (!isUrgent
                        && lastSearchPlanVersion == plan.version()
                        && lastSearchAge.getElapsedMs() < SEARCH_INTERVAL_MS)) {
            return;
        }
        boolean needsSubstitute =
                voters.size() < plan.getVoterCount() || voters.stream().anyMatch(voter -> isUnfit(plan, status, voter));
        heapProblem = needsSubstitute ? heapProblem : null;
        if (!needsSubstitute && plan.desired().stream().allMatch(node -> node.isIn(voters))) {
            return;
        }
        isSearching = true;
        isSiteLimited = needsSubstitute && !ShardIds.isDataShard(replica.getShardId());
        CandidateSearch search = new CandidateSearch(
                config.node(),
                loop.getRouter(),
                plan,
                new ClusterRequest.ReserveReplica(stateMachine.getHeapBytes(), stateMachine.getHeapUsage()),
                node -> !isStopped
                        && !(needsSubstitute && node.id() == failedLearnerId)
                        && isImprovement(plan, replica.getStatus(), node)
                        && !(isSiteLimited && exceedsSiteLimit(plan, node)));
        if (needsSubstitute) {
            findSubstitute(plan, search);
        } else {
            search.findNode(plan.desired(), node -> onSearchResult(plan, node));
        }
    }

    private void findSubstitute(ShardPlan plan, CandidateSearch search) {
        search.findAnyNode(plan.desired(), node -> {
            if (node == null && isSiteLimited) {
                isSiteLimited = false;
                findSubstitute(plan, search);
                return;
            }
            String refusal = node == null ? search.findRefusal() : null;
            heapProblem = refusal == null
                    ? null
                    : "shard " + replica.getShardId()
                            + " needs a new replica, which fits on no node; add a machine, or delete mailboxes. On "
                            + refusal;
            if (node == null && !isStopped) {
                removeUnfitVoter(plan);
            }
            onSearchResult(plan, node);
        });
    }

    /** Returns whether {@code substitute} would give its site a quorum. */
    private boolean exceedsSiteLimit(ShardPlan plan, NodeInfo substitute) {
        ReplicaStatus status = replica.getStatus();
        List<NodeInfo> staying = resolveVoters().stream()
                .filter(voter -> !isUnfit(plan, status, voter))
                .toList();
        return !substitute.isIn(plan.desired()) && substitute.countInSameSite(staying) >= plan.getVoterCount() / 2;
    }

    /** A rebooted voter waits for every member, so above three voters one that has no successor is removed too. */
    private void removeUnfitVoter(ShardPlan plan) {
        ReplicaStatus status = replica.getStatus();
        List<NodeInfo> voters = resolveVoters();
        NodeInfo surplus = voters.size() > Membership.REPLICA_COUNT ? chooseSurplus(plan, status, voters, null) : null;
        if (surplus != null && isUnfit(plan, status, surplus)) {
            removeMember(plan, surplus);
        }
    }

    private boolean isUnfit(ShardPlan plan, ReplicaStatus status, NodeInfo voter) {
        return getFitness(plan, status, voter).compareTo(Fitness.SUBSTITUTE) > 0;
    }

    private void onSearchResult(ShardPlan plan, @Nullable NodeInfo node) {
        if (node == null) {
            finishSearch(plan, null);
        } else {
            replica.compactLog(() -> finishSearch(plan, isStopped ? null : node));
        }
    }

    private void finishSearch(ShardPlan plan, @Nullable NodeInfo node) {
        failedLearnerId = 0;
        isSearching = false;
        lastSearchPlanVersion = plan.version();
        lastSearchAge.restart();
        if (node != null && replica.getMembership().learners().isEmpty() && replica.addLearner(node)) {
            LOGGER.info("Shard {}: adding {} on {}", replica.getShardId(), node.getName(), node.machine());
        }
    }

    private boolean isImprovement(ShardPlan plan, ReplicaStatus status, NodeInfo candidate) {
        List<NodeInfo> voters = replica.getMembership().voters();
        if (candidate.isIn(voters)) {
            return false;
        }
        return canGrow(plan, status, candidate)
                || (voters.size() >= Membership.REPLICA_COUNT && choosePredecessor(plan, status, candidate) != null);
    }

    /** Returns whether {@code candidate} can become a voter without replacing one. */
    private boolean canGrow(ShardPlan plan, ReplicaStatus status, NodeInfo candidate) {
        List<NodeInfo> voters = replica.getMembership().voters();
        List<NodeInfo> silentNodes = listSilentNodes(status);
        return voters.size() < plan.getVoterCount()
                && getFailureDomain().isIndependent(candidate, voters)
                && (voters.size() < Membership.REPLICA_COUNT
                        || voters.stream()
                                        .filter(voter -> voter.isIn(silentNodes))
                                        .count()
                                <= getSilentVoterLimit());
    }

    private List<NodeInfo> resolveVoters() {
        return replica.getMembership()
                .mapNodes(loop.getAddresses()::resolveNode)
                .voters();
    }

    /** Returns the voter that {@code candidate} should replace, or null if there is none. */
    private @Nullable NodeInfo choosePredecessor(ShardPlan plan, ReplicaStatus status, NodeInfo candidate) {
        List<NodeInfo> nodes = new ArrayList<>(resolveVoters());
        nodes.add(candidate);
        NodeInfo surplus = chooseSurplus(plan, status, nodes, candidate);
        // While another voter is silent the learner cannot be promoted, and it would block that voter's repair.
        List<NodeInfo> silentNodes = listSilentNodes(status);
        boolean isBlocked = nodes.stream()
                        .filter(node -> node != surplus && node != candidate && node.isIn(silentNodes))
                        .count()
                > getSilentVoterLimit();
        return surplus == candidate || isBlocked ? null : surplus;
    }

    /** Returns the least fit of {@code nodes} without which the most failure domains remain, and at least three. A tie goes against the newcomer. */
    private @Nullable NodeInfo chooseSurplus(
            ShardPlan plan, ReplicaStatus status, List<NodeInfo> nodes, @Nullable NodeInfo newcomer) {
        List<NodeInfo> silentNodes = listSilentNodes(status);
        // Quorums follow the labels in the membership, which may differ from the current ones.
        Membership membership = replica.getMembership();
        int requiredDomainCount = Math.max(Membership.REPLICA_COUNT, Math.min(nodes.size() - 1, countDomains(nodes)));
        boolean isSystemShard = !ShardIds.isDataShard(replica.getShardId());
        return nodes.stream()
                .filter(node -> newcomer != null
                        || Memberships.isSafeChange(
                                membership, Memberships.removeMember(membership, node.id()), getFailureDomain()))
                .filter(node -> countDomains(
                                nodes.stream().filter(other -> other != node).toList())
                        >= requiredDomainCount)
                .max(Comparator.comparing((NodeInfo node) -> newcomer == null && node.isIn(silentNodes))
                        .thenComparing(node -> getFitness(plan, status, node))
                        .thenComparing(node -> node == newcomer)
                        .thenComparing(node -> node.isIn(silentNodes))
                        .thenComparingInt(node -> isSystemShard ? node.countInSameSite(nodes) : 0)
                        .thenComparing(node -> node.id() != config.node().id()))
                .orElse(null);
    }

    /** The wait ends early if the operator drains the node, or another member is silent too. */
    private boolean isRestarting(ShardPlan plan, ReplicaStatus status, NodeInfo node) {
        return replica.getStopAgeMs(node.id())
                        < (long) RESTART_DELAY_COUNT * config.settings().repairDelayMs()
                && !plan.leavingIds().contains(node.id())
                && listSilentNodes(status).stream().allMatch(silent -> silent.id() == node.id());
    }

    private Fitness getFitness(ShardPlan plan, ReplicaStatus status, NodeInfo node) {
        int delayMs = config.settings().repairDelayMs();
        // A write can take seconds on a disk that is only busy.
        boolean isLost = status.followers().stream()
                .anyMatch(follower -> follower.node().id() == node.id()
                        && (follower.silenceMs() >= delayMs || follower.stallMs() >= 2L * delayMs));
        // The previous leader's silence counts from its last append, so it includes a partition that has just ended.
        if (isLost
                && !isRestarting(plan, status, node)
                && leadershipAge.getElapsedMs() >= Math.min(delayMs, ReplicaStatus.SILENCE_TIMEOUT_MS)
                && loop.getUptimeMs() >= (long) START_UP_DELAY_COUNT * delayMs) {
            return Fitness.LOST;
        }
        if (plan.leavingIds().contains(node.id())) {
            return Fitness.LEAVING;
        }
        return node.isIn(plan.desired()) ? Fitness.DESIRED : Fitness.SUBSTITUTE;
    }
}
