package io.postrider.transport;

import io.postrider.protocol.codec.Slice;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Splits large frames into fragments, so that heartbeats and other frames can pass between them. The contents of the
 * fragments form a second stream of frames. It retains the frames' parts instead of copying them.
 */
final class LargeFrameQueue {
    /** Above the size of any batch of messages, so only very large briefcases and lists are overtaken. */
    static final int MIN_FRAME_BYTES = 16 << 20;

    private static final int MAX_FRAGMENT_BYTES = 256 << 10;

    private final ArrayDeque<ArrayDeque<Slice>> frames = new ArrayDeque<>();
    private long retainedBytes;
    private long takenBytes;

    /** Returns the full size of the frames that have fragments left. */
    long getRetainedBytes() {
        return retainedBytes;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    void addFrame(int typeCode, int length, Slice... parts) {
        byte[] header = new byte[FrameDecoder.HEADER_BYTES];
        SendQueue.encodeHeader(header, typeCode, length);
        ArrayDeque<Slice> frame = new ArrayDeque<>(List.of(parts));
        frame.addFirst(Slice.of(header));
        frames.add(frame);
        retainedBytes += (long) header.length + length;
    }

    Slice takeFragment() {
        ArrayDeque<Slice> frame = frames.getFirst();
        Slice part = frame.removeFirst();
        int length = Math.min(part.length(), MAX_FRAGMENT_BYTES);
        takenBytes += length;
        if (length < part.length()) {
            frame.addFirst(new Slice(part.array(), part.offset() + length, part.length() - length));
        } else if (frame.isEmpty()) {
            frames.removeFirst();
            retainedBytes -= takenBytes;
            takenBytes = 0;
        }
        return new Slice(part.array(), part.offset(), length);
    }
}
