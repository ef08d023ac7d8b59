package io.postrider.replication.api;

import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.topology.Membership;
import java.io.IOException;

/** The owner of a loop's replicas. All calls happen on the loop. */
public interface HostListener {
    /**
     * Returns an empty state machine for a replica that was found on disk, bootstrapped, or created because a leader
     * counts this node as a member.
     */
    StateMachine onReplicaCreated(Replica replica);

    /**
     * The replica was removed from its shard, or is about to be created again because its data is damaged. It does not
     * lead and has no snapshot source open, and its state machine gets no further call. A restore may be unfinished.
     */
    void onReplicaDeleted(Replica replica);

    /** {@link Replica#getMembership} has a higher version. */
    void onMembershipChanged(Replica replica);

    /** Called once per heartbeat period. Periodic work done here costs an idle loop no wake-up of its own. */
    default void onTick(long tickNumber) {}

    /** A write or fsync failed, or the node is {@link SupersededException superseded}. All replicas of the loop have stopped, and the process should exit. */
    void onFatalError(IOException cause);

    /** The replica has begun to follow another leader. */
    default void onLeaderFound(Replica replica) {}

    /** Is asked repeatedly about a replica that {@code membership} has removed. While it holds, the data stays. */
    default boolean isRemovedReplicaNeeded(Membership membership) {
        return false;
    }
}
