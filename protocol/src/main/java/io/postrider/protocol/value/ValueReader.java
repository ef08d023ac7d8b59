package io.postrider.protocol.value;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over encoded values. Every method throws {@link MalformedDataException} if the input is invalid or
 * the next value has another type. Not thread-safe.
 */
public class ValueReader {
    private byte[] array = Slice.EMPTY.array();
    private int position;
    private int limit;
    private @Nullable ShapeCache<ObjectShape> shapes;
    private @Nullable ValueValidator validator;

    public ValueReader reset(byte[] bytes) {
        return reset(bytes, 0, bytes.length);
    }

    public ValueReader reset(Slice slice) {
        return reset(slice.array(), slice.offset(), slice.length());
    }

    public ValueReader reset(byte[] bytes, int offset, int length) {
        if (array != bytes) { // Avoids the garbage collector's write barrier within a batch.
            array = bytes;
        }
        position = offset;
        limit = offset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the index in {@link #getArray} of the next byte. */
    public int getPosition() {
        return position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public void requireEnd() {
        if (position != limit) {
            throw new MalformedDataException((limit - position) + " bytes follow the end of the value");
        }
    }

    public ValueType peekType() {
        return ValueType.fromTag(peekTag());
    }

    /** Returns the {@link ValueTag} of the next value without consuming it. */
    public int peekTag() {
        int tag = readTag();
        position--;
        return tag;
    }

    public boolean readBoolean() {
        return readTag(ValueType.BOOLEAN) == ValueTag.TRUE;
    }

    public double readDouble() {
        int tag = readTag();
        if (tag == ValueTag.FLOAT64) {
            return readFloat64();
        }
        if (tag == ValueTag.INT32) {
            return LittleEndian.getInt(array, skip(Integer.BYTES));
        }
        if (tag < ValueTag.SMALL_INTEGER) {
            throw createTypeError(ValueType.NUMBER, tag);
        }
        return tag - ValueTag.SMALL_INTEGER;
    }

    /** Reads an integral number, or a BigInt that fits in 64 bits. */
    public long readLong() {
        if (peekTag() == ValueTag.BIGINT) {
            BigInteger value = readBigInteger();
            if (value.bitLength() >= Long.SIZE) {
                throw new MalformedDataException("expected an int64, found a BigInt of " + value.bitLength() + " bits");
            }
            return value.longValue();
        }
        double value = readDouble();
        long integer = (long) value;
        if ((double) integer != value || integer == Long.MAX_VALUE) {
            throw new MalformedDataException("expected an int64, found " + value);
        }
        return integer;
    }

    public int readInt() {
        double value = readDouble();
        if ((int) value != value) {
            throw new MalformedDataException("expected an int32, found " + value);
        }
        return (int) value;
    }

    public BigInteger readBigInteger() {
        readTag(ValueType.BIGINT);
        int length = readCount();
        try {
            return new BigInteger(array, skip(length), length);
        } catch (ArithmeticException exception) {
            throw new MalformedDataException("invalid BigInt of " + length + " bytes", exception);
        }
    }

    public String readString() {
        int tag = readTag(ValueType.STRING);
        int length = readCount();
        if (tag == ValueTag.LATIN1) {
            return new String(array, skip(length), length, StandardCharsets.ISO_8859_1);
        }
        if (length % 2 != 0) {
            throw new MalformedDataException("UTF-16 string has the odd length " + length);
        }
        // A Charset would replace unpaired surrogates.
        return ByteBuffer.wrap(array, skip(length), length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asCharBuffer()
                .toString();
    }

    public byte[] readBytes() {
        if (peekTag() == ValueTag.VIEW && readValue() instanceof byte[] content) {
            return content;
        }
        readTag(ValueType.BYTES);
        int start = skip(readCount());
        return Arrays.copyOfRange(array, start, position);
    }

    /**
     * Consumes a string, a {@code Uint8Array} or a BigInt without copying it or checking its tag. Returns the index of
     * its content in {@link #getArray}; the content ends at {@link #getPosition}.
     */
    public int skipContent() {
        readTag();
        return skip(readCount());
    }

    /** Returns milliseconds since the Unix epoch, or NaN for an invalid date, clipped as JavaScript does. */
    public double readDate() {
        readTag(ValueType.DATE);
        double epochMs = readFloat64();
        return Math.abs(epochMs) <= 8.64e15 ? (double) (long) epochMs : Double.NaN;
    }

    /** Reads the keys of a plain object. One value per key follows. */
    public ObjectShape beginObject() {
        if (shapes == null) {
            shapes = new ShapeCache<>(32, shape -> shape);
        }
        return beginObject(shapes);
    }

    /** Reads the keys of a plain object and returns the entry of {@code cache} for them. */
    public <T> T beginObject(ShapeCache<T> cache) {
        readTag(ValueType.OBJECT);
        int length = readCount();
        return cache.get(array, skip(length), length);
    }

    /** Returns the number of elements that follow. */
    public int beginArray() {
        readTag(ValueType.ARRAY);
        return readCount();
    }

    /** Returns the number of elements that follow. */
    public int beginSet() {
        readTag(ValueType.SET);
        return readCount();
    }

    /** Returns the number of pairs of key and value that follow. */
    public int beginMap() {
        readTag(ValueType.MAP);
        return readCount();
    }

    /** Consumes the start of a {@link ValueTag#TYPED_ARRAY} or {@link ValueTag#VIEW}. */
    TypedArray.Type beginTypedArray() {
        readTag(ValueType.TYPED_ARRAY);
        int ordinal = readByte();
        if (ordinal >= TypedArray.Type.values().length) {
            throw new MalformedDataException("unknown typed array type " + ordinal);
        }
        return TypedArray.Type.values()[ordinal];
    }

    /** Consumes a length and that many bytes. */
    Slice readContent() {
        int length = readCount();
        return new Slice(array, skip(length), length);
    }

    /** Returns the name of the error's built-in type. {@link #readKeyBlock} must follow. */
    String beginError() {
        readTag(ValueType.ERROR);
        String typeName = readString();
        readVarInt();
        return typeName;
    }

    ObjectShape readKeyBlock() {
        Slice block = readContent();
        return ObjectShape.parseKeyBlock(array, block.offset(), block.length());
    }

    /** Consumes the next value up to its nested values, and returns their number. */
    long skipHeader() {
        switch (peekTag()) {
            case ValueTag.ARRAY, ValueTag.SET, ValueTag.MAP -> {
                return (readTag() == ValueTag.MAP ? 2L : 1L) * readCount();
            }
            case ValueTag.OBJECT, ValueTag.NULL_PROTOTYPE_OBJECT -> {
                return beginObject().getKeyCount();
            }
            case ValueTag.ERROR -> {
                beginError();
                return readKeyBlock().getKeyCount();
            }
            case ValueTag.WITH_PROPERTIES -> {
                readTag();
                return 2;
            }
            case ValueTag.VIEW -> {
                beginTypedArray();
                readVarInt();
                readVarInt();
                return 1;
            }
            case ValueTag.TYPED_ARRAY -> {
                beginTypedArray();
                skip(readCount());
            }
            case ValueTag.REFERENCE, ValueTag.PAGE_REFERENCE -> {
                readTag();
                readVarInt();
            }
            default -> skipValue();
        }
        return 0;
    }

    void rewind(int earlierPosition) {
        position = earlierPosition;
    }

    /** Returns the position of the target of a {@link ValueTag#REFERENCE}, which must satisfy {@code isTarget}. */
    public int readReference(IntPredicate isTarget) {
        int start = position;
        readTag(ValueType.REFERENCE);
        int distance = readVarInt();
        if (!isTarget.test(start - distance)) {
            throw new MalformedDataException("no object starts " + distance + " bytes before a reference");
        }
        return start - distance;
    }

    /** Reads the next value as the Java types that {@link Values} lists. */
    public @Nullable Object readValue() {
        return TreeDecoder.decodeNext(this);
    }

    /** Consumes the remaining input, which must be one valid value within {@code maxNestingDepth}. */
    public void validateRemaining(int maxNestingDepth) {
        validateNext(maxNestingDepth);
        requireEnd();
    }

    public void skipValue() {
        if (skipScalar()) {
            return;
        }
        switch (peekTag()) {
            case ValueTag.DATE -> skip(1 + Double.BYTES);
            case ValueTag.UTF16, ValueTag.BYTES, ValueTag.BIGINT -> skipContent();
            default -> validateNext(Values.MAX_DEPTH);
        }
    }

    /** Consumes the next value and returns true if it has no identity and any content is valid for its tag. */
    boolean skipScalar() {
        int tag = peekTag();
        switch (tag) {
            case ValueTag.INT32 -> skip(1 + Integer.BYTES);
            case ValueTag.FLOAT64 -> skip(1 + Double.BYTES);
            case ValueTag.LATIN1 -> skipContent();
            case ValueTag.NULL, ValueTag.UNDEFINED, ValueTag.HOLE, ValueTag.FALSE, ValueTag.TRUE -> position++;
            default -> {
                if (tag < ValueTag.SMALL_INTEGER) {
                    return false;
                }
                position++;
            }
        }
        return true;
    }

    private void validateNext(int maxNestingDepth) {
        if (validator == null) {
            validator = new ValueValidator(this);
        }
        validator.validateNext(maxNestingDepth);
    }

    private int readTag() {
        int tag = readByte();
        for (; tag == ValueTag.ATTRIBUTE; tag = readByte()) {
            skip(readCount());
        }
        return tag;
    }

    private int readByte() {
        if (position >= limit) {
            throw new MalformedDataException("value is truncated");
        }
        return array[position++] & 0xff;
    }

    private int readTag(ValueType expected) {
        int tag = readTag();
        if (ValueType.fromTag(tag) != expected) {
            throw createTypeError(expected, tag);
        }
        return tag;
    }

    private double readFloat64() {
        return Double.longBitsToDouble(LittleEndian.getLong(array, skip(Double.BYTES)));
    }

    int readVarInt() {
        long value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80 && value <= Integer.MAX_VALUE) {
                return (int) value;
            }
        }
        throw new MalformedDataException("length exceeds 31 bits");
    }

    private int readCount() {
        return checkLength(position < limit && array[position] >= 0 ? array[position++] : readVarInt());
    }

    private int skip(int length) {
        int start = position;
        position = start + checkLength(length);
        return start;
    }

    private int checkLength(int length) {
        if (length > limit - position) {
            throw new MalformedDataException(
                    "value is truncated: " + length + " bytes expected, " + (limit - position) + " remain");
        }
        return length;
    }

    private static MalformedDataException createTypeError(ValueType expected, int tag) {
        return new MalformedDataException("expected " + expected + ", found " + ValueType.fromTag(tag));
    }
}
