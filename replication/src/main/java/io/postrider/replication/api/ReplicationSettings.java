package io.postrider.replication.api;

/**
 * Tuning values of one event loop's replicas. None affects safety, and nodes may differ in them.
 *
 * @param blockBytes the alignment of log writes, a power of two from 16 to 4096
 * @param minSegmentBytes the size of the segments of a log that grows slowly
 * @param maxSegmentBytes the size of the segments of a busy log
 * @param snapshotLogBytes the least amount of log between two snapshots of a shard
 * @param cacheBytes the limit of applied entries that stay in the heap for lagging followers
 * @param frameBytes the size above which entries and snapshot data are split over frames
 * @param windowBytes the limit of unacknowledged data per shard and follower
 * @param reserveBytes the free space below which the disk counts as full; at most a third of the volume applies
 * @param heartbeatMs the period of heartbeats
 * @param electionTimeoutMs the least silence after which a follower suspects a connected leader
 */
public record ReplicationSettings(
        int blockBytes,
        int minSegmentBytes,
        int maxSegmentBytes,
        long snapshotLogBytes,
        long cacheBytes,
        int frameBytes,
        int windowBytes,
        long reserveBytes,
        int heartbeatMs,
        int electionTimeoutMs) {
    public static final ReplicationSettings DEFAULT = new ReplicationSettings(
            4096, 1 << 20, 32 << 20, 32 << 20, 16 << 20, 512 << 10, 8 << 20, 1L << 30, 300, 1200);

    /** Sizes at which a few KiB of entries exercise segment recycling, snapshots and reads from disk. */
    public static final ReplicationSettings TINY =
            new ReplicationSettings(32, 4 << 10, 16 << 10, 8 << 10, 2 << 10, 2 << 10, 16 << 10, 256 << 10, 300, 1200);

    /** Returns the free space below which a volume of {@code totalBytes} counts as full. */
    public long computeReserveBytes(long totalBytes) {
        return Math.min(reserveBytes, totalBytes / 3);
    }

    public ReplicationSettings limitCache(long maxBytes) {
        return new ReplicationSettings(
                blockBytes,
                minSegmentBytes,
                maxSegmentBytes,
                snapshotLogBytes,
                Math.min(cacheBytes, maxBytes),
                frameBytes,
                windowBytes,
                reserveBytes,
                heartbeatMs,
                electionTimeoutMs);
    }
}
