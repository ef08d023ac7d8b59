package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes one value into Java collections. */
sealed class TreeDecoder permits GraphDecoder {
    /** Callers traverse the result as a tree, in which nested references multiply the size. */
    private static final long MAX_REFERENCED_BYTES = 16 << 20;

    private final ValueReader reader;
    private final Int2ObjectOpenHashMap<ReferenceTarget> targets = new Int2ObjectOpenHashMap<>(2);
    private final int startPosition;
    private long referencedBytes;
    private long copiedBytes;

    /** Null in the first pass, whose result is discarded after a cycle, or after equal keys in a Set or Map. */
    private final @Nullable KeyIdentity keyIdentity;

    private boolean hasEqualKeys;
    private boolean isCyclic;
    /** The buffer of the typed array that was read last. */
    private byte @Nullable [] lastBuffer;

    /** {@code expandedBytes} is 0 until the value has ended. */
    private record ReferenceTarget(@Nullable Object value, long expandedBytes, byte @Nullable [] buffer) {}

    TreeDecoder(ValueReader reader, @Nullable KeyIdentity keyIdentity) {
        this.reader = reader;
        this.keyIdentity = keyIdentity;
        startPosition = reader.getPosition();
    }

    static @Nullable Object decodeNext(ValueReader reader) {
        TreeDecoder decoder = new TreeDecoder(reader, null);
        Object value = decoder.readValue(0);
        if (!decoder.hasEqualKeys && !decoder.isCyclic) {
            return value;
        }
        reader.rewind(decoder.startPosition);
        return new TreeDecoder(reader, new KeyIdentity()).readValue(0);
    }

    boolean hasRepetitions() {
        return referencedBytes > 0;
    }

    boolean isCyclic() {
        return isCyclic;
    }

    @Nullable
    Object readValue(int depth) {
        ValueType type = reader.peekType();
        int position = reader.getPosition();
        long expandedPosition = position + referencedBytes;
        Object value = switch (type) {
            case NULL -> {
                reader.skipValue();
                yield null;
            }
            case BOOLEAN -> reader.readBoolean();
            case NUMBER -> narrowNumber(reader.readDouble());
            case BIGINT -> reader.readBigInteger();
            case STRING -> reader.readString();
            case BYTES, TYPED_ARRAY -> readBinary(depth + 1);
            case DATE -> {
                double epochMs = reader.readDate();
                yield Double.isNaN(epochMs) ? null : Instant.ofEpochMilli((long) epochMs);
            }
            case ARRAY -> readElements(beginContainer(new ArrayList<>(), depth), reader.beginArray(), depth + 1);
            case SET ->
                readElements(
                        beginContainer(keyIdentity == null ? new LinkedHashSet<>() : keyIdentity.createSet(), depth),
                        reader.beginSet(),
                        depth + 1);
            case MAP -> readMap(depth);
            case OBJECT ->
                readProperties(beginContainer(new LinkedHashMap<>(), depth), reader.beginObject(), depth + 1);
            case WITH_PROPERTIES -> {
                Values.checkDepth(depth + 1, Values.MAX_DEPTH);
                reader.skipHeader();
                yield readOwner(depth + 1);
            }
            case ERROR -> readError(depth);
            case REFERENCE -> readReference();
        };
        if (type != ValueType.BYTES
                && type != ValueType.TYPED_ARRAY
                && type != ValueType.REFERENCE
                && type != ValueType.WITH_PROPERTIES) {
            lastBuffer = null;
        }
        if (type.hasIdentity() && depth > 0) {
            targets.put(
                    position,
                    new ReferenceTarget(value, reader.getPosition() + referencedBytes - expandedPosition, lastBuffer));
        }
        return value;
    }

    /** Reads an object and its named properties. */
    @Nullable
    Object readOwner(int depth) {
        Object owner = readValue(depth);
        byte[] buffer = lastBuffer;
        skipNamedProperties(depth);
        lastBuffer = buffer;
        return owner;
    }

    /** A later reference may point into them. */
    final void skipNamedProperties(int depth) {
        ValueValidator.requireProperties(reader);
        readValue(depth);
    }

