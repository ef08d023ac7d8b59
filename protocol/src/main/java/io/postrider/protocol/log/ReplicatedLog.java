package io.postrider.protocol.log;

import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.Slice;
import org.jspecify.annotations.Nullable;

/** A state machine's view of its consensus group. All calls and callbacks happen on the shard's event loop. */
public interface ReplicatedLog {
    /**
     * Appends an entry. Call it only between {@code onLeadershipAcquired} and {@code onLeadershipLost}. Entries apply
     * in the order of their proposal, after fsync on a quorum, unless leadership is lost first. Proposals of one loop
     * iteration share a frame and an fsync.
     */
    void propose(Slice entry, @Nullable Object attachment);

    /** Returns the size, after compression, of the entries appended in this term. */
    long getAppendedBytes();

    /**
     * Runs {@code callback} once a quorum has confirmed, after this call, that this replica leads, and everything
     * committed before the call is applied. The callback is dropped if leadership is lost first.
     */
    void confirmLeadership(Runnable callback);

    /** Returns the size of the entries that are proposed and not yet applied. */
    long getPendingBytes();

    /** Returns the size of the committed entries that the slowest healthy voter has yet to store and apply. */
    default long getFollowerLagBytes() {
        return 0;
    }

    /** Returns the pending bytes that congested links to a quorum allow. More would delay a transfer of leadership. */
    default long getCongestionLimitBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns whether a forced recovery, at any time in the shard's history, may have discarded committed entries. */
    default boolean hasAcceptedDataLoss() {
        return getRecoveryCount() > 0;
    }

    /** Returns the number of this shard's latest forced recovery, or 0. The numbers increase, with gaps. */
    default int getRecoveryCount() {
        return 0;
    }

    /** Returns the wall clock time at which this replica first started on a copied directory, or 0. */
    default long getCopyTimeMs() {
        return 0;
    }

    /** Returns whether this process is the first to start on a copied directory. */
    default boolean isNewCopy() {
        return false;
    }

    /** Returns whether the entries that the log has gained since this replica started are all of the current term. */
    default boolean isFirstTermSinceStart() {
        return false;
    }

    /** Returns whether this replica or a quorum is so short of disk space that new messages must be refused. */
    boolean isDiskFull();

    /** Returns whether this replica or a quorum has used half of the reserve that a full disk keeps. */
    default boolean isReserveLow() {
        return isDiskFull();
    }

    /**
     * Records the hash of one part of the state as of the entry that is being applied. If this replica had another hash than the
     * leader's {@code previousDigest}, all replicas stop until a forced recovery.
     */
    default void compareState(int bucket, long hash, @Nullable StateDigest previousDigest) {}

    /** Returns the last digest that {@link #compareState} has recorded for {@code bucket}. */
    default @Nullable StateDigest findDigest(int bucket) {
        return null;
    }
}
