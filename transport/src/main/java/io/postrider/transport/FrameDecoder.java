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

    private static final byte[] DROPPED_CONTENT = new byte[0];

    private final Listener listener;
    private final byte[] header = new byte[HEADER_BYTES];
    private byte[] target = header;
    private int targetLength = HEADER_BYTES;
    private int position;

    interface Listener {
        int getMaxFrameBytes();

        /** Precedes the content of a frame of {@code byteCount} bytes that the input does not yet hold entirely. */
        default void onPartialFrame(int typeCode, int byteCount) {}

        /** Once it is true, the rest of the frame is discarded, and {@link #onDroppedFrame} follows. */
        default boolean isDroppingFrame() {
            return false;
        }

        default void onDroppedFrame() {}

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
            if (target != header && listener.isDroppingFrame()) {
                dropContent(input);
                continue;
            }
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

    private void dropContent(ByteBuf input) {
        target = DROPPED_CONTENT;
        int byteCount = Math.min(input.readableBytes(), targetLength - position);
        input.skipBytes(byteCount);
        position += byteCount;
        if (position == targetLength) {
            position = 0;
            target = header;
            targetLength = HEADER_BYTES;
            listener.onDroppedFrame();
        }
    }

    private void startContent(int availableBytes) {
        targetLength = LittleEndian.getInt(header, 0);
        if (targetLength < 0 || targetLength > listener.getMaxFrameBytes()) {
            throw new MalformedDataException("frame has " + Integer.toUnsignedString(targetLength)
                    + " bytes; the limit is " + listener.getMaxFrameBytes());
        }
        if (targetLength > availableBytes) {
            listener.onPartialFrame(header[Integer.BYTES] & 0xff, targetLength);
        }
        boolean hasMemory = !listener.isWaitingForMemory() && !listener.isDroppingFrame();
        target = new byte[Math.min(targetLength, hasMemory ? MAX_INITIAL_BYTES : availableBytes)];
    }
}
