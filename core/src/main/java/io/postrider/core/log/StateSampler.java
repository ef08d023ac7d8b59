package io.postrider.core.log;

import io.postrider.protocol.codec.Slice;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Hashes a bounded sample of a state, so that no comparison of replicas stalls an event loop. Equal states and seeds select the
 * same sample. See journal/design/state-digests.md.
 */
public final class StateSampler {
    /** The limit for one array, and roughly for the whole sample. */
    private static final int MAX_BYTES = 256 << 10;

    /** The cache misses of one item take about as long as hashing this many bytes. */
    private static final int ITEM_BYTES = 256;

    private final CRC32C checksum = new CRC32C();
    private long seed;
    private long hash;
    private long usedBytes;

    public StateSampler(long seed) {
        this.seed = seed;
    }

    public static long combineHash(long hash, long value) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(hash) + value);
    }

    public long getHash() {
        return combineHash(hash, checksum.getValue());
    }

    /** Returns a pseudorandom index below {@code size}. */
    private int selectIndex(int size) {
        return Math.floorMod(HashCommon.murmurHash3(++seed), size);
    }

    public void addNumber(long value) {
        hash = combineHash(hash, value);
    }

    public void addText(String text) {
        addNumber(text.hashCode());
    }

    public void addBytes(byte[] bytes) {
        addBytes(Slice.of(bytes));
    }

    public void addBytes(Slice bytes) {
        int start = bytes.length() <= MAX_BYTES ? 0 : MAX_BYTES * selectIndex(Math.ceilDiv(bytes.length(), MAX_BYTES));
        int length = Math.min(MAX_BYTES, bytes.length() - start);
        checksum.update(bytes.array(), bytes.offset() + start, length);
        addNumber(bytes.length());
        usedBytes += length;
    }

    /**
     * Passes consecutive items to {@code action}, from a pseudorandom one and around the end, until they have used {@link #MAX_BYTES}.
     * Each call has that budget, so a large collection does not hide the next one.
     */
    public <T> void addItems(Collection<T> items, Consumer<T> action) {
        int size = items.size();
        addNumber(size);
        if (size == 0) {
            return;
        }
        int startIndex = selectIndex(size);
        Iterator<T> iterator = iterateFrom(items, startIndex);
        long limitBytes = usedBytes + MAX_BYTES;
        for (int count = 0; count < size && usedBytes < limitBytes; count++) {
            iterator = iterator.hasNext() ? iterator : items.iterator();
            usedBytes += ITEM_BYTES;
            action.accept(iterator.next());
        }
    }

    private static <T> Iterator<T> iterateFrom(Collection<T> items, int index) {
        if (items instanceof List<T> list) {
            return list.listIterator(index);
        }
        Iterator<T> iterator = items.iterator();
        for (int count = 0; count < index; count++) {
            iterator.next();
        }
        return iterator;
    }
}
