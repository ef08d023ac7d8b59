package io.postrider.protocol.cluster;

/**
 * One replica's hash of a part of its shard's state.
 *
 * @param entryIndex the log entry that made all replicas compute it
 * @param recoveryCount the shard's number of forced recoveries when it was computed
 * @param isDisputed whether the leader's hash was different
 */
public record StateDigest(long entryIndex, int bucket, long hash, int recoveryCount, boolean isDisputed) {
    /** Returns whether equal states would have given both digests the same hash. */
    public boolean isComparableTo(StateDigest other) {
        return entryIndex == other.entryIndex && bucket == other.bucket;
    }

    public boolean contradicts(StateDigest other) {
        return isComparableTo(other) && hash != other.hash;
    }
}
