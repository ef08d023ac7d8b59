package io.postrider.core.shard.history.state;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.StoredMessage;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/** Selects the messages of a scan from runs of event records. The runs must come in the query's direction, and may overlap. */
public final class ExcerptBuilder {
    /** Bounds the work of a scan that selects few of its events. */
    private static final int MAX_EXAMINED_FACTOR = 8;

    private final HistoryQuery query;
    private final int maxBytes;
    private final List<StoredMessage> messages = new ArrayList<>();
    private final List<OffsetRange> covered = new ArrayList<>();
    private int[] positions = new int[0];
    private OffsetRange remaining;
    private long selectedBytes;
    private long examinedBytes;

    public ExcerptBuilder(HistoryQuery query, int maxBytes) {
        this.query = query;
        this.maxBytes = maxBytes;
        remaining = query.offsets();
    }

    /** Returns the offsets that later runs can still contribute. */
    public OffsetRange getRemainingOffsets() {
        return remaining;
    }

    public boolean isFinished() {
        return remaining.isEmpty() || isFull();
    }

    /** Keeps a reference to the array of {@code records} if it selects a message. */
    public void addRun(long firstOffset, Slice records) {
        byte[] array = records.array();
        int count = 0;
        for (int position = records.offset();
                position < records.offset() + records.length();
                position += LittleEndian.getInt(array, position + EventRecord.LENGTH)) {
            positions = IntArrays.grow(positions, count + 1);
            positions[count++] = position;
        }
        OffsetRange run = remaining.intersect(new OffsetRange(firstOffset, firstOffset + count));
        if (run.isEmpty()) {
            return;
        }
        long runLength = run.beforeOffset() - run.fromOffset();
        int examinedCount = 0;
        for (; examinedCount < runLength && !isFull(); examinedCount++) {
            long offset =
                    query.isBackward() ? run.beforeOffset() - 1 - examinedCount : run.fromOffset() + examinedCount;
            examineRecord(offset, array, positions[(int) (offset - firstOffset)]);
        }
        skipOffsets(
                query.isBackward()
                        ? new OffsetRange(run.beforeOffset() - examinedCount, run.beforeOffset())
                        : new OffsetRange(run.fromOffset(), run.fromOffset() + examinedCount));
    }

    /** Records that {@code offsets} have no further selected message. */
    public void skipOffsets(OffsetRange offsets) {
        OffsetRange range = remaining.intersect(offsets);
        if (range.isEmpty()) {
            return;
        }
        remaining = query.getOffsetsAfter(query.isBackward() ? range.fromOffset() : range.beforeOffset());
        OffsetRange last = covered.isEmpty() ? null : covered.getLast();
        if (last != null && (last.beforeOffset() == range.fromOffset() || last.fromOffset() == range.beforeOffset())) {
            covered.removeLast();
            range = new OffsetRange(
                    Math.min(last.fromOffset(), range.fromOffset()),
                    Math.max(last.beforeOffset(), range.beforeOffset()));
        }
        covered.add(range);
    }

    public Excerpt buildExcerpt() {
        long boundary = query.isBackward() ? remaining.beforeOffset() : remaining.fromOffset();
        return new Excerpt(messages, covered, isFull() ? boundary : query.getFinalBoundary(), false);
    }

    private boolean isFull() {
        return messages.size() >= query.limit()
                || selectedBytes >= maxBytes
                || examinedBytes >= (long) MAX_EXAMINED_FACTOR * maxBytes;
    }

    private void examineRecord(long offset, byte[] array, int position) {
        int length = LittleEndian.getInt(array, position + EventRecord.LENGTH);
        long timeMs = LittleEndian.getLong(array, position + EventRecord.ACCEPTED_AT_MS);
        examinedBytes += length;
        if (array[position + EventRecord.KIND] == Handler.MESSAGE.ordinal() && query.overlapsTimes(timeMs, timeMs)) {
            messages.add(new StoredMessage(offset, new Slice(array, position, length)));
            selectedBytes += length;
        }
    }
}
