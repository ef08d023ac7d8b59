package io.postrider.protocol.value;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes encoded values into a reused buffer. After {@code beginObject}, {@code beginArray}, {@code beginSet} or
 * {@code beginMap}, the caller writes exactly the announced number of values. Not thread-safe.
 */
public class ValueWriter {
    static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    /** From this length, the JDK's vectorized conversions are worth their two temporary arrays. */
    private static final int MIN_BULK_STRING_LENGTH = 4096;

    private final ByteWriter output;
    /** The positions of the containers that are written. Only a second pass over a cyclic value records them. */
    private @Nullable IdentityHashMap<Object, Integer> positions;

    private static final class TooDeepException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        TooDeepException() {
            super("the nesting depth of the value exceeds " + Values.MAX_DEPTH);
        }
    }

    public ValueWriter() {
        this(new ByteWriter());
    }

    /** Creates a writer that appends to {@code output}. */
    public ValueWriter(ByteWriter output) {
        this.output = output;
    }

    public ByteWriter getOutput() {
        return output;
    }

    /** Discards the content, so that the buffer can be reused. */
    public ValueWriter reset() {
        output.truncate(0);
        return this;
    }

    public byte[] toByteArray() {
        return output.toByteArray();
    }

    public ValueWriter writeNull() {
        output.writeByte(ValueTag.NULL);
        return this;
    }

    public ValueWriter writeBoolean(boolean value) {
        output.writeByte(value ? ValueTag.TRUE : ValueTag.FALSE);
        return this;
    }

    public ValueWriter writeInt(int value) {
        if ((value & ~0x7f) == 0) {
            output.writeByte(ValueTag.SMALL_INTEGER | value);
        } else {
            int position = reserveValue(ValueTag.INT32, Integer.BYTES);
            LittleEndian.putInt(output.getArray(), position, value);
        }
        return this;
    }

    /** Writes a number, or a BigInt if the magnitude of {@code value} is 2^53 or more. */
    public ValueWriter writeLong(long value) {
        if (value == (int) value) {
            return writeInt((int) value);
        }
        return value >= -MAX_SAFE_INTEGER && value <= MAX_SAFE_INTEGER
                ? writeDouble((double) value)
                : writeBigInteger(BigInteger.valueOf(value));
    }

    public ValueWriter writeDouble(double value) {
        int integer = (int) value;
        // Comparing bits keeps negative zero a float64.
        if (Double.doubleToRawLongBits(integer) == Double.doubleToRawLongBits(value)) {
            return writeInt(integer);
        }
        int position = reserveValue(ValueTag.FLOAT64, Double.BYTES);
        LittleEndian.putLong(output.getArray(), position, Double.doubleToLongBits(value));
        return this;
    }

    public ValueWriter writeBigInteger(BigInteger value) {
        output.writeByte(ValueTag.BIGINT);
        output.writeBytes(value.toByteArray());
        return this;
    }

    public ValueWriter writeString(String value) {
        if (value.length() >= MIN_BULK_STRING_LENGTH) {
            return writeLongString(value);
        }
        int start = output.getSize();
        int length = value.length();
        writeHeader(ValueTag.LATIN1, length);
        int position = output.reserve(length);
        byte[] array = output.getArray();
        for (int index = 0; index < length; index++) {
            char character = value.charAt(index);
            if (character > 0xff) {
                output.truncate(start);
                return writeUtf16(value);
            }
            array[position + index] = (byte) character;
        }
        return this;
    }

    public ValueWriter writeBytes(byte[] value) {
        return writeBytes(value, 0, value.length);
    }

    public ValueWriter writeBytes(byte[] array, int offset, int length) {
        writeHeader(ValueTag.BYTES, length);
        output.writeRaw(array, offset, length);
        return this;
    }

    public ValueWriter writeDate(double epochMs) {
        output.writeByte(ValueTag.DATE);
        output.writeLong(Double.doubleToLongBits(epochMs));
        return this;
    }

    /** Starts a plain object. One value per key must follow, in the order of the keys. */
    public ValueWriter beginObject(ObjectShape shape) {
        output.writeByte(ValueTag.OBJECT);
        output.writeBytes(shape.getKeyBlock());
        return this;
    }

    public ValueWriter beginArray(int elementCount) {
        return writeHeader(ValueTag.ARRAY, elementCount);
    }

    public ValueWriter beginSet(int elementCount) {
        return writeHeader(ValueTag.SET, elementCount);
    }

    /** Starts a JavaScript {@code Map}. A key and a value per entry must follow. */
    public ValueWriter beginMap(int entryCount) {
        return writeHeader(ValueTag.MAP, entryCount);
    }

    /**
     * Writes any of the Java types that {@link Values} lists.
     *
     * @throws IllegalArgumentException for any other type
     */
    public ValueWriter writeValue(@Nullable Object value) {
        int start = output.getSize();
        try {
            writeNested(value, 0);
        } catch (TooDeepException _) {
            output.truncate(start);
            writeGraph(value);
        }
        return this;
    }

    /** Writes each repeated container or binary value as a reference. */
    ValueWriter writeGraph(@Nullable Object value) {
        positions = new IdentityHashMap<>();
        try {
            writeNested(value, 0);
        } finally {
            positions = null;
        }
        return this;
    }

    void writeReference(int targetPosition) {
        writeHeader(ValueTag.REFERENCE, output.getSize() - targetPosition);
    }

    private void writeNested(@Nullable Object value, int depth) {
        switch (value) {
            case null -> writeNull();
            case String string -> writeString(string);
            case Integer integer -> writeInt(integer);
            case Long integer -> writeLong(integer);
            case BigInteger integer -> writeBigInteger(integer);
            case Number number -> writeDouble(number.doubleValue());
            case Boolean bool -> writeBoolean(bool);
            case byte[] bytes -> {
                if (!tryWriteReference(bytes)) {
                    writeBytes(bytes);
                }
            }
            case TypedArray array -> {
                if (!tryWriteReference(array)) {
                    writeHeader(ValueTag.TYPED_ARRAY, array.type().ordinal())
                            .output
                            .writeBytes(array.content());
                }
            }
            case Instant instant ->
                writeDate(instant.getEpochSecond() * 1000.0 + instant.get(ChronoField.MILLI_OF_SECOND));
            default -> writeContainer(value, depth + 1);
        }
    }

    /** Returns false if the caller must write {@code value}, which a later reference then points to. */
    private boolean tryWriteReference(Object value) {
        Integer position = positions == null ? null : positions.putIfAbsent(value, output.getSize());
        if (position != null) {
            writeReference(position);
        }
        return position != null;
    }

    private void writeContainer(Object value, int depth) {
        if (depth > Values.MAX_DEPTH) {
            throw new TooDeepException();
        }
        if (tryWriteReference(value)) {
            return;
        }
        switch (value) {
            case ValueError error -> writeError(new LinkedHashMap<>(error.properties()), depth);
            case Map<?, ?> object -> {
                beginObject(createShape(object));
                object.values().forEach(element -> writeNested(element, depth));
            }
            case Collection<?> elements -> {
                writeHeader(elements instanceof Set ? ValueTag.SET : ValueTag.ARRAY, elements.size());
                elements.forEach(element -> writeNested(element, depth));
            }
            case ValueMap map -> {
                beginMap(map.entries().size());
                map.entries().forEach((key, element) -> {
                    writeNested(key, depth);
                    writeNested(element, depth);
                });
            }
            default ->
                throw new IllegalArgumentException(
                        "cannot encode a value of class " + value.getClass().getTypeName());
        }
    }

    private void writeError(Map<String, @Nullable Object> properties, int depth) {
        String typeName = properties.get("name") instanceof String name && ValueError.BUILT_IN_NAMES.contains(name)
                ? name
                : "Error";
        properties.remove("name", typeName);
        ObjectShape shape = createShape(properties);
        int hiddenKeyMask = 0;
        for (int index = 0; index < Math.min(shape.getKeyCount(), Integer.SIZE - 1); index++) {
            hiddenKeyMask |= ValueError.HIDDEN_KEYS.contains(shape.getKey(index)) ? 1 << index : 0;
        }
        output.writeByte(ValueTag.ERROR);
        writeString(typeName);
        output.writeVarInt(hiddenKeyMask);
        output.writeBytes(shape.getKeyBlock());
        properties.values().forEach(property -> writeNested(property, depth));
    }

    protected static ObjectShape createShape(Map<?, ?> object) {
        String[] keys = new String[object.size()];
        int index = 0;
        for (Object key : object.keySet()) {
            if (!(key instanceof String string)) {
                throw new IllegalArgumentException(
                        "object key " + key + " is not a String; use ValueMap for other keys");
            }
            keys[index++] = string;
        }
        return ObjectShape.of(keys);
    }

    private ValueWriter writeLongString(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
        if (!new String(bytes, StandardCharsets.ISO_8859_1).equals(value)) {
            return writeUtf16(value);
        }
        output.writeByte(ValueTag.LATIN1);
        output.writeBytes(bytes);
        return this;
    }

    private ValueWriter writeUtf16(String value) {
        int byteCount = Math.multiplyExact(value.length(), 2);
        writeHeader(ValueTag.UTF16, byteCount);
        int position = output.reserve(byteCount);
        ByteBuffer.wrap(output.getArray(), position, byteCount)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asCharBuffer()
                .put(value);
        return this;
    }

    /** Writes {@code tag}, and returns the position of the {@code length} bytes that follow it. */
    private int reserveValue(int tag, int length) {
        int position = output.reserve(1 + length);
        output.getArray()[position] = (byte) tag;
        return position + 1;
    }

    private ValueWriter writeHeader(int tag, int count) {
        output.writeByte(tag);
        output.writeVarInt(count);
        return this;
    }
}
