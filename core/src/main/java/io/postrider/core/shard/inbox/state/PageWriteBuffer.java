package io.postrider.core.shard.inbox.state;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Combines consecutive writes to a page. Without the C2 compiler, each access to a direct buffer costs four to eight times as much
 * as one to an array. See journal/design/hot-message-copies.md.
 */
final class PageWriteBuffer {
    private static final int CAPACITY = 8 << 10;

    /** Grows only for a header with a longer name. */
    private byte[] array = new byte[CAPACITY];

    private @Nullable ByteBuffer page;
    private int pagePosition;
    private int size;

    byte[] getArray() {
        return array;
    }

    /** Returns the index in {@link #getArray} at which the caller must put the {@code length} bytes for {@code position} of {@code target}. */
    @SuppressWarnings("ReferenceEquality")
    int reserve(ByteBuffer target, int position, int length) {
        if (target != page || position != pagePosition + size || length > array.length - size) {
            flush();
            page = target;
            pagePosition = position;
            if (length > array.length) {
                array = new byte[length];
            }
        }
        size += length;
        return size - length;
    }

    void write(ByteBuffer target, int position, byte[] source, int offset, int length) {
        if (length > CAPACITY / 4) {
            target.put(position, source, offset, length);
        } else {
            int index = reserve(target, position, length);
            System.arraycopy(source, offset, array, index, length);
        }
    }

    /** Must precede each read and each release of a page. */
    void flush() {
        if (page != null) {
            page.put(pagePosition, array, 0, size);
            page = null;
            size = 0;
        }
    }
}
