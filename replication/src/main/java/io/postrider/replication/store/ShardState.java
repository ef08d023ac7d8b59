package io.postrider.replication.store;

import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.topology.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica stores besides its entries. It outlives a deleted replica, whose membership then excludes the node.
 *
 * @param votedFor a node id, or 0
 * @param lostIndex the highest committed index that damage has removed from this replica, or 0
 * @param membership the newest membership known to be committed, which may be ahead of the log
 * @param hasDiverged whether two members were found to have different histories
 * @param recoveryTarget the position that a recovering replica must reach, once its peers have answered
 * @param divergedDigests the last state digests before the divergence, which a restart could not always compute again
 */
record ShardState(
        long term,
        long votedFor,
        long commitIndex,
        long lostIndex,
        boolean isRecovering,
        Membership membership,
        @Nullable SnapshotInfo snapshot,
        List<Incarnations.Entry> incarnations,
        boolean hasDiverged,
        @Nullable LogPosition recoveryTarget,
        List<StateDigest> divergedDigests) {
    static final Codec<ShardState> CODEC = Codec.ofStored(ShardState.class);
}
