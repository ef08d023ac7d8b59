package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import java.util.ArrayList;
import java.util.List;

/** Encodes the frames of one connection into pooled direct buffers and counts the bytes that the socket has not taken. */
final class SendQueue {
    private static final int MIN_BUFFER_BYTES = 16 << 10;
    private static final int MAX_BUFFER_BYTES = 256 << 10;

    private final List<ByteBuf> buffers = new ArrayList<>();
    private final byte[] header = new byte[FrameDecoder.HEADER_BYTES];
    private final List<Runnable> releaseTasks = new ArrayList<>();
    private long bufferedBytes;
    private long writingBytes;

    long getQueuedBytes() {
        return bufferedBytes + writingBytes;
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

    /** Passes all frames to {@code channel} as one gathering write and returns their size. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    long flushTo(Channel channel) {
        long byteCount = bufferedBytes;
        if (byteCount > 0) {
            bufferedBytes = 0;
            writingBytes += byteCount;
            ByteBuf last = buffers.removeLast();
            for (ByteBuf buffer : buffers) {
                channel.write(buffer);
            }
            buffers.clear();
            List<Runnable> tasks = List.copyOf(releaseTasks);
            releaseTasks.clear();
            channel.writeAndFlush(last).addListener(_ -> {
                writingBytes -= byteCount;
                tasks.forEach(Runnable::run);
            });
        }
        return byteCount;
    }

    void discardFrames() {
        releaseTasks.forEach(Runnable::run);
        releaseTasks.clear();
        buffers.forEach(ByteBuf::release);
        buffers.clear();
        bufferedBytes = 0;
    }

    private void copyBytes(byte[] source, int offset, int length, int followingBytes) {
        bufferedBytes += length;
        for (int copied = 0; copied < length; ) {
            if (buffers.isEmpty() || !buffers.getLast().isWritable()) {
                int capacity = Math.clamp((long) length - copied + followingBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
                buffers.add(Sockets.ALLOCATOR.directBuffer(capacity, capacity));
            }
            ByteBuf buffer = buffers.getLast();
            int byteCount = Math.min(length - copied, buffer.writableBytes());
            buffer.writeBytes(source, offset + copied, byteCount);
            copied += byteCount;
        }
    }
}
