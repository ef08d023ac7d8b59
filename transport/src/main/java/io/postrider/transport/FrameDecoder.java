package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.util.Arrays;

/** Splits a byte stream into frames: an int32 length, a type byte and the content, which is copied once. */
final class FrameDecoder {
    static final int HEADER_BYTES = 5;
    /** An announced length alone allocates at most this much. */
    private static final int MAX_INITIAL_BYTES = 2 << 20;

    private final Listener listener;
    private final byte[] header = new byte[HEADER_BYTES];
    private byte[] target = header;
    private int targetLength = HEADER_BYTES;
    private int position;

    interface Listener {
        int getMaxFrameBytes();

        /** Precedes the content of a frame of {@code byteCount} bytes that the input does not yet hold entirely. */
        default void onPartialFrame(int byteCount) {}

        /** While it is true, the decoder allocates only for the bytes that have arrived. */
        default boolean isWaitingForMemory() {
            return false;
        }

        void onFrame(int typeCode, Slice content);
    }

    FrameDecoder(Listener listener) {
        this.listener = listener;
    }

    /** Consumes all of {@code input}. After a {@link MalformedDataException} the decoder must not be used again. */
    void decodeFrames(ByteBuf input) {
        while (input.isReadable() || position == targetLength) {
            if (position == target.length && position < targetLength) {
                long capacity = listener.isWaitingForMemory()
                        ? (long) position + input.readableBytes()
                        : Math.max(MAX_INITIAL_BYTES, 8L * position);
                target = Arrays.copyOf(target, (int) Math.min(targetLength, capacity));
            }
            int byteCount = Math.min(input.readableBytes(), target.length - position);
            input.readBytes(target, position, byteCount);
            position += byteCount;
            if (position == targetLength) {
                position = 0;
                if (target == header) {
                    startContent(input.readableBytes());
                } else {
                    Slice content = Slice.of(target);
                    target = header;
                    targetLength = HEADER_BYTES;
                    listener.onFrame(header[Integer.BYTES] & 0xff, content);
                }
            }
        }
    }

    boolean hasPartialFrame() {
        return target != header;
    }

    private void startContent(int availableBytes) {
        targetLength = LittleEndian.getInt(header, 0);
        if (targetLength < 0 || targetLength > listener.getMaxFrameBytes()) {
            throw new MalformedDataException("frame has " + Integer.toUnsignedString(targetLength)
                    + " bytes; the limit is " + listener.getMaxFrameBytes());
        }
        if (targetLength > availableBytes) {
            listener.onPartialFrame(targetLength);
        }
        target = new byte[Math.min(targetLength, listener.isWaitingForMemory() ? availableBytes : MAX_INITIAL_BYTES)];
    }
}
