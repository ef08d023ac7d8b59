package io.postrider.replication.api;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.StateDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica at one moment.
 *
 * @param waitReason why the replica is recovering or has no leader, for operators; null otherwise
 * @param isLagging whether it has not yet caught up with a leader, or is more than about two seconds behind
 * @param followers the other members if this replica leads, else empty
 * @param digests if the shard has diverged, the replica's last digests before it stopped
 */
public record ReplicaStatus(
        ReplicaRole role,
        long term,
        long lastLogTerm,
        long lastLogIndex,
        long commitIndex,
        long appliedIndex,
        @Nullable String waitReason,
        boolean isLagging,
        List<Follower> followers,
        List<StateDigest> digests) {
    /** The silence after which a member no longer counts as available. */
    public static final int SILENCE_TIMEOUT_MS = 2000;

    /** A recovering replica has not yet confirmed that it has all that it may have acknowledged before. */
    public enum ReplicaRole {
        RECOVERING,
        LEARNER,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    /**
     * A leader's view of another member.
     *
     * @param silenceMs the time since its last response or append, or since this leader first addressed it
     * @param stallMs for how long it has had entries to store and has stored none, unless its disk is full
     * @param delay how late it acknowledges entries, beyond {@code baseRoundTripMs}
     * @param isCaughtUp whether it responds, is not recovering and has applied what was committed a moment ago
     * @param cpuPercent the load of its machine
     * @param isColocated whether it now shares its failure domain with the leader or with an earlier voter
     */
    public record Follower(
            NodeInfo node,
            boolean isVoter,
            long silenceMs,
            long stallMs,
            int baseRoundTripMs,
            Delay delay,
            boolean isCaughtUp,
            int cpuPercent,
            boolean isColocated) {}
}
