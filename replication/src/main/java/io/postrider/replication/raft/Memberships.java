package io.postrider.replication.raft;

import io.postrider.protocol.cluster.Membership;
import io.postrider.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries and single-member changes of a {@link Membership}. Nodes are compared by id. */
public final class Memberships {
    /** Three, and a fourth while a live voter is replaced. */
    public static final int MAX_VOTER_COUNT = 4;

    private static final int EPOCH_SHIFT = 32;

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

    /** Returns the number of forced recoveries, which is the upper half of the version. */
    public static int getEpoch(Membership membership) {
        return (int) (membership.version() >>> EPOCH_SHIFT);
    }

    public static Membership startEpoch(Membership membership, NodeInfo onlyVoter) {
        return new Membership(
                membership.shardId(), (getEpoch(membership) + 1L) << EPOCH_SHIFT, List.of(onlyVoter), List.of());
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
