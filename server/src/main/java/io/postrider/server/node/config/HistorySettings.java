package io.postrider.server.node.config;

/**
 * Tuning values of the history files of a replica. None affects the replicated state, so nodes may differ in them. Sizes are
 * those before compression. See journal/design/history-storage.md.
 *
 * @param bufferBytes the events that collect in memory before they become a file
 * @param blockBytes the unit of compression, and so of a read
 * @param maxFileCount the number of files above which small neighbours are merged, which bounds the look-ups of a read
 * @param maxFileBytes the limit of such a merge
 * @param stepBytes the unit in which files are copied and rewritten, between which other disk work runs
 * @param collectionIntervalMs the period at which a replica looks for discarded events in its files
 * @param peerTimeoutMs the time after which a replica stops expecting missing history from a silent peer
 * @param warningMs how long the status reports that history was evicted
 */
public record HistorySettings(
        int bufferBytes,
        int blockBytes,
        int maxFileCount,
        long maxFileBytes,
        int stepBytes,
        int collectionIntervalMs,
        int peerTimeoutMs,
        int warningMs) {
    public static final HistorySettings DEFAULT =
            new HistorySettings(8 << 20, 32 << 10, 512, 256 << 20, 512 << 10, 10_000, 300_000, 600_000);
}
