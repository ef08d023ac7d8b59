package io.postrider.replication.store;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The first record of a segment.
 *
 * @param firstLiveSequence the oldest segment that was still needed when this one started
 */
record SegmentHeader(long sequence, long salt, long firstLiveSequence, int blockBytes) {
    private static final int FORMAT_VERSION = 5;
    private static final Codec<SegmentHeader> CODEC = Codec.ofStored(SegmentHeader.class);

    SegmentHeader {
        checkBlockBytes(blockBytes);
    }

    static void checkBlockBytes(int blockBytes) {
        if (blockBytes < 1 || blockBytes > LogRecord.MAX_BLOCK_BYTES) {
            throw new IllegalArgumentException(
                    "blockBytes " + blockBytes + " is not in 1.." + LogRecord.MAX_BLOCK_BYTES);
        }
    }

    /** Returns null if the file has no intact header, and throws if it has an unknown format version. */
    static @Nullable SegmentHeader read(SegmentFile file) throws IOException {
        LogRecord record = new RecordReader(file.open(), 0, 0).readRecord(0);
        if (record == null || record.type() != RecordType.SEGMENT_HEADER) {
            return null;
        }
        ByteReader reader = new ByteReader(record.payload());
        int version = reader.readInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IOException("file " + file.getName() + " has format version " + version
                    + ", but this release reads only versions 1 to " + FORMAT_VERSION);
        }
        return CODEC.read(reader);
    }

    LogRecord toRecord() {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        CODEC.write(writer, this);
        return new LogRecord(RecordType.SEGMENT_HEADER, 0, 0, 0, writer.toSlice());
    }
}
