package io.postrider.replication.store;

import org.jspecify.annotations.Nullable;

/** The location of an entry, and its content while that is in the heap. */
final class StoredEntry {
    final long term;
    final int byteCount;
    final boolean isTermStart;
    final int payloadChecksum;
    int digest;
    Segment segment;
    long position;

    /** The total size of the shard's entries up to and including this one, from an arbitrary origin. */
    long endOffset;

    /** The batch that writes the entry, or 0 if it was found on disk. */
    long batchNumber;

    @Nullable
    LogRecord cachedRecord;

    /** The heap that the eviction of {@link #cachedRecord} frees. */
    int cachedBytes;

    StoredEntry(LogRecord record, Segment segment, long position) {
        this.segment = segment;
        this.position = position;
        term = record.term();
        byteCount = record.getByteCount();
        isTermStart = record.type() == RecordType.TERM_START;
        payloadChecksum = record.computePayloadChecksum();
    }
}
