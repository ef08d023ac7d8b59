package io.postrider.protocol.sending;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/** The unacknowledged messages of one channel in their wire layout: first those that were sent, then the others. */
final class MessageBuffer {
    private static final int INITIAL_CAPACITY = 256;
    private static final int CACHE_LINE_BYTES = 64;

    private byte[] array = new byte[INITIAL_CAPACITY];
    private int startPosition;
    private int byteCount;
    private int messageCount;
    private int sentBytes;
    private int sentCount;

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

    /** Reads the first cache lines of the content. The result has no meaning. */
    int prefetchContent() {
        int position = Math.min(startPosition + sentBytes, array.length - 2 * CACHE_LINE_BYTES);
        return array[position] + array[position + CACHE_LINE_BYTES] + array[position + 2 * CACHE_LINE_BYTES - 1];
    }

    void addMessage(byte[] body, int offset, int length) {
        int requiredBytes = Math.addExact(byteCount, Integer.BYTES + length);
        if (requiredBytes > array.length - startPosition) {
            // Compacting only when half the array is free keeps the cost per byte constant.
            long capacity = Math.min((long) requiredBytes + byteCount, Integer.MAX_VALUE - 8);
            byte[] destination = capacity <= array.length ? array : new byte[(int) capacity];
            System.arraycopy(array, startPosition, destination, 0, byteCount);
            array = destination;
            startPosition = 0;
        }
        int position = startPosition + byteCount;
        LittleEndian.putInt(array, position, length);
        System.arraycopy(body, offset, array, position + Integer.BYTES, length);
        byteCount = requiredBytes;
        messageCount++;
    }

    /** Writes unsent messages until they reach {@code targetBytes}, marks them as sent and returns their count. */
    int writeUnsent(ByteWriter writer, int targetBytes) {
        int position = startPosition + sentBytes;
        int length = byteCount - sentBytes;
        int count = messageCount - sentCount;
        if (length > targetBytes) {
            length = 0;
            count = 0;
            do {
                length += Integer.BYTES + LittleEndian.getInt(array, position + length);
                count++;
            } while (length < targetBytes);
        }
        writer.writeRaw(array, position, length);
        sentBytes += length;
        sentCount += count;
        return count;
    }

    void removeFirst(int count) {
        int length = 0;
        for (int index = 0; index < count; index++) {
            length += Integer.BYTES + LittleEndian.getInt(array, startPosition + length);
        }
        startPosition += length;
        byteCount -= length;
        messageCount -= count;
        sentBytes = Math.max(0, sentBytes - length);
        sentCount = Math.max(0, sentCount - count);
    }

    void markAllUnsent() {
        sentBytes = 0;
        sentCount = 0;
    }

    /** Recycles small buffers, so that an idle channel holds none and a busy one allocates none. */
    static final class Pool {
        private static final int MAX_POOLED_CAPACITY = 1024;
        private static final int MAX_BUFFER_COUNT = 1 << 15;

        private final List<MessageBuffer> buffers = new ArrayList<>();
        private int acquiredCount;

        @SuppressWarnings("UnusedVariable") // The store keeps the JIT compiler from removing the prefetching loads.
        private int prefetchResult;

        MessageBuffer acquireBuffer() {
            if (buffers.isEmpty()) {
                return new MessageBuffer();
            }
            if (++acquiredCount % SendContext.PREFETCH_COUNT == 0) {
                for (int index = Math.max(0, buffers.size() - SendContext.PREFETCH_COUNT);
                        index < buffers.size();
                        index++) {
                    prefetchResult += buffers.get(index).prefetchContent();
                }
            }
            return buffers.removeLast();
        }

        void releaseBuffer(MessageBuffer buffer) {
            if (buffer.array.length <= MAX_POOLED_CAPACITY && buffers.size() < MAX_BUFFER_COUNT) {
                buffer.startPosition = 0;
                buffer.byteCount = 0;
                buffer.messageCount = 0;
                buffer.markAllUnsent();
                buffers.addLast(buffer);
            }
        }
    }
}
