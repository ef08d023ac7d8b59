package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes one value into Java collections. */
final class TreeDecoder {
    /** Callers traverse the result as a tree, in which nested references multiply the size. */
    private static final long MAX_REFERENCED_BYTES = 16 << 20;

    private final ValueReader reader;
    private final Int2ObjectOpenHashMap<ReferenceTarget> targets = new Int2ObjectOpenHashMap<>(2);
    private final int startPosition;
    private long referencedBytes;

    private record ReferenceTarget(@Nullable Object value, long expandedBytes) {}

    TreeDecoder(ValueReader reader) {
        this.reader = reader;
        startPosition = reader.getPosition();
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
            case BYTES -> reader.readBytes();
            case DATE -> {
                double epochMs = reader.readDate();
                yield Double.isNaN(epochMs) ? null : Instant.ofEpochMilli((long) epochMs);
            }
            case ARRAY -> readElements(reader.beginArray(), new ArrayList<>(), depth + 1);
            case SET -> readElements(reader.beginSet(), new LinkedHashSet<>(), depth + 1);
            case MAP -> readMap(depth + 1);
            case OBJECT -> readObject(depth + 1);
            case REFERENCE -> readReference();
        };
        if (type.hasIdentity() && depth > 0) {
            targets.put(
                    position, new ReferenceTarget(value, reader.getPosition() + referencedBytes - expandedPosition));
        }
        return value;
    }

    private @Nullable Object readReference() {
        ReferenceTarget target = targets.get(reader.readReference(targets::containsKey));
        referencedBytes += target.expandedBytes;
        long limit = MAX_REFERENCED_BYTES + 16L * (reader.getPosition() - startPosition);
        if (referencedBytes > limit) {
            throw new MalformedDataException("references expand to more than " + limit + " bytes");
        }
        return target.value;
    }

    private Object readElements(int count, Collection<@Nullable Object> elements, int depth) {
        Values.checkDepth(depth, Values.MAX_DEPTH);
        for (int index = 0; index < count; index++) {
            elements.add(readValue(depth));
        }
        return elements;
    }

    private Object readMap(int depth) {
        Values.checkDepth(depth, Values.MAX_DEPTH);
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (int remaining = reader.beginMap(); remaining > 0; remaining--) {
            entries.put(readValue(depth), readValue(depth));
        }
        return new ValueMap(entries);
    }

    private Object readObject(int depth) {
        Values.checkDepth(depth, Values.MAX_DEPTH);
        ObjectShape shape = reader.beginObject();
        Map<String, @Nullable Object> object = LinkedHashMap.newLinkedHashMap(shape.getKeyCount());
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
