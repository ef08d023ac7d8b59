package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The direct buffers that all connections of one loop share. A pooled buffer for each step of each frame costs more than copying
 * the frame. See journal/design/frame-path.md.
 */
final class LoopBuffers {
    static final int MIN_CHUNK_BYTES = 16 << 10;
    static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int RECEIVE_BYTES = 128 << 10;
    private static final int MAX_SPARE_CHUNK_COUNT = 16;

    /** What one read returned. */
    final ByteBuf received = allocateBuffer(RECEIVE_BYTES);

    private final ByteBuf recordMemory = allocateBuffer(RECEIVE_BYTES + TlsSession.MAX_RECORD_BYTES);
    /** The incomplete TLS record of a connection's previous read, followed by the new bytes. */
    final ByteBuffer records = createView(recordMemory);

    final ByteBuf plaintext = allocateBuffer(RECEIVE_BYTES + 2 * TlsSession.MAX_RECORD_BYTES);
    final ByteBuffer plaintextView = createView(plaintext);

    private final ByteBuf outputMemory = allocateBuffer(TlsSession.getMaxEncryptedBytes(MAX_CHUNK_BYTES));
    /** The bytes of one write. */
    final ByteBuffer output = createView(outputMemory);

    private final ArrayDeque<ByteBuf> spareChunks = new ArrayDeque<>();

    /** Returns an empty buffer for as many of {@code byteCount} bytes as a chunk can hold. */
    ByteBuf acquireChunk(long byteCount) {
        return byteCount <= MIN_CHUNK_BYTES && !spareChunks.isEmpty()
                ? spareChunks.removeLast()
                : allocateBuffer(Math.clamp(byteCount, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
    }

    void releaseChunk(ByteBuf chunk) {
        if (chunk.capacity() == MIN_CHUNK_BYTES && spareChunks.size() < MAX_SPARE_CHUNK_COUNT) {
            spareChunks.addLast(chunk.clear());
        } else {
            chunk.release();
        }
    }

    /** Call it after the loop has terminated. */
    void releaseBuffers() {
        spareChunks.forEach(ByteBuf::release);
        received.release();
        recordMemory.release();
        plaintext.release();
        outputMemory.release();
    }

    private static ByteBuf allocateBuffer(int capacity) {
        return Sockets.ALLOCATOR.directBuffer(capacity, capacity);
    }

    private static ByteBuffer createView(ByteBuf buffer) {
        return buffer.nioBuffer(0, buffer.capacity());
    }
}
