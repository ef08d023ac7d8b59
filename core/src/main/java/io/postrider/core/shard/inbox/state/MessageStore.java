package io.postrider.core.shard.inbox.state;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.log.PageAllocator;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The event records of one shard replica, packed into pages outside the heap.
 *
 * <p>A reference is a long with the page index, position and length, so inboxes hold no objects for the garbage
 * collector to trace. References are local to the replica. A page is released with its last record.
 */
public final class MessageStore {
    private static final int FIELD_BITS = 20;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final long NOT_MESSAGE = Long.MIN_VALUE;
    private static final int MIN_SPARSE_PAGES = 8;

    /** The sweeps after which a page is old. */
    private static final int OLD_AGE = 2;

    private final PageAllocator allocator;
    private final int pageBytes;
    private final List<@Nullable Page> pages = new ArrayList<>();
    private final IntArrayList freeIndexes = new IntArrayList();
    private final PageWriteBuffer writes = new PageWriteBuffer();
    /** By {@link Lifetime}. */
    private final @Nullable Page[] openPages = new Page[Lifetime.values().length];

    private long liveBytes;
    private long recordCount;
    private long chargedRecordCount;
    /** The live bytes by page index. Releases reach pages at random, and this array stays in the processor's cache. */
    private int[] pageLiveBytes = new int[1];

    /** The buffers by page index, for the same reason. */
    private @Nullable ByteBuffer[] pageBuffers = new ByteBuffer[1];

    private boolean pinned;

    /** Keeps the compiler from removing the prefetching loads. */
    long checksum;

    /** A page has records of one kind, because its last record keeps all of it. */
    enum Lifetime {
        ORDINARY,
        /** Of a long inbox without a subscription. A hot mailbox thus reuses a few pages, which stay in the cache and need no page fault. */
        BUSY,
        COMPACTED
    }

    private static final class Page {
        final int index;
        final ByteBuffer buffer;
        /** The size of the checksum after each record, which only a page in a file has. */
        final int checksumBytes;

        int usedBytes;
        int age;
        boolean pinned;
        boolean sparse;
        boolean isOpen;

        Page(int index, ByteBuffer buffer, boolean isFileBacked) {
            checksumBytes = isFileBacked ? Integer.BYTES : 0;
            this.index = index;
            this.buffer = buffer;
        }
    }

    public MessageStore(PageAllocator allocator) {
        this.allocator = allocator;
        pageBytes = allocator.getPageBytes();
    }

    public HeapBudget getHeapBudget() {
        return allocator.getHeapBudget();
    }

    public long getLiveBytes() {
        return liveBytes;
    }

    public long getRecordCount() {
        return recordCount;
    }

    long addEvent(
            Lifetime lifetime,
            Handler kind,
            EventTimes times,
            long sequence,
            byte[] sender,
            byte[] body,
            int bodyOffset,
            int bodyLength) {
        int extensionLength = times.getExtensionLength();
        int length = EventRecord.HEADER_BYTES + extensionLength + sender.length + bodyLength;
        Page page = selectPage(length, lifetime);
        int position = page.usedBytes;
        long reference = allocateRecord(page, length);
        int index = writes.reserve(page.buffer, position, length - bodyLength);
        byte[] header = writes.getArray();
        LittleEndian.putInt(header, index + EventRecord.LENGTH, length);
        LittleEndian.putInt(
                header, index + EventRecord.KIND, kind.ordinal() | (extensionLength << 8) | (sender.length << 16));
        LittleEndian.putLong(header, index + EventRecord.ACCEPTED_AT_MS, times.acceptedAtMs);
        LittleEndian.putLong(header, index + EventRecord.SEQUENCE, sequence);
        if (extensionLength != 0) {
            LittleEndian.putLong(header, index + EventRecord.EVENT_TIME_MS, times.eventTimeMs);
            LittleEndian.putInt(header, index + EventRecord.NOW_OFFSET_MS, times.getNowOffsetMs());
            if (extensionLength >= EventRecord.LONG_STAMP_BYTES) {
                LittleEndian.putInt(header, index + EventRecord.FLAGS, times.flags);
                LittleEndian.putInt(header, index + EventRecord.LAG_MS, times.lagMs);
            }
            if (times.countsFromRun()) {
                LittleEndian.putLong(header, index + EventRecord.RUNNABLE_AT_MS, times.runnableAtMs);
            } else if (extensionLength == EventRecord.FULL_STAMP_BYTES) {
                LittleEndian.putLong(header, index + EventRecord.SENT_AT_MS, times.sentAtMs);
            }
        }
        System.arraycopy(sender, 0, header, index + EventRecord.HEADER_BYTES + extensionLength, sender.length);
        writes.write(page.buffer, position + length - bodyLength, body, bodyOffset, bodyLength);
        writeChecksum(page, reference);
        return kind == Handler.MESSAGE ? reference : reference | NOT_MESSAGE;
    }

    long addRecord(Lifetime lifetime, byte[] source, int offset, int length) {
        Page page = selectPage(length, lifetime);
        long reference = allocateRecord(page, length);
        writes.write(page.buffer, getPosition(reference), source, offset, length);
        writeChecksum(page, reference);
        return source[offset + EventRecord.KIND] == Handler.MESSAGE.ordinal() ? reference : reference | NOT_MESSAGE;
    }

