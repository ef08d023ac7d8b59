package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A JavaScript typed array, {@code DataView} or {@code ArrayBuffer}. A {@code Uint8Array} is decoded as {@code byte[]}.
 *
 * @param content the elements, little-endian
 */
public record TypedArray(Type type, byte[] content) {
    /** The ordinal is the encoding. */
    public enum Type {
        ARRAY_BUFFER("ArrayBuffer", 1),
        DATA_VIEW("DataView", 1),
        UINT8("Uint8Array", 1),
        INT8("Int8Array", 1),
        UINT8_CLAMPED("Uint8ClampedArray", 1),
        INT16("Int16Array", 2),
        UINT16("Uint16Array", 2),
        INT32("Int32Array", 4),
        UINT32("Uint32Array", 4),
        FLOAT16("Float16Array", 2),
        FLOAT32("Float32Array", 4),
        FLOAT64("Float64Array", 8),
        BIG_INT64("BigInt64Array", 8),
        BIG_UINT64("BigUint64Array", 8);

        public final String className;
        final int elementBytes;

        Type(String className, int elementBytes) {
            this.className = className;
            this.elementBytes = elementBytes;
        }

        void checkRange(int byteOffset, long byteCount, int bufferSize) {
            if ((byteOffset | byteCount) % elementBytes != 0 || byteOffset + byteCount > bufferSize) {
                throw new MalformedDataException(className + " cannot have " + byteCount + " bytes at offset "
                        + byteOffset + " of a buffer of size " + bufferSize);
            }
        }
    }

    public TypedArray {
        type.checkRange(0, content.length, content.length);
    }

    public static TypedArray ofFloat64(double... elements) {
        TypedArray array = new TypedArray(Type.FLOAT64, new byte[Double.BYTES * elements.length]);
        array.asByteBuffer().asDoubleBuffer().put(elements);
        return array;
    }

    /** Throws {@link IllegalArgumentException} for an element that an integer type cannot hold. */
    static TypedArray fromElements(Type type, List<Number> elements) {
        TypedArray array = new TypedArray(type, new byte[type.elementBytes * elements.size()]);
        ByteBuffer buffer = array.asByteBuffer();
        for (int index = 0; index < elements.size(); index++) {
            Number element = elements.get(index);
            switch (type) {
                case FLOAT16 -> buffer.putShort(Float.floatToFloat16(element.floatValue()));
                case FLOAT32 -> buffer.putFloat(element.floatValue());
                case FLOAT64 -> buffer.putDouble(element.doubleValue());
                default -> {
                    for (int shift = 0; shift < Byte.SIZE * type.elementBytes; shift += Byte.SIZE) {
                        buffer.put((byte) (element.longValue() >> shift));
                    }
                    if (array.getElement(index).doubleValue() != element.doubleValue()) {
                        throw new IllegalArgumentException("element " + index + " is " + element
                                + ", which is not an integer in the type's range");
                    }
                }
            }
        }
        return array;
    }

    /** Returns a little-endian view of the content. */
    public ByteBuffer asByteBuffer() {
        return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    }

    public int getLength() {
        return content.length / type.elementBytes;
    }

    public Number getElement(int index) {
        ByteBuffer buffer = asByteBuffer().position(index * type.elementBytes);
        return switch (type) {
            case ARRAY_BUFFER, DATA_VIEW, UINT8, UINT8_CLAMPED -> Byte.toUnsignedInt(buffer.get());
            case INT8 -> (int) buffer.get();
            case INT16 -> (int) buffer.getShort();
            case UINT16 -> Short.toUnsignedInt(buffer.getShort());
            case INT32 -> buffer.getInt();
            case UINT32 -> Integer.toUnsignedLong(buffer.getInt());
            case FLOAT16 -> (double) Float.float16ToFloat(buffer.getShort());
            case FLOAT32 -> (double) buffer.getFloat();
            case FLOAT64 -> buffer.getDouble();
            case BIG_INT64 -> BigInteger.valueOf(buffer.getLong());
            case BIG_UINT64 -> new BigInteger(Long.toUnsignedString(buffer.getLong()));
        };
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TypedArray array && type == array.type && Arrays.equals(content, array.content);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(content);
    }
}
