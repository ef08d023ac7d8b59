package io.postrider.routing.sending;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.ClientTime;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged messages of one channel in their wire layout: first those that were sent, then the others. They
 * are in a pooled block if one is available, and otherwise in a dedicated array. An empty buffer has neither.
 */
final class MessageBuffer {
    private final BlockPool pool;

    private byte @Nullable [] dedicatedArray;
    private int blockPosition;
    private int capacity;
    private int startPosition;
    private int byteCount;
    private int messageCount;
    private int sentBytes;
    private int sentCount;

    MessageBuffer(BlockPool pool) {
        this.pool = pool;
    }

    boolean isEmpty() {
        return messageCount == 0;
    }

    int getByteCount() {
        return byteCount;
    }

    int getMessageCount() {
        return messageCount;
    }

    int getSentBytes() {
        return sentBytes;
    }

    int getSentCount() {
        return sentCount;
    }

    /** Reads the first and the last field. The result has no meaning. */
    int prefetchFields() {
        return blockPosition + (dedicatedArray == null ? 0 : 1);
    }

    /** Reads the start, middle and end of the unsent messages. The result has no meaning. */
    int prefetchUnsent() {
        if (sentBytes == byteCount) {
            return 0;
        }
        byte[] array = getArray();
        int first = startPosition + sentBytes;
        int last = startPosition + byteCount - 1;
        return array[first] + array[(first + last) >>> 1] + array[last];
    }

    void addMessage(byte[] body, int offset, int length) {
        int position = reserveMessage(length);
        System.arraycopy(body, offset, getArray(), position, length);
    }

    void addStampedMessage(int stamp, byte[] body, int offset, int length) {
        int position = reserveMessage(ClientTime.STAMP_BYTES + length);
        byte[] array = getArray();
        LittleEndian.putInt(array, position, stamp);
        System.arraycopy(body, offset, array, position + ClientTime.STAMP_BYTES, length);
    }

    int getFirstStamp() {
        return LittleEndian.getInt(getArray(), startPosition + Integer.BYTES);
    }

    int getFirstUnsentStamp() {
        return LittleEndian.getInt(getArray(), startPosition + sentBytes + Integer.BYTES);
    }

    /** Adds a message of {@code length} bytes, and returns their position. */
    private int reserveMessage(int length) {
        int requiredBytes = Math.addExact(byteCount, Integer.BYTES + length);
        if (requiredBytes > capacity - (startPosition - blockPosition)) {
            // Leaving as much free space as was copied keeps the cost per byte constant.
            ensureCapacity((int) Math.min((long) requiredBytes + byteCount, Integer.MAX_VALUE - 8));
        }
        byte[] array = getArray();
        int position = startPosition + byteCount;
        LittleEndian.putInt(array, position, length);
        byteCount = requiredBytes;
        messageCount++;
        return position + Integer.BYTES;
    }

    /** Writes unsent messages until they reach {@code targetBytes}, marks them as sent and returns their count. */
    int writeUnsent(ByteWriter writer, int targetBytes, long maxCount) {
        byte[] array = getArray();
        int position = startPosition + sentBytes;
        int length = byteCount - sentBytes;
        int count = messageCount - sentCount;
        if (length > targetBytes || count > maxCount) {
            length = 0;
            count = 0;
            do {
                length += Integer.BYTES + LittleEndian.getInt(array, position + length);
                count++;
            } while (length < targetBytes && count < maxCount);
        }
        writer.writeRaw(array, position, length);
        sentBytes += length;
        sentCount += count;
        return count;
    }

    /** Returns the size of the unsent messages up to the stamp {@code lastStamp}, or {@code maxBytes} if that is less. */
    int measureUnsent(int lastStamp, int maxBytes) {
        byte[] array = getArray();
        int position = startPosition + sentBytes;
        int limitBytes = Math.min(maxBytes, byteCount - sentBytes);
        int length = 0;
        while (length < limitBytes && LittleEndian.getInt(array, position + length + Integer.BYTES) - lastStamp <= 0) {
            length += Integer.BYTES + LittleEndian.getInt(array, position + length);
        }
        return Math.min(length, maxBytes);
    }

    /** Returns the size of the first {@code count} messages. */
    int measureFirst(int count) {
        byte[] array = getArray();
        int length = 0;
        for (int index = 0; index < count; index++) {
            length += Integer.BYTES + LittleEndian.getInt(array, startPosition + length);
        }
        return length;
    }

    /** Removes the first {@code count} messages, which have {@code length} bytes. */
    void removeFirst(int count, int length) {
        startPosition += length;
        byteCount -= length;
        messageCount -= count;
        sentBytes = Math.max(0, sentBytes - length);
        sentCount = Math.max(0, sentCount - count);
        if (messageCount == 0) {
            releaseStorage();
        }
    }

    /** Removes the messages with the {@code indexes}, none of which is marked as sent. */
    void removeUnsent(BitSet indexes) {
        byte[] array = getArray();
        int source = startPosition + sentBytes;
        int target = source;
        for (int index = sentCount; index < messageCount; index++) {
            int length = Integer.BYTES + LittleEndian.getInt(array, source);
            if (!indexes.get(index)) {
                System.arraycopy(array, source, array, target, length);
                target += length;
            }
            source += length;
        }
        byteCount = target - startPosition;
        messageCount -= indexes.cardinality();
        if (messageCount == 0) {
            releaseStorage();
        }
    }

    void clear() {
        removeFirst(messageCount, byteCount);
    }

    void markAllUnsent() {
        sentBytes = 0;
        sentCount = 0;
    }

    /** Moves the messages to the start of a block or array of at least {@code minCapacity} bytes. */
    private void ensureCapacity(int minCapacity) {
        byte[] source = capacity == 0 ? Slice.EMPTY.array() : getArray();
        int sourcePosition = startPosition;
        if (minCapacity > capacity) {
            releaseStorage();
            boolean isSmall = minCapacity <= BlockPool.MAX_BLOCK_BYTES;
            capacity = isSmall ? BlockPool.roundUpSize(minCapacity) : minCapacity;
            blockPosition = isSmall ? pool.acquireBlock(capacity) : BlockPool.NO_BLOCK;
            if (blockPosition == BlockPool.NO_BLOCK) {
                dedicatedArray = new byte[capacity];
                blockPosition = 0;
            }
        }
        startPosition = blockPosition;
        System.arraycopy(source, sourcePosition, getArray(), startPosition, byteCount);
    }

    private void releaseStorage() {
        if (dedicatedArray == null && capacity > 0) {
            pool.releaseBlock(blockPosition, capacity);
        }
        dedicatedArray = null;
        blockPosition = 0;
        capacity = 0;
        startPosition = 0;
    }

    private byte[] getArray() {
        return dedicatedArray != null ? dedicatedArray : pool.getArray(capacity);
    }
}
