package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Encodes the frames of one connection into direct buffers, where they await the next flush. */
final class SendQueue {
    private final LoopBuffers buffers;
    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(2);
    private final byte[] header = new byte[FrameDecoder.HEADER_BYTES];
    private final ArrayList<Runnable> releaseTasks = new ArrayList<>();
    private long bufferedBytes;

    SendQueue(LoopBuffers buffers) {
        this.buffers = buffers;
    }

    /** Returns the size of the next flush. */
    long getBufferedBytes() {
        return bufferedBytes;
    }

    static int sumLengths(Slice[] parts) {
        int length = 0;
        for (Slice part : parts) {
            length = Math.addExact(length, part.length());
        }
        return length;
    }

    static void encodeHeader(byte[] header, int typeCode, int length) {
        LittleEndian.putInt(header, 0, length);
        header[Integer.BYTES] = (byte) typeCode;
    }

    void addFrame(int typeCode, Slice... parts) {
        int remainingBytes = sumLengths(parts);
        encodeHeader(header, typeCode, remainingBytes);
        copyBytes(header, 0, header.length, remainingBytes);
        for (Slice part : parts) {
            remainingBytes -= part.length();
            copyBytes(part.array(), part.offset(), part.length(), remainingBytes);
        }
    }

    /** Runs {@code task} when the frames that await the next flush have been written or discarded. */
    void addReleaseTask(Runnable task) {
        releaseTasks.add(task);
    }

    /** Passes all frames to {@code writer}, through {@code tls} if there is one. */
    void flushTo(SocketWriter writer, @Nullable TlsSession tls, long nowNs) throws SSLException {
        if (bufferedBytes == 0) {
            return;
        }
        int recordBytes = tls == null ? 0 : tls.chooseRecordBytes(bufferedBytes, nowNs);
        ByteBuffer output = buffers.output.clear();
        while (!chunks.isEmpty()) {
            ByteBuf chunk = chunks.getFirst();
            int byteCount = chunk.writerIndex();
            if (output.remaining() < TlsSession.getMaxEncryptedBytes(byteCount)) {
                writer.writeBytes(output.flip(), List.of());
                output.clear();
            }
            if (tls == null) {
                output.put(chunk.internalNioBuffer(0, byteCount));
            } else {
                tls.encryptBytes(chunk.internalNioBuffer(0, byteCount), recordBytes, output);
            }
            bufferedBytes -= byteCount;
            buffers.releaseChunk(chunks.removeFirst());
        }
        List<Runnable> tasks = releaseTasks.isEmpty() ? List.of() : List.copyOf(releaseTasks);
        releaseTasks.clear();
        writer.writeBytes(output.flip(), tasks);
    }

    void discardFrames() {
        releaseTasks.forEach(Runnable::run);
        releaseTasks.clear();
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        bufferedBytes = 0;
    }

    private void copyBytes(byte[] source, int offset, int length, int followingBytes) {
        bufferedBytes += length;
        for (int copied = 0; copied < length; ) {
            if (chunks.isEmpty() || !chunks.getLast().isWritable()) {
                chunks.addLast(buffers.acquireChunk((long) length - copied + followingBytes));
            }
            ByteBuf chunk = chunks.getLast();
            int byteCount = Math.min(length - copied, chunk.writableBytes());
            chunk.writeBytes(source, offset + copied, byteCount);
            copied += byteCount;
        }
    }
}
