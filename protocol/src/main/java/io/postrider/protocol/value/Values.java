package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Java objects and encoded values.
 *
 * <ul>
 *   <li>null and undefined: null
 *   <li>boolean, string, BigInt: Boolean, String, BigInteger
 *   <li>number: Integer if it fits, else Long if it is a safe integer, else Double. Any Number is accepted as input,
 *       and a Long that is not a safe integer becomes a BigInt.
 *   <li>Uint8Array: byte[]
 *   <li>Date: Instant, or null if it is invalid
 *   <li>array, Set: List, Set
 *   <li>plain object: Map with String keys
 *   <li>Map: {@link ValueMap}
 *   <li>other typed arrays, DataView, ArrayBuffer: {@link TypedArray}
 *   <li>errors: {@link ValueError}
 * </ul>
 *
 * <p>A cyclic value becomes cyclic collections. In such a value, and in one with distinct but equal objects in a Set or
 * among the keys of a Map, every Set and Map compares objects by identity.
 */
public final class Values {
    /** The nesting depth that no codec exceeds, whatever the cluster's {@code maxNestingDepth}. */
    public static final int MAX_DEPTH = 256;

    private static final String DEPTH_VIOLATION = "value has a nesting depth of at least ";

    private Values() {}

    /** Throws {@link IllegalArgumentException} for an unsupported type. */
    public static byte[] encode(@Nullable Object value) {
        return new ValueWriter().writeValue(value).toByteArray();
    }

    public static @Nullable Object decode(byte[] value) {
        return decode(Slice.of(value));
    }

    /** Throws {@link MalformedDataException} unless {@code value} is exactly one valid value. */
    public static @Nullable Object decode(Slice value) {
        ValueReader reader = new ValueReader().reset(value);
        Object result = reader.readValue();
        reader.requireEnd();
        return result;
    }

    /** Like {@link #decode}, but also accepts shared objects whose depth or repetitions exceed the limits of a tree. */
    public static @Nullable Object decodeGraph(Slice value) {
        try {
            return decode(value);
        } catch (MalformedDataException _) {
            return GraphDecoder.decodeRemaining(new ValueReader().reset(value));
        }
    }

    /** Throws {@link MalformedDataException} unless {@code value} is one valid value within {@code maxNestingDepth}. */
    public static void validate(Slice value, int maxNestingDepth) {
        new ValueReader().reset(value).validateRemaining(maxNestingDepth);
    }

    /** Throws {@link MalformedDataException} if a container at {@code depth} (1 for the outermost) is too deep. */
    public static void checkDepth(int depth, int maxNestingDepth) {
        if (depth > maxNestingDepth) {
            throw new MalformedDataException(DEPTH_VIOLATION + depth + "; maxNestingDepth is " + maxNestingDepth);
        }
    }

    /** Returns whether {@code exception} reports a value that is too deep, and not invalid bytes. */
    public static boolean isDepthViolation(MalformedDataException exception) {
        return String.valueOf(exception.getMessage()).startsWith(DEPTH_VIOLATION);
    }

    /** Returns a complete briefcase as one encoded value, without annotations. */
    public static byte[] encodeBriefcase(BriefcaseChange briefcase) {
        if (briefcase instanceof BriefcaseChange.Whole whole) {
            return AnnotatedValue.parse(whole.value()).value();
        }
        BriefcaseChange.Patch patch = (BriefcaseChange.Patch) briefcase;
        Map<String, byte[]> fields = collectFields(patch);
        if (PagedBriefcase.isPaged(patch)) {
            return PagedBriefcase.joinPages(fields);
        }
        ValueWriter writer =
                new ValueWriter().beginObject(ObjectShape.of(fields.keySet().toArray(String[]::new)));
        for (byte[] stored : fields.values()) {
            byte[] field = AnnotatedValue.parse(stored).value();
            writer.getOutput().writeRaw(field, 0, field.length);
        }
        return writer.toByteArray();
    }

    /** Returns the encoded top-level values of a complete briefcase, in key order. */
    public static Map<String, byte[]> collectFields(BriefcaseChange.Patch briefcase) {
        if (!briefcase.reset()) {
            throw new IllegalArgumentException("briefcase is a Patch without reset, so it is not complete");
        }
        Map<String, byte[]> fields =
                LinkedHashMap.newLinkedHashMap(briefcase.keys().size());
        for (BriefcaseChange.KeyChange change : briefcase.keys()) {
            byte[] value = change.value();
            if (value == null) {
                fields.remove(change.key());
            } else {
                fields.put(change.key(), value);
            }
        }
        return fields;
    }

    /** Ignores the order of an object's keys, and unless {@code comparesOrder} that of a Set or Map. In Java it can differ between JVMs. */
    public static boolean areEquivalent(byte @Nullable [] first, byte @Nullable [] second, boolean comparesOrder) {
        if (Arrays.equals(first, second)) {
            return true;
        }
        try {
            return first != null
                    && second != null
                    && first.length == second.length
                    && !hasReferences(first)
                    && !hasReferences(second)
                    && Objects.equals(decode(first), decode(second))
                    && (!comparesOrder || haveSameOrder(decode(first), decode(second)));
        } catch (MalformedDataException _) {
            return false;
        }
    }

    /** The values are equal trees. */
    private static boolean haveSameOrder(@Nullable Object first, @Nullable Object second) {
        if (first instanceof ValueMap map && second instanceof ValueMap other) {
            return haveSameOrder(map.entries().keySet(), other.entries().keySet())
                    && haveSameOrder(map.entries(), other.entries());
        }
        if (first instanceof Map<?, ?> object && second instanceof Map<?, ?> other) {
            return object.entrySet().stream()
                    .allMatch(entry -> haveSameOrder(entry.getValue(), other.get(entry.getKey())));
        }
        if (first instanceof Collection<?> elements && second instanceof Collection<?> others) {
            Iterator<?> iterator = others.iterator();
            for (Object element : elements) {
                Object other = iterator.next();
                if ((first instanceof Set && !Objects.equals(element, other)) || !haveSameOrder(element, other)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns false if {@code value} is a tree, which a recursive traversal can visit in time proportional to its size. */
    public static boolean hasReferences(byte[] value) {
        return hasReferences(Slice.of(value));
    }

    static boolean hasReferences(Slice value) {
        ValueReader reader = new ValueReader().reset(value);
        while (reader.hasRemaining() && reader.peekTag() != ValueTag.REFERENCE) {
            reader.skipHeader();
        }
        return reader.hasRemaining();
    }
}
