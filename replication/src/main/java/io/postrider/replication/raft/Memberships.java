package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Queries and single-member changes of a {@link Membership}. Nodes are compared by id. */
public final class Memberships {
    /** Includes the successor of a voter that is being replaced. */
    public static final int MAX_VOTER_COUNT = Membership.MAX_SYSTEM_VOTER_COUNT + 1;

    private static final int JOINT_VOTER_COUNT = Membership.REPLICA_COUNT + 1;

    private Memberships() {}

    public static List<NodeInfo> listMembers(Membership membership) {
        List<NodeInfo> members = new ArrayList<>(membership.voters());
        members.addAll(membership.learners());
        return members;
    }

    public static @Nullable NodeInfo findNode(List<NodeInfo> nodes, long nodeId) {
        for (NodeInfo node : nodes) {
            if (node.id() == nodeId) {
                return node;
            }
        }
        return null;
    }

    public static boolean isVoter(Membership membership, long nodeId) {
        return findNode(membership.voters(), nodeId) != null;
    }

    public static boolean isMember(Membership membership, long nodeId) {
        return isVoter(membership, nodeId) || findNode(membership.learners(), nodeId) != null;
    }

    public static int getQuorumSize(Membership membership) {
        return membership.voters().size() / 2 + 1;
    }

    /**
     * Returns the two voters that stay if {@code membership} is joint, and otherwise none.
     *
     * <p>Four voters are joint if the newest shares its failure domain with one other, which it replaces. A majority of
     * four would not survive the loss of that domain. A quorum is instead a majority of the old three voters and of the
     * new three: any three voters, or the two that stay. The next change must not remove one of those two.
     */
    public static List<NodeInfo> listJointQuorum(Membership membership, FailureDomain failureDomain) {
        List<NodeInfo> voters = membership.voters();
        if (voters.size() != JOINT_VOTER_COUNT) {
            return List.of();
        }
        List<NodeInfo> others = voters.stream()
                .filter(voter -> !failureDomain.isShared(voter, voters.getLast()))
                .toList();
        return others.size() == 2 && !failureDomain.isShared(others.getFirst(), others.getLast()) ? others : List.of();
    }

    /**
     * Returns whether every quorum of {@code current} intersects every quorum of {@code next}, which differs by one member.
     * Majorities always do. A joint quorum intersects only those of the three voters before and after it.
     */
    public static boolean isSafeChange(Membership current, Membership next, FailureDomain failureDomain) {
        List<NodeInfo> jointQuorum = listJointQuorum(current, failureDomain);
        if (jointQuorum.isEmpty()) {
            return current.voters().size() <= JOINT_VOTER_COUNT
                    || listJointQuorum(next, failureDomain).isEmpty();
        }
        return next.voters().size() <= JOINT_VOTER_COUNT
                && jointQuorum.stream().allMatch(voter -> voter.isIn(next.voters()));
    }

    /** Returns how many other voters a leader needs at least for a quorum. */
    public static int countRequiredFollowers(Membership membership) {
        return Math.max(1, (membership.voters().size() - 1) / 2);
    }

    public static boolean isQuorum(Membership membership, FailureDomain failureDomain, Set<Long> nodeIds) {
        List<NodeInfo> jointQuorum = listJointQuorum(membership, failureDomain);
        long voterCount = membership.voters().stream()
                .filter(voter -> nodeIds.contains(voter.id()))
                .count();
        return voterCount >= getQuorumSize(membership)
                || (!jointQuorum.isEmpty() && nodeIds.containsAll(NodeInfo.listIds(jointQuorum)));
    }

    /** Returns the number of the latest forced recovery, or 0. It is the upper half of the version. */
    public static int getEpoch(Membership membership) {
        return (int) (membership.version() >>> Membership.EPOCH_SHIFT);
    }

    public static Membership startEpoch(Membership membership, NodeInfo onlyVoter, long wallClockMs) {
        long version = Membership.computeRecoveryVersion(membership.version(), wallClockMs);
        return new Membership(membership.shardId(), version, List.of(onlyVoter), List.of());
    }

    public static Membership addLearner(Membership membership, NodeInfo node) {
        return createSuccessor(membership, membership.voters(), addNode(membership.learners(), node));
    }

    public static Membership promoteLearner(Membership membership, NodeInfo node) {
        return createSuccessor(
                membership, addNode(membership.voters(), node), removeNode(membership.learners(), node.id()));
    }

    public static Membership removeMember(Membership membership, long nodeId) {
        return createSuccessor(
                membership, removeNode(membership.voters(), nodeId), removeNode(membership.learners(), nodeId));
    }

    private static Membership createSuccessor(Membership membership, List<NodeInfo> voters, List<NodeInfo> learners) {
        return new Membership(membership.shardId(), membership.version() + 1, voters, learners);
    }

    private static List<NodeInfo> addNode(List<NodeInfo> nodes, NodeInfo node) {
        List<NodeInfo> result = new ArrayList<>(nodes);
        result.add(node);
        return result;
    }

    private static List<NodeInfo> removeNode(List<NodeInfo> nodes, long nodeId) {
        return nodes.stream().filter(node -> node.id() != nodeId).toList();
    }
}
