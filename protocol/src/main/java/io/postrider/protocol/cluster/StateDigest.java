package io.postrider.protocol.cluster;

/**
 * One replica's hash of a part of its shard's state.
 *
 * @param entryIndex the log entry that made all replicas compute it
 * @param recoveryCount the shard's number of forced recoveries when it was computed
 * @param isDisputed whether the leader's hash was different
 * @param hashVersion the definition of the hash, which is 0 up to release 0.5.0
 */
public record StateDigest(
        long entryIndex, int bucket, long hash, int recoveryCount, boolean isDisputed, int hashVersion) {
    /** Must rise in each release that hashes an equal state differently, as a new field in a hashed record does. */
    private static final int HASH_VERSION = 1;

    public StateDigest(long entryIndex, int bucket, long hash, int recoveryCount, boolean isDisputed) {
        this(entryIndex, bucket, hash, recoveryCount, isDisputed, HASH_VERSION);
    }

    /** Returns whether equal states would have given both digests the same hash. */
    public boolean isComparableTo(StateDigest other) {
        return entryIndex == other.entryIndex && bucket == other.bucket && hashVersion == other.hashVersion;
    }

    public boolean contradicts(StateDigest other) {
        return isComparableTo(other) && hash != other.hash;
    }
}
