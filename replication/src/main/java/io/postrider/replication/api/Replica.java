package io.postrider.replication.api;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.topology.Membership;
import org.jspecify.annotations.Nullable;

/**
 * This node's member of one shard. Call it on its event loop.
 *
 * <p>The membership and transfer methods return whether the operation started. They refuse unless this replica leads
 * and no other such operation is in progress. A started operation can still fail, so callers poll and repeat.
 */
public interface Replica extends ReplicatedLog {
    int getShardId();

    /** Returns the newest membership that this replica knows to be committed. */
    Membership getMembership();

    /** Returns the presumed leader, which may be this node shortly before {@code onLeadershipAcquired}. */
    @Nullable
    NodeInfo getLeader();

    ReplicaStatus getStatus();

    /** Returns whether the replica is new or its disk may be old, until it has caught up. It is valid before the replica starts. */
    boolean isRecovering();

    /** Returns whether the replica is current, and follows a leader or leads members that all respond. It is cheap. */
    boolean isConnected();

    /** Makes a follower check its leader now, and campaign if that does not respond within a few round trips. */
    void probeLeader();

    /** Returns whether this replica is checking its leader, campaigning or taking over. */
    boolean mayLeadSoon();

    /** Takes a snapshot if a new member could copy that faster than the log. {@code onDone} may run inside the call. */
    void compactLog(Runnable onDone);

    /** Returns for how long a response has been overdue from every other member, or 0 unless this replica leads. */
    long getIsolationMs();

    /** Returns the time since a member announced its stop, or {@code Long.MAX_VALUE} if it did not or has been heard since. */
    long getStopAgeMs(long nodeId);

    /** Adds a learner. Its node creates the replica when the leader first contacts it. */
    boolean addLearner(NodeInfo node);

    /** Makes a learner a voter. Also refuses if the learner has not caught up or the shard has four voters. */
    boolean promoteLearner(long nodeId);

    /**
     * Removes a voter or learner, whose node deletes the replica when it finds out. Also refuses to remove the leader,
     * a voter without which the responsive voters are no quorum, or one of the two that stay in a joint membership.
     */
    boolean removeMember(long nodeId);

    /** Hands leadership to a voter. Also refuses if that voter has not caught up. */
    boolean transferLeadership(long nodeId);

    /** Ends the wait for peers that do not answer the recovery query. Loses data if this disk was rolled back. */
    void trustDisk();

    /**
     * Makes this replica the only voter, with the log that it has. Call it on one survivor only, the one with the
     * highest last log term and index. The other replicas discard their data when they are added again.
     */
    void acceptDataLoss();
}
