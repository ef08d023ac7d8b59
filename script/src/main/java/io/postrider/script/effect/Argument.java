package io.postrider.script.effect;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.NestedValues;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An encoded value that a script passed to the runtime. Methods throw {@link IllegalArgumentException}.
 *
 * @param name what error messages call the value
 */
public record Argument(String name, Slice bytes) {
    private static final Slice UNDEFINED = Slice.of(new byte[] {ValueTag.UNDEFINED});
    private static final int MAX_DESCRIPTION_LENGTH = 80;

    Argument withName(String newName) {
        return new Argument(newName, bytes);
    }

    ValueType getType() {
        return openReader().peekType();
    }

    boolean isDefined() {
        return openReader().peekTag() != ValueTag.UNDEFINED;
    }

    Argument orElse(Argument fallback) {
        return isDefined() ? this : fallback;
    }

    List<Argument> listElements() {
        ValueReader reader = openReader();
        return IntStream.range(0, reader.beginArray())
                .mapToObj(_ -> new Argument(name, NestedValues.readSelfContained(reader)))
                .toList();
    }

    Argument getElement(int index, String elementName) {
        List<Argument> elements = listElements();
        return new Argument(elementName, index < elements.size() ? elements.get(index).bytes : UNDEFINED);
    }

    /** Treats null and undefined as objects without properties. */
    Argument getProperty(String key) {
        return new Argument(name + "." + key, readProperties().getOrDefault(key, UNDEFINED));
    }

    Argument checkKeys(String... allowedKeys) {
        for (String key : readProperties().keySet()) {
            if (!List.of(allowedKeys).contains(key)) {
                throw new IllegalArgumentException(
                        name + " has the unknown key '" + key + "'; expected " + String.join(", ", allowedKeys));
            }
        }
        return this;
    }

    String requireString() {
        return openReader(ValueType.STRING, "a string").readString();
    }

    @Nullable
    String findString() {
        return isDefined() ? requireString() : null;
    }

    boolean readFlag() {
        return isDefined() && openReader(ValueType.BOOLEAN, "a boolean").readBoolean();
    }

    /** Returns a number of milliseconds, rounded up. */
    long requireDuration() {
        double durationMs = getType() == ValueType.NUMBER ? openReader().readDouble() : Double.NaN;
        if (!Double.isFinite(durationMs) || durationMs < 0) {
            throw createTypeError("a finite, non-negative number");
        }
        return (long) Math.ceil(durationMs);
    }

    ValueReader openReader(ValueType expectedType, String expected) {
        if (getType() != expectedType) {
            throw createTypeError(expected);
        }
        return openReader();
    }

    IllegalArgumentException createTypeError(String expected) {
        String text = switch (getType()) {
            case NULL -> isDefined() ? "null" : "undefined";
            case BOOLEAN, NUMBER, BIGINT, STRING -> String.valueOf(openReader().readValue());
            case ARRAY -> "an array";
            default -> "an object";
        };
        return new IllegalArgumentException(name + " is "
                + (text.length() > MAX_DESCRIPTION_LENGTH ? text.substring(0, MAX_DESCRIPTION_LENGTH) + "..." : text)
                + "; expected " + expected);
    }

    private ValueReader openReader() {
        return new ValueReader().reset(bytes);
    }

    private Map<String, Slice> readProperties() {
        Map<String, Slice> properties = new LinkedHashMap<>();
        if (getType() != ValueType.NULL) {
            ValueReader reader = openReader(ValueType.OBJECT, "an object");
            ObjectShape shape = reader.beginObject();
            for (int index = 0; index < shape.getKeyCount(); index++) {
                properties.put(shape.getKey(index), NestedValues.readSelfContained(reader));
            }
        }
        return properties;
    }
}
