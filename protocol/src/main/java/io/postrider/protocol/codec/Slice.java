package io.postrider.protocol.codec;

import java.util.Arrays;

/** A range of a byte array that nobody modifies after the slice is created. */
public record Slice(byte[] array, int offset, int length) {
    public static final Slice EMPTY = of(new byte[0]);

    public static Slice of(byte[] array) {
        return new Slice(array, 0, array.length);
    }

    public byte[] copyBytes() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}
