package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import java.util.List;

/**
 * Where the catalog wants a shard. The shard's leader moves toward it as far as nodes are reachable.
 *
 * @param membership the newest one that was reported to the catalog
 * @param isEstablished whether the shard has had a leader. Until then it is absent from the topology.
 * @param ownerId the node that clients expect to lead the shard
 * @param desired the voters, starting with the leader
 * @param spares substitutes for unreachable voters, nearest first
 * @param leavingIds the members that are not active nodes
 */
public record ShardPlan(
        long version,
        Membership membership,
        boolean isEstablished,
        long ownerId,
        List<NodeInfo> desired,
        List<NodeInfo> spares,
        List<Long> leavingIds) {
    public int getShardId() {
        return membership.shardId();
    }

    /** Returns whether a shard with this membership and leader has nothing to change or to report. */
    public boolean isReachedBy(Membership current, long leaderId) {
        return isEstablished
                && current.version() == membership.version()
                && leaderId == getDesiredLeaderId()
                && current.learners().isEmpty()
                && desired.size() >= Membership.REPLICA_COUNT
                && current.voters().size() == desired.size()
                && desired.stream().allMatch(node -> node.isIn(current.voters()));
    }

    /** Returns how many voters the shard should have. A plan without desired nodes keeps five voters. */
    public int getVoterCount() {
        return desired.isEmpty() && membership.voters().size() >= Membership.MAX_SYSTEM_VOTER_COUNT
                ? Membership.MAX_SYSTEM_VOTER_COUNT
                : Math.max(Membership.REPLICA_COUNT, desired.size());
    }

    /** Returns 0 if no active node exists. */
    public long getDesiredLeaderId() {
        return desired.isEmpty() ? 0 : desired.getFirst().id();
    }
}
