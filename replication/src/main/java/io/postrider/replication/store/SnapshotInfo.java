package io.postrider.replication.store;

import java.util.HexFormat;
import java.util.List;

/**
 * Describes a complete snapshot file.
 *
 * @param fileId a random number that names this node's copy
 * @param salt a random number in the checksums, which all copies share
 * @param position the last entry that the snapshot includes
 * @param digest the {@link EntryIndex#getDigest digest} of that entry
 * @param termStarts the latest terms up to that entry, in order
 * @param samples some digests up to that entry, in order
 */
public record SnapshotInfo(
        long fileId,
        long salt,
        LogPosition position,
        long byteCount,
        int blockBytes,
        int digest,
        List<TermStart> termStarts,
        List<DigestSample> samples) {
    static final String FILE_PREFIX = "snapshot-";

    public SnapshotInfo {
        SegmentHeader.checkBlockBytes(blockBytes);
    }

    public SnapshotInfo(long fileId, long salt, LogPosition position, long byteCount, int blockBytes, int digest) {
        this(fileId, salt, position, byteCount, blockBytes, digest, List.of(), List.of());
    }

    public static String getFileName(int shardId, long fileId) {
        return FILE_PREFIX + shardId + "-" + HexFormat.of().toHexDigits(fileId);
    }
}
