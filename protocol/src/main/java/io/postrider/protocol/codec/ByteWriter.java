package io.postrider.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable output buffer. Variable-length integers are unsigned LEB128. */
public final class ByteWriter {
    private static final int MAX_BYTES = Integer.MAX_VALUE - 8;

    /** The fields that follow a large one must not copy it again. */
    private static final int TRAILER_BYTES = 256;

    private byte[] array;
    private int size;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int capacity) {
        array = new byte[capacity];
    }

    public int getSize() {
        return size;
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] getArray() {
        return array;
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    /** Appends {@code length} bytes of unspecified content and returns their position. */
    public int reserve(int length) {
        int position = size;
        if (length > array.length - position) {
            growArray(length);
        }
        size = position + length;
        return position;
    }

    /** Keeps {@link #reserve} small enough for the C1 compiler to inline. */
    private void growArray(int length) {
        array = Arrays.copyOf(array, chooseCapacity(array.length, (long) size + length));
    }

    static int chooseCapacity(int capacity, long requiredBytes) {
        if (requiredBytes > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "the encoding has at least " + requiredBytes + " bytes; the limit is " + MAX_BYTES);
        }
        return (int) Math.min(Math.max(2L * capacity, requiredBytes + TRAILER_BYTES), MAX_BYTES);
    }

    public void writeByte(int value) {
        int position = reserve(1);
        array[position] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeInt(int value) {
        int position = reserve(4);
        LittleEndian.putInt(array, position, value);
    }

    public void writeLong(long value) {
        int position = reserve(8);
        LittleEndian.putLong(array, position, value);
    }

    public void writeDouble(double value) {
        writeLong(Double.doubleToRawLongBits(value));
    }

    public void writeVarInt(int value) {
        writeVarLong(Integer.toUnsignedLong(value));
    }

    public void writeVarLong(long value) {
        if ((value & ~0x7fL) == 0) {
            writeByte((int) value);
        } else {
            writeLargeVarLong(value);
        }
    }

    private void writeLargeVarLong(long value) {
        int length = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 7 + 1;
        if (length <= Long.BYTES && array.length - size >= Long.BYTES) {
            // The processor could not predict the end of a loop.
            long groups = (value & 0xfffffffL) | ((value & 0xfffffff0000000L) << 4);
            groups = (groups & 0x00003fff00003fffL) | ((groups & 0x0fffc0000fffc000L) << 2);
            groups = (groups & 0x007f007f007f007fL) | ((groups & 0x3f803f803f803f80L) << 1);
            LittleEndian.putLong(array, size, groups | (0x0080808080808080L >>> (Byte.SIZE * (Long.BYTES - length))));
            size += length;
            return;
        }
        int position = reserve(length);
        byte[] bytes = array;
        long remaining = value;
        for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
            bytes[position++] = (byte) (remaining | 0x80);
        }
        bytes[position] = (byte) remaining;
    }

    /** Writes bytes without a length prefix. */
    public void writeRaw(byte[] source, int offset, int length) {
        int position = reserve(length);
        System.arraycopy(source, offset, array, position, length);
    }

    public void writeBytes(byte[] value) {
        writeVarInt(value.length);
        writeRaw(value, 0, value.length);
    }

    public void writeSlice(Slice value) {
        writeVarInt(value.length());
        writeRaw(value.array(), value.offset(), value.length());
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the content without copying it. The writer must not be truncated afterwards. */
    public Slice toSlice() {
        return new Slice(array, 0, size);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }
}