    public int getLength(long reference) {
        int length = (int) reference & FIELD_MASK;
        return length != 0 ? length : getPage(reference).usedBytes - getPage(reference).checksumBytes;
    }

    /** Reads the first, middle and last byte of each record, so that their cache misses overlap. */
    public void prefetchRecords(long[] references, int fromIndex, int toIndex) {
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            long reference = references[index];
            int position = getPosition(reference);
            int halfLength = ((int) reference & FIELD_MASK) >> 1;
            ByteBuffer buffer = getBuffer(reference);
            sum += buffer.get(position)
                    + buffer.get(position + halfLength)
                    + buffer.get(position + Math.max(0, 2 * halfLength - 1));
        }
        checksum = sum;
    }

    /** Returns the event time, or {@link EventRecord#UNSTAMPED}. */
    public long getEventTimeMs(long reference) {
        ByteBuffer buffer = getBuffer(reference);
        int position = getPosition(reference);
        return buffer.get(position + EventRecord.EXTENSION_LENGTH) == 0
                ? EventRecord.UNSTAMPED
                : buffer.getLong(position + EventRecord.EVENT_TIME_MS);
    }

    public boolean isMessage(long reference) {
        return reference >= 0;
    }

    /** Returns the record without its body. */
    byte[] copyHeader(long reference) {
        verifyChecksum(reference);
        ByteBuffer buffer = getBuffer(reference);
        int position = getPosition(reference);
        byte[] header = new byte
                [EventRecord.HEADER_BYTES
                        + buffer.get(position + EventRecord.EXTENSION_LENGTH)
                        + buffer.getChar(position + EventRecord.SENDER_LENGTH)];
        buffer.get(position, header);
        return header;
    }

    public void copyRecord(long reference, ByteWriter destination) {
        copyRange(reference, getLength(reference), destination);
    }

    /** Copies the records that are adjacent in a page together. */
    void copyRecords(long[] references, int fromIndex, int toIndex, ByteWriter destination) {
        for (int index = fromIndex; index < toIndex; ) {
            long first = references[index++];
            int length = getLength(first);
            while (index < toIndex
                    && getPosition(references[index]) == getPosition(first) + length
                    && getPageIndex(references[index]) == getPageIndex(first)) {
                length += getLength(references[index++]);
            }
            copyRange(first, length, destination);
        }
    }

    /** Checksums separate the records of a file, so only the first of a range can have one. */
    private void copyRange(long firstReference, int length, ByteWriter destination) {
        int position = destination.reserve(length);
        getBuffer(firstReference).get(getPosition(firstReference), destination.getArray(), position, length);
        verifyChecksum(firstReference);
    }

    private void writeChecksum(Page page, long reference) {
        if (page.checksumBytes > 0) {
            page.buffer.putInt(getPosition(reference) + getLength(reference), computeChecksum(reference));
        }
    }

    /** The exception halts the node, which restores its pages from its log when it starts again. */
    private void verifyChecksum(long reference) {
        Page page = getPage(reference);
        if (page.checksumBytes > 0
                && page.buffer.getInt(getPosition(reference) + getLength(reference)) != computeChecksum(reference)) {
            throw new IllegalStateException("a message in a scratch file has a wrong checksum; the disk is faulty");
        }
    }

    private int computeChecksum(long reference) {
        CRC32C crc = new CRC32C();
        crc.update(getBuffer(reference).slice(getPosition(reference), getLength(reference)));
        return (int) crc.getValue();
    }

    /** Returns the length of the released record. */
    int release(long reference) {
        return (int) releaseRecords(new long[] {reference}, 0, 1);
    }

    /** Returns the total length of the released records. */
    long releaseRecords(long[] references, int fromIndex, int toIndex) {
        int[] liveBytesByPage = pageLiveBytes;
        long byteCount = 0;
        boolean hasReleasedPage = false;
        for (int index = fromIndex; index < toIndex; index++) {
            long reference = references[index];
            int length = getLength(reference);
            int remainingBytes = liveBytesByPage[getPageIndex(reference)] - length;
            liveBytesByPage[getPageIndex(reference)] = remainingBytes;
            byteCount += length;
            if (remainingBytes == 0) {
                releaseIfUnused(getPage(reference));
                hasReleasedPage = true;
            }
        }
        recordCount -= toIndex - fromIndex;
        liveBytes -= byteCount;
        if (hasReleasedPage) {
            chargeRecords();
        }
        return byteCount;
    }

    /** While pinned, the references that existed at the call stay readable after their release. */
    public void setPinned(boolean value) {
        pinned = value;
        for (Page page : pages) {
            if (page != null) {
                page.pinned = value;
                releaseIfUnused(page);
            }
        }
    }

    /**
     * Marks old pages that a few long-lived records occupy, or that no longer need to be in a file, and returns whether
     * compaction is worthwhile.
     */
    public boolean markSparsePages() {
        boolean vacatesFiles = allocator.hasMemoryForFilePages();
        int sparseCount = 0;
        for (Page page : pages) {
            if (vacatesFiles && page != null && page.checksumBytes > 0) {
                closePage(page);
                page.sparse = ++page.age >= OLD_AGE;
                sparseCount += MIN_SPARSE_PAGES;
                releaseIfUnused(page);
            } else if (page != null && !page.isOpen) {
                page.sparse = ++page.age >= OLD_AGE && pageLiveBytes[page.index] < page.usedBytes / 3;
                sparseCount += page.sparse ? 1 : 0;
            }
        }
        return !pinned && sparseCount >= MIN_SPARSE_PAGES;
    }

    boolean isOld(long reference) {
        Page page = getPage(reference);
        return page.age >= OLD_AGE;
    }

    /** Copies a record out of a sparse page and returns its reference. */
    long compact(long reference) {
        Page source = getPage(reference);
        if (!source.sparse) {
            return reference;
        }
        int length = getLength(reference);
        Page destination = selectPage(length, Lifetime.COMPACTED);
        long copy = allocateRecord(destination, length);
        getBuffer(copy).put(getPosition(copy), source.buffer, getPosition(reference), length);
        verifyChecksum(reference);
        writeChecksum(destination, copy);
        release(reference);
        return copy | (reference & NOT_MESSAGE);
    }

    public void clear() {
        writes.flush();
        for (Page page : pages) {
            if (page != null) {
                allocator.releasePage(page.buffer);
            }
        }
        pages.clear();
        freeIndexes.clear();
        pageLiveBytes = new int[1];
        pageBuffers = new ByteBuffer[1];
        Arrays.fill(openPages, null);
        liveBytes = 0;
        recordCount = 0;
        chargeRecords();
    }

    /** Counts the references to the records in the node's budget. Once for each page is exact enough. */
    private void chargeRecords() {
        allocator.getHeapBudget().backlogs.addUsedBytes(HeapBudget.EVENT_BYTES * (recordCount - chargedRecordCount));
        chargedRecordCount = recordCount;
    }

    /** Returns a page with space for {@code length} bytes. */
    private Page selectPage(int length, Lifetime lifetime) {
        if (needsOwnPage(length)) {
            return addPage(length + Integer.BYTES);
        }
        Page page = openPages[lifetime.ordinal()];
        return page == null || page.usedBytes + length + page.checksumBytes > pageBytes
                ? replaceOpenPage(page, lifetime)
                : page;
    }

    private boolean needsOwnPage(int length) {
        return length > pageBytes / 4;
    }

    private long allocateRecord(Page page, int length) {
        long reference = ((long) page.index << (2 * FIELD_BITS))
                | ((long) page.usedBytes << FIELD_BITS)
                | (needsOwnPage(length) ? 0 : length);
        page.usedBytes += length + page.checksumBytes;
        pageLiveBytes[page.index] += length;
        recordCount++;
        liveBytes += length;
        return reference;
    }

    private Page replaceOpenPage(@Nullable Page previous, Lifetime lifetime) {
        Page page = addPage(pageBytes);
        openPages[lifetime.ordinal()] = page;
        page.isOpen = true;
        page.age = lifetime == Lifetime.COMPACTED ? OLD_AGE : 0;
        if (previous != null) {
            previous.isOpen = false;
            releaseIfUnused(previous);
        }
        return page;
    }

    private Page addPage(int byteCount) {
        if (freeIndexes.isEmpty()) {
            freeIndexes.add(pages.size());
            pages.add(null);
            pageLiveBytes = IntArrays.grow(pageLiveBytes, pages.size());
            pageBuffers = ObjectArrays.grow(pageBuffers, pages.size());
        }
        ByteBuffer buffer = allocator.allocatePage(byteCount);
        Page page = new Page(freeIndexes.popInt(), buffer, allocator.isFileBacked(buffer));
        pages.set(page.index, page);
        pageBuffers[page.index] = page.buffer;
        chargeRecords();
        return page;
    }

    private void closePage(Page page) {
        Arrays.setAll(openPages, index -> openPages[index] == page ? null : openPages[index]);
        page.isOpen = false;
    }

    private void releaseIfUnused(Page page) {
        if (pageLiveBytes[page.index] != 0 || page.pinned) {
            return;
        }
        if (page == openPages[Lifetime.BUSY.ordinal()]) {
            closePage(page);
        }
        if (!page.isOpen) {
            pages.set(page.index, null);
            pageBuffers[page.index] = null;
            freeIndexes.add(page.index);
            chargeRecords();
            writes.flush();
            allocator.releasePage(page.buffer);
        }
    }

    private ByteBuffer getBuffer(long reference) {
        writes.flush();
        return Objects.requireNonNull(pageBuffers[getPageIndex(reference)]);
    }

    private Page getPage(long reference) {
        return Objects.requireNonNull(pages.get(getPageIndex(reference)));
    }

    private static int getPageIndex(long reference) {
        return (int) ((reference & ~NOT_MESSAGE) >>> (2 * FIELD_BITS));
    }

    private static int getPosition(long reference) {
        return (int) (reference >>> FIELD_BITS) & FIELD_MASK;
    }
}
