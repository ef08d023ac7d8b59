package io.postrider.protocol.placement;

import java.util.concurrent.TimeUnit;

/** What one caller has assigned to a data shard, and its estimate of the CPU load of the leader's machine. */
final class ShardUsage {
    /** The load that a moved mailbox is assumed to add. Smaller differences between idle machines are ignored. */
    static final int CPU_PERCENT_PER_MOVE = 10;

    private static final long MAX_SAMPLE_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final int shardId;
    private long assignmentCount;
    private int cpuPercent;
    private long sampleExpiresAtNs;

    ShardUsage(int shardId, long nowNs) {
        this.shardId = shardId;
        sampleExpiresAtNs = nowNs;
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

    void recordCreation() {
        assignmentCount++;
    }

    /** The estimate saturates, so that the assumed load of many moves does not outweigh another shard's new sample. */
    void recordMove() {
        assignmentCount++;
        cpuPercent = Math.min(100, cpuPercent + CPU_PERCENT_PER_MOVE);
    }
}
