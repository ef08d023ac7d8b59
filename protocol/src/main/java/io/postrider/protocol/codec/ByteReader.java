package io.postrider.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote, and throws {@link MalformedDataException} on truncated input. */
public final class ByteReader {
    private final byte[] array;
    private final int limit;
    private int position;
    private int elementBudget = Integer.MAX_VALUE;

    public ByteReader(byte[] array) {
        this(Slice.of(array));
    }

    public ByteReader(Slice slice) {
        array = slice.array();
        position = slice.offset();
        limit = slice.offset() + slice.length();
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the index in {@link #getArray} of the next byte. */
    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Skips {@code length} bytes and returns the index of the first. */
    public int skip(int length) {
        int start = position;
        if (length < 0 || length > limit - start) {
            throw new MalformedDataException(
                    "length " + length + " exceeds the remaining " + (limit - start) + " bytes");
        }
        position = start + length;
        return start;
    }

    /** Skips {@code prefix} and returns true if the remaining bytes start with it. */
    boolean skipPrefix(byte[] prefix) {
        int end = position + prefix.length;
        if (end > limit || !Arrays.equals(array, position, end, prefix, 0, prefix.length)) {
            return false;
        }
        position = end;
        return true;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return array[skip(1)] & 0xff;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return LittleEndian.getInt(array, skip(4));
    }

    public long readLong() {
        return LittleEndian.getLong(array, skip(8));
    }

    public double readDouble() {
        return Double.longBitsToDouble(readLong());
    }

    public int readVarInt() {
        return (int) readVarLong();
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("variable-length integer exceeds 10 bytes");
    }

    /** Reads the size of a collection whose elements take at least one byte each. */
    public int readCount() {
        int count = readVarInt();
        if (count < 0 || count > getRemaining()) {
            throw new MalformedDataException("count " + count + " exceeds the remaining " + getRemaining() + " bytes");
        }
        return count;
    }

    /** Limits the total size of the lists that codecs read from here on. */
    public ByteReader limitElements(int maxElementCount) {
        elementBudget = maxElementCount;
        return this;
    }

    int readListSize() {
        int count = readCount();
        if (count > elementBudget) {
            throw new MalformedDataException(
                    "list has " + count + " elements; the limit allows " + elementBudget + " more");
        }
        elementBudget -= count;
        return count;
    }

    public Slice readSlice() {
        int length = readVarInt();
        return new Slice(array, skip(length), length);
    }

    public Slice readRemaining() {
        int length = getRemaining();
        return new Slice(array, skip(length), length);
    }

    public byte[] readBytes() {
        return readSlice().copyBytes();
    }

    public String readString() {
        int length = readVarInt();
        return new String(array, skip(length), length, StandardCharsets.UTF_8);
    }
}
