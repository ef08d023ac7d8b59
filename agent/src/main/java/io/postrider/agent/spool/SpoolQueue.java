package io.postrider.agent.spool;

import io.postrider.protocol.codec.Slice;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** A durable FIFO queue with consecutive indexes. Its items stay on disk, and take 16 to 32 bytes of heap each. */
public final class SpoolQueue {
    private static final int MIN_CAPACITY = 8;

    private final Spool spool;
    private final long id;

    /** A ring buffer: the segment id and offset of each item's record. 0 stands for an item that recovery has not found. */
    private long[] addresses = new long[MIN_CAPACITY];

    private int[] lengths = new int[MIN_CAPACITY];

    /** The checksum of each item's record, since that of a frame would need a read of the whole frame. */
    private int[] checksums = new int[MIN_CAPACITY];

    private long headIndex;
    private long tailIndex;
    private long byteCount;

    SpoolQueue(Spool spool, long id) {
        this.spool = spool;
        this.id = id;
    }

    public long getId() {
        return id;
    }

    public long getHeadIndex() {
        return headIndex;
    }

    /** Returns the index of the next item. */
    public long getTailIndex() {
        return tailIndex;
    }

    public long getByteCount() {
        return byteCount;
    }

    public void appendItem(Slice item) {
        setBounds(headIndex, tailIndex + 1);
        spool.writeItem(this, new SpoolRecord.Append(id, tailIndex - 1, item));
    }

    /** An item whose record is damaged is empty from then on. */
    public Slice readItem(long index) {
        int slot = getSlot(index);
        Slice item = spool.readItem(addresses[slot], lengths[slot], checksums[slot]);
        if (item == null) {
            spool.writeItem(this, new SpoolRecord.Append(id, index, Slice.EMPTY));
            return Slice.EMPTY;
        }
        return item;
    }

    /** Removes the items before {@code newHeadIndex}. */
    public void removeItems(long newHeadIndex) {
        if (newHeadIndex > headIndex) {
            setBounds(newHeadIndex, tailIndex);
            spool.writeRecord(getBounds());
        }
    }

    public void deleteQueue() {
        setBounds(tailIndex, tailIndex);
        spool.deleteQueue(this);
    }

    SpoolRecord.Bounds getBounds() {
        return new SpoolRecord.Bounds(id, headIndex, tailIndex);
    }

    void setBounds(long newHeadIndex, long newTailIndex) {
        for (long index = headIndex; index < Math.min(newHeadIndex, tailIndex); index++) {
            setAddress(index, 0, 0, 0);
        }
        headIndex = newHeadIndex;
        int itemCount = Math.toIntExact(newTailIndex - newHeadIndex);
        if (itemCount > addresses.length || (itemCount < addresses.length / 8 && addresses.length > 64)) {
            resizeRing(Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(itemCount)));
        }
        tailIndex = newTailIndex;
    }

    boolean containsIndex(long index) {
        return index >= headIndex && index < tailIndex;
    }

    long getAddress(long index) {
        return addresses[getSlot(index)];
    }

    void setAddress(long index, long address, int length, int checksum) {
        int slot = getSlot(index);
        spool.addLiveBytes(addresses[slot], -lengths[slot]);
        spool.addLiveBytes(address, length);
        byteCount += length - lengths[slot];
        addresses[slot] = address;
        lengths[slot] = length;
        checksums[slot] = checksum;
    }

    long countMissingItems() {
        LongPredicate isMissing = index -> getAddress(index) == 0;
        return LongStream.range(headIndex, tailIndex).filter(isMissing).count();
    }

    private int getSlot(long index) {
        return (int) index & (addresses.length - 1);
    }

    private void resizeRing(int capacity) {
        long[] newAddresses = new long[capacity];
        int[] newLengths = new int[capacity];
        int[] newChecksums = new int[capacity];
        for (long index = headIndex; index < tailIndex; index++) {
            newAddresses[(int) index & (capacity - 1)] = addresses[getSlot(index)];
            newLengths[(int) index & (capacity - 1)] = lengths[getSlot(index)];
            newChecksums[(int) index & (capacity - 1)] = checksums[getSlot(index)];
        }
        addresses = newAddresses;
        lengths = newLengths;
        checksums = newChecksums;
    }
}
