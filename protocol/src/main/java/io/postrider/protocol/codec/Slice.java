package io.postrider.protocol.codec;

import java.util.Arrays;

/** A range of a byte array that nobody modifies after the slice is created. */
public record Slice(byte[] array, int offset, int length) {
    public static final Slice EMPTY = of(new byte[0]);

    private static final int CACHE_LINE_BYTES = 64;

    public static Slice of(byte[] array) {
        return new Slice(array, 0, array.length);
    }

    /** Reads each cache line of a range, so that their misses overlap. The result has no meaning. */
    public static int prefetchBytes(byte[] array, int fromIndex, int toIndex) {
        int sum = 0;
        for (int index = toIndex - 1; index >= fromIndex; index -= CACHE_LINE_BYTES) {
            sum += array[index];
        }
        return sum;
    }

    public byte[] copyBytes() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}
