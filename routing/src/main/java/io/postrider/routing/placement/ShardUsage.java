package io.postrider.routing.placement;

import java.util.concurrent.TimeUnit;

/** What one caller has assigned to a data shard, and its estimate of the CPU load of the leader's machine. */
final class ShardUsage {
    /** The load that a moved mailbox is assumed to add. Smaller differences between idle machines are ignored. */
    static final int CPU_PERCENT_PER_MOVE = 10;

    private static final long MAX_SAMPLE_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CLAIM_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    final int shardId;
    private long assignmentCount;
    private int cpuPercent;
    private long sampleExpiresAtNs;
    private long nextClaimNs;

    ShardUsage(int shardId, long nowNs) {
        this.shardId = shardId;
        sampleExpiresAtNs = nowNs;
        nextClaimNs = nowNs;
    }

    long getAssignmentCount() {
        return assignmentCount;
    }

    int getCpuPercent() {
        return cpuPercent;
    }

    boolean needsSample(long nowNs) {
        return nowNs - sampleExpiresAtNs >= 0;
    }

    /** Ignores the samples of concurrent calls, which do not include the moves that were just assigned. */
    void offerSample(int sampledPercent, long nowNs) {
        if (needsSample(nowNs)) {
            cpuPercent = sampledPercent;
            sampleExpiresAtNs = nowNs + MAX_SAMPLE_AGE_NS;
        }
    }

    /** A claim is repeated, because it may be lost and a restart ends it. */
    boolean tryStartClaim(long nowNs) {
        if (nowNs - nextClaimNs < 0) {
            return false;
        }
        nextClaimNs = nowNs + CLAIM_INTERVAL_NS;
        return true;
    }

    void recordCreation() {
        assignmentCount++;
    }

    /** The estimate saturates, so that the assumed load of many moves does not outweigh another shard's new sample. */
    void recordMove() {
        assignmentCount++;
        cpuPercent = Math.min(100, cpuPercent + CPU_PERCENT_PER_MOVE);
    }
}
