package io.postrider.server.history;

import io.postrider.core.log.PageAllocator;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.OffsetRange;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The latest runs of a replica in the order of their release, in pages outside the heap. The event loop only appends, so the
 * disk thread can read a {@link View} meanwhile.
 */
final class EventBuffer {
    // A run starts with its first offset (8 bytes) and the length of its records (4 bytes).
    private static final int LENGTH = Long.BYTES;
    private static final int HEADER_BYTES = LENGTH + Integer.BYTES;

    private final PageAllocator allocator;
    private final List<ByteBuffer> pages = new ArrayList<>();
    private long[] mailboxIds = LongArrays.EMPTY_ARRAY;

    /** For each run, the index of its page in the upper half and its position in the lower. */
    private long[] locations = LongArrays.EMPTY_ARRAY;

    private int runCount;
    private int pagePosition;
    private long byteCount;

    /** The runs that the buffer had at one time. It is valid until the pages are released. */
    static final class View implements RunSource {
        private final List<ByteBuffer> pages;
        private final long[] mailboxIds;
        private final long[] locations;
        private final int runCount;

        private View(EventBuffer buffer) {
            pages = List.copyOf(buffer.pages);
            mailboxIds = buffer.mailboxIds;
            locations = buffer.locations;
            runCount = buffer.runCount;
        }

        @Override
        public void visitRuns(long mailboxId, OffsetRange offsets, boolean isBackward, Visitor visitor) {
            long[] matches = IntStream.range(0, runCount)
                    .filter(index -> mailboxIds[index] == mailboxId)
                    .mapToLong(index -> locations[index])
                    .toArray();
            for (int step = 0; step < matches.length; step++) {
                int index = isBackward ? matches.length - 1 - step : step;
                long firstOffset = getFirstOffset(matches[index]);
                if (firstOffset >= offsets.beforeOffset()
                        || (index + 1 < matches.length && getFirstOffset(matches[index + 1]) <= offsets.fromOffset())) {
                    continue;
                }
                ByteWriter writer = new ByteWriter(0);
                copyRecords(matches[index], writer);
                int eventCount = HistoryFileWriter.countRecords(writer.toSlice());
                if (firstOffset + eventCount > offsets.fromOffset()
                        && !visitor.visitRun(firstOffset, eventCount, writer.toSlice())) {
                    return;
                }
            }
        }

        /** Visits all runs of the mailboxes whose ids {@code isSelected} accepts, in the order of their release. */
        void visitMailboxes(LongPredicate isSelected, Consumer<HistoryFileReader.Run> visitor) {
            for (int index = 0; index < runCount; index++) {
                if (isSelected.test(mailboxIds[index])) {
                    ByteWriter writer = new ByteWriter(0);
                    copyRecords(locations[index], writer);
                    Slice records = writer.toSlice();
                    visitor.accept(new HistoryFileReader.Run(
                            mailboxIds[index],
                            getFirstOffset(locations[index]),
                            HistoryFileWriter.countRecords(records),
                            records));
                }
            }
        }

        /** Sorts the buffer's arrays, after which no other view may be used. */
        void writeRuns(HistoryFileWriter writer) throws IOException {
            LongArrays.radixSort(mailboxIds, locations, 0, runCount);
            ByteWriter records = new ByteWriter();
            for (int index = 0; index < runCount; index++) {
                records.truncate(0);
                copyRecords(locations[index], records);
                writer.addRun(mailboxIds[index], getFirstOffset(locations[index]), records.toSlice());
            }
        }

        private long getFirstOffset(long location) {
            return getPage(location).getLong((int) location);
        }

        private void copyRecords(long location, ByteWriter target) {
            ByteBuffer page = getPage(location);
            int length = page.getInt((int) location + LENGTH);
            int position = target.reserve(length);
            page.get((int) location + HEADER_BYTES, target.getArray(), position, length);
        }

        private ByteBuffer getPage(long location) {
            return pages.get((int) (location >>> Integer.SIZE));
        }
    }

    EventBuffer(PageAllocator allocator) {
        this.allocator = allocator;
    }

    long getByteCount() {
        return byteCount;
    }

    void addRun(long mailboxId, long firstOffset, Slice records) {
        int length = HEADER_BYTES + records.length();
        if (pages.isEmpty() || pagePosition + length > pages.getLast().capacity()) {
            pages.add(allocator.allocatePage(Math.max(length, allocator.getPageBytes())));
            pagePosition = 0;
        }
        pages.getLast()
                .putLong(pagePosition, firstOffset)
                .putInt(pagePosition + LENGTH, records.length())
                .put(pagePosition + HEADER_BYTES, records.array(), records.offset(), records.length());
        mailboxIds = LongArrays.grow(mailboxIds, runCount + 1);
        locations = LongArrays.grow(locations, runCount + 1);
        mailboxIds[runCount] = mailboxId;
        locations[runCount++] = (long) (pages.size() - 1) << Integer.SIZE | pagePosition;
        pagePosition += length;
        byteCount += length;
    }

    View createView() {
        return new View(this);
    }

    void releasePages() {
        pages.forEach(allocator::releasePage);
    }
}
