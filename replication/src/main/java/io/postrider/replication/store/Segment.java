package io.postrider.replication.store;

import java.io.IOException;

/**
 * One use of a segment file.
 *
 * @param startOffset the total capacity of the earlier segments since the store was opened
 */
record Segment(SegmentFile file, SegmentHeader header, long startOffset) {
    long getEndOffset() {
        return startOffset + file.getCapacity();
    }

    RecordReader openReader(int readAheadBytes) throws IOException {
        return new RecordReader(file.open(), header.salt(), readAheadBytes);
    }
}
