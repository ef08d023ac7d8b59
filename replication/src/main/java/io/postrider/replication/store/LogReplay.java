package io.postrider.replication.store;

import io.postrider.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rebuilds the shards from the segments. A segment is read up to its first invalid record. Every segment starts with
 * the state and last position of every shard, so a gap shows as an index that does not reach back to the snapshot.
 */
final class LogReplay {
    private static final int READ_AHEAD_BYTES = 256 << 10;

    private final Map<Integer, ShardState> states = new TreeMap<>();
    private final Map<Integer, EntryIndex> indexes = new TreeMap<>();
    /** The indexes that an entry below their base has replaced since their shard's last state record. */
    private final Map<Integer, EntryIndex> replacedIndexes = new TreeMap<>();

    /** The copies of the relocation that is being read. */
    private final List<Copy> copies = new ArrayList<>();

    private final byte[] watermark;
    private byte[] lastBatchWatermark = new byte[0];

    /** The complete batches from that of the watermark on. */
    private int finalBatchCount;

    private boolean hasForeignRecords;

    private record Copy(StoredEntry entry, long position) {}

    LogReplay(List<Segment> segments, byte[] watermark) throws IOException {
        this.watermark = watermark;
        for (Segment segment : segments) {
            replaySegment(segment);
        }
    }

    /**
     * Returns whether the disk has everything that was acknowledged before this start. A crash leaves at most one batch
     * after the watermark. A longer log was continued elsewhere, and may be an old copy of that continuation.
     */
    boolean isDiskCurrent() {
        return finalBatchCount > 0 && !hasForeignRecords;
    }

    byte[] getLastBatchWatermark() {
        return lastBatchWatermark;
    }

    Map<Integer, ShardState> getStates() {
        return states;
    }

    EntryIndex getIndex(int shardId) {
        return indexes.computeIfAbsent(shardId, _ -> new EntryIndex());
    }

    private void replaySegment(Segment segment) throws IOException {
        RecordReader reader = segment.openReader(READ_AHEAD_BYTES);
        long position = reader.readByteCount(0);
        copies.clear();
        for (LogRecord record = reader.readRecord(position); record != null; record = reader.readRecord(position)) {
            hasForeignRecords |= finalBatchCount > 1;
            if (record.index() < 0) {
                throw new MalformedDataException("record index " + record.index() + " is negative");
            } else if (record.type().isEntry()) {
                replayEntry(record, segment, position);
            } else if (record.type() == RecordType.SHARD_STATE) {
                replayState(record);
            }
            position += record.getByteCount();
            if (record.type() == RecordType.BATCH_END) {
                lastBatchWatermark = SegmentWrite.encodeWatermark(segment, position);
                if (finalBatchCount > 0 || Arrays.equals(watermark, lastBatchWatermark)) {
                    finalBatchCount++;
                }
                position += LogRecord.getPadding(position, segment.header().blockBytes())
                        .length();
            }
        }
    }

    private void replayState(LogRecord record) {
        states.put(record.shardId(), ShardState.CODEC.decode(record.payload()));
        EntryIndex index = getIndex(record.shardId());
        LogPosition last = new LogPosition(record.term(), record.index());
        EntryIndex replaced = replacedIndexes.remove(record.shardId());
        if (replaced != null && !index.contains(last) && replaced.contains(last)) {
            // The entries that replaced it were the start of a relocation that a crash interrupted.
            index = replaced;
            indexes.put(record.shardId(), index);
        }
        if (index.contains(last)) {
            index.removeAfter(last.index());
        } else {
            index.reset(last);
        }
    }

    private void replayEntry(LogRecord record, Segment segment, long position) {
        EntryIndex index = getIndex(record.shardId());
        long previousIndex = record.index() - 1;
        if (previousIndex < index.getBaseIndex() || previousIndex > index.getLastIndex()) {
            replacedIndexes.put(record.shardId(), index);
            index = new EntryIndex();
            indexes.put(record.shardId(), index);
            index.reset(new LogPosition(EntryIndex.UNKNOWN_TERM, previousIndex));
        } else if (index.contains(new LogPosition(record.term(), record.index()))) {
            replayCopy(index, record.index(), segment, position);
            return;
        } else if (previousIndex < index.getLastIndex()) {
            index.removeAfter(previousIndex);
        }
        index.addEntry(record, new StoredEntry(record, segment, position));
    }

    /** An incomplete relocation is ignored. Otherwise later entries would be in an earlier segment, which is released first. */
    private void replayCopy(EntryIndex index, long entryIndex, Segment segment, long position) {
        copies.add(new Copy(index.getEntry(entryIndex), position));
        if (entryIndex == index.getLastIndex()) {
            for (Copy copy : copies) {
                copy.entry().segment = segment;
                copy.entry().position = copy.position();
            }
            copies.clear();
        }
    }
}
