package io.postrider.replication.store;

import org.jspecify.annotations.Nullable;

/** The kinds of record in segment and snapshot files. */
public enum RecordType {
    /** A proposal, or the last part of one that was split. */
    DATA,
    /** A part of a large proposal other than the last. */
    FRAGMENT,
    /** The first entry of a leader. */
    TERM_START,
    MEMBERSHIP,
    SEGMENT_HEADER,
    SHARD_STATE,
    /** Ends one write. The next record starts at the next block boundary. */
    BATCH_END,
    SNAPSHOT_CHUNK,
    /** A whole proposal, compressed. */
    COMPRESSED_DATA;

    private static final RecordType[] VALUES = values();

    public static @Nullable RecordType findByCode(int code) {
        return code >= 0 && code < VALUES.length ? VALUES[code] : null;
    }

    public boolean isEntry() {
        return compareTo(MEMBERSHIP) <= 0 || this == COMPRESSED_DATA;
    }
}
