package io.postrider.replication.store;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Consecutive records of one segment, which are written and synced together. */
record SegmentWrite(Segment segment, long startPosition, List<LogRecord> records) {
    /** Invalidates the watermarks of format 1, whose old directories have no incarnation that peers could refuse. */
    private static final int WATERMARK_VERSION = 2;

    /** Returns the watermark that stands for everything up to {@code position} of {@code segment}. */
    static byte[] encodeWatermark(Segment segment, long position) {
        ByteWriter writer = new ByteWriter(2 * Long.BYTES + Integer.BYTES);
        writer.writeLong(segment.header().salt());
        writer.writeLong(position);
        writer.writeInt(WATERMARK_VERSION);
        return writer.getArray();
    }

    /** Blocks until the records are durable and the watermark covers them. */
    void writeDurably(Disk disk) throws IOException {
        List<Slice> parts = new ArrayList<>(2 * records.size() + 1);
        long position = startPosition;
        for (LogRecord record : records) {
            record.encode(position == 0 ? 0 : segment.header().salt() + position, parts);
            position += record.getByteCount();
        }
        parts.add(LogRecord.getPadding(position, segment.header().blockBytes()));
        DiskFile file = segment.file().open();
        file.write(startPosition, parts);
        file.sync();
        disk.writeWatermark(encodeWatermark(segment, position));
    }
}