    private <T> T beginContainer(T container, int depth) {
        Values.checkDepth(depth + 1, Values.MAX_DEPTH);
        if (keyIdentity != null) {
            targets.put(reader.getPosition(), new ReferenceTarget(container, 0, null));
        }
        return container;
    }

    private @Nullable Object readReference() {
        ReferenceTarget target =
                targets.get(reader.readReference(position -> keyIdentity == null || targets.containsKey(position)));
        lastBuffer = target == null ? null : target.buffer;
        if (target == null) {
            isCyclic = true;
            return null;
        }
        isCyclic |= target.expandedBytes == 0;
        if (isCyclic && keyIdentity == null) {
            return null;
        }
        // Nobody traverses a cyclic value as a tree.
        countReference(isCyclic ? 0 : target.expandedBytes);
        return target.value;
    }

    void countReference(long expandedBytes) {
        referencedBytes += expandedBytes;
        checkExpansion(referencedBytes, reader.getPosition() - startPosition);
    }

    static void checkExpansion(long expandedBytes, int encodedBytes) {
        long limit = MAX_REFERENCED_BYTES + 16L * encodedBytes;
        if (expandedBytes > limit) {
            throw new MalformedDataException("references expand to more than " + limit + " bytes");
        }
    }

    /** Java has no views, so each gets a copy of its range. */
    private Object readBinary(int depth) {
        int tag = reader.peekTag();
        TypedArray.Type type = tag == ValueTag.BYTES ? TypedArray.Type.UINT8 : reader.beginTypedArray();
        byte[] content;
        if (tag == ValueTag.VIEW) {
            Values.checkDepth(depth, Values.MAX_DEPTH);
            int byteOffset = reader.readVarInt();
            long byteCount = (long) type.elementBytes * reader.readVarInt();
            long previousReferencedBytes = referencedBytes;
            readValue(depth);
            type.checkRange(byteOffset, byteCount, lastBuffer == null ? -1 : lastBuffer.length);
            referencedBytes = previousReferencedBytes + byteCount;
            copiedBytes += byteCount;
            checkExpansion(copiedBytes, reader.getPosition() - startPosition);
            content = Arrays.copyOfRange(Objects.requireNonNull(lastBuffer), byteOffset, byteOffset + (int) byteCount);
        } else {
            content = tag == ValueTag.BYTES
                    ? reader.readBytes()
                    : reader.readContent().copyBytes();
            lastBuffer = content;
        }
        return type == TypedArray.Type.UINT8 ? content : new TypedArray(type, content);
    }

    Object readElements(Collection<@Nullable Object> elements, int count, int depth) {
        for (int index = 0; index < count; index++) {
            elements.add(readValue(depth));
        }
        hasEqualKeys |= elements.size() < count;
        return elements;
    }

    private Object readMap(int depth) {
        Map<@Nullable Object, @Nullable Object> entries =
                keyIdentity == null ? new LinkedHashMap<>() : keyIdentity.createMap();
        ValueMap map = beginContainer(new ValueMap(entries), depth);
        readEntries(entries, reader.beginMap(), depth + 1);
        return map;
    }

    void readEntries(Map<@Nullable Object, @Nullable Object> entries, int count, int depth) {
        for (int index = 0; index < count; index++) {
            entries.put(readValue(depth), readValue(depth));
        }
        hasEqualKeys |= entries.size() < count;
    }

    private Object readError(int depth) {
        Map<String, @Nullable Object> properties = new LinkedHashMap<>();
        ValueError error = beginContainer(new ValueError(properties), depth);
        properties.put("name", reader.beginError());
        readProperties(properties, reader.readKeyBlock(), depth + 1);
        return error;
    }

    Object readProperties(Map<String, @Nullable Object> object, ObjectShape shape, int depth) {
        for (int index = 0; index < shape.getKeyCount(); index++) {
            object.put(shape.getKey(index), readValue(depth));
        }
        return object;
    }

    private static Object narrowNumber(double value) {
        long integer = (long) value;
        if (Double.compare((double) integer, value) != 0 || Math.abs(value) > ValueWriter.MAX_SAFE_INTEGER) {
            return value;
        }
        if ((int) integer == integer) {
            return (int) integer;
        }
        return integer;
    }
}
