package io.postrider.routing.sending;

import io.postrider.protocol.codec.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.Arrays;

/**
 * Blocks whose sizes are powers of two, with one array per size. A block is a position and not an object, so taking one
 * costs no allocation and no write barrier. See journal/design/sender-batching.md.
 */
final class BlockPool {
    static final int NO_BLOCK = -1;
    static final int MAX_BLOCK_BYTES = 16 << 10;

    private static final int MIN_BLOCK_BYTES = 128;
    private static final int MAX_ARRAY_BYTES = 4 << 20;
    /** A larger array is left to the garbage collector with its last block. */
    private static final int MAX_IDLE_ARRAY_BYTES = 1 << 20;

    private final SizeClass[] sizeClasses = new SizeClass[getClassIndex(MAX_BLOCK_BYTES) + 1];

    private static final class SizeClass {
        final IntArrayList freePositions = new IntArrayList();
        byte[] array = Slice.EMPTY.array();
        int endPosition;

        /** The array that was last dropped. A steady stream can release all blocks at each acknowledgement. */
        WeakReference<byte[]> droppedArray = new WeakReference<>(null);
    }

    BlockPool() {
        Arrays.setAll(sizeClasses, _ -> new SizeClass());
    }

    /** Returns the size of the smallest block for {@code byteCount}, which is at most {@link #MAX_BLOCK_BYTES}. */
    static int roundUpSize(int byteCount) {
        return Integer.highestOneBit(Math.max(byteCount, MIN_BLOCK_BYTES) - 1) << 1;
    }

    /** Returns the array of all blocks of this size. The next {@link #acquireBlock} may replace it. */
    byte[] getArray(int blockBytes) {
        return sizeClasses[getClassIndex(blockBytes)].array;
    }

    /** Returns the position of a block, or {@link #NO_BLOCK} if all blocks of this size are in use. */
    int acquireBlock(int blockBytes) {
        SizeClass sizeClass = sizeClasses[getClassIndex(blockBytes)];
        if (!sizeClass.freePositions.isEmpty()) {
            return sizeClass.freePositions.popInt();
        }
        int position = sizeClass.endPosition;
        if (position == MAX_ARRAY_BYTES) {
            return NO_BLOCK;
        }
        if (position == sizeClass.array.length) {
            byte[] dropped = position == 0 ? sizeClass.droppedArray.get() : null;
            sizeClass.array =
                    dropped != null ? dropped : Arrays.copyOf(sizeClass.array, Math.max(blockBytes, 2 * position));
        }
        sizeClass.endPosition += blockBytes;
        return position;
    }

    void releaseBlock(int position, int blockBytes) {
        SizeClass sizeClass = sizeClasses[getClassIndex(blockBytes)];
        sizeClass.freePositions.push(position);
        if (sizeClass.array.length > MAX_IDLE_ARRAY_BYTES
                && sizeClass.freePositions.size() * blockBytes == sizeClass.endPosition) {
            SizeClass replacement = new SizeClass();
            replacement.droppedArray = new WeakReference<>(sizeClass.array);
            sizeClasses[getClassIndex(blockBytes)] = replacement;
        }
    }

    private static int getClassIndex(int blockBytes) {
        return Integer.numberOfTrailingZeros(blockBytes / MIN_BLOCK_BYTES);
    }
}
