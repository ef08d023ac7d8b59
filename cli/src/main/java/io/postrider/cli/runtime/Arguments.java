package io.postrider.cli.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.graalvm.polyglot.Value;

/** Converts JavaScript arguments. Each method throws an {@link IllegalArgumentException} that names the parameter. */
public final class Arguments {
    private static final int MAX_DESCRIPTION_LENGTH = 80;

    private Arguments() {}

    public static String readString(Value value, String parameterName) {
        if (!value.isString()) {
            throw createTypeError(value, parameterName, "a string");
        }
        return value.asString();
    }

    /** Rounds a fraction up, and saturates at {@link Integer#MAX_VALUE} so that Infinity means no limit. */
    public static int readNonNegativeInt(Value value, String parameterName) {
        if (value.fitsInDouble() && value.asDouble() >= 0) {
            return (int) Math.ceil(value.asDouble());
        }
        throw createTypeError(value, parameterName, "a non-negative number");
    }

    /** Reads a string, or the {@code name} of a group or a mailbox description. */
    public static String readName(Value value, String parameterName) {
        return readString(
                !value.isString() && value.hasMember("name") ? value.getMember("name") : value, parameterName);
    }

    public static <T> List<T> readList(Value value, String parameterName, Function<Value, T> readElement) {
        List<T> elements = new ArrayList<>();
        if (value.hasArrayElements()) {
            long elementCount = value.getArraySize();
            for (long index = 0; index < elementCount; index++) {
                elements.add(readElement.apply(value.getArrayElement(index)));
            }
        } else if (value.hasIterator() && !value.isString()) {
            Value iterator = value.getIterator();
            while (iterator.hasIteratorNextElement()) {
                elements.add(readElement.apply(iterator.getIteratorNextElement()));
            }
        } else {
            throw createTypeError(value, parameterName, "an array");
        }
        return elements;
    }

    public static IllegalArgumentException createTypeError(Value value, String parameterName, String expectedType) {
        return new IllegalArgumentException(
                parameterName + " must be " + expectedType + ", got " + describeValue(value));
    }

    static String describeValue(Value value) {
        String text = value.isString() ? "'" + value.asString() + "'" : value.toString();
        return text.length() <= MAX_DESCRIPTION_LENGTH ? text : text.substring(0, MAX_DESCRIPTION_LENGTH) + "...";
    }
}
