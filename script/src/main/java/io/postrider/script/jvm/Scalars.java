package io.postrider.script.jvm;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The immutable values whose identity a briefcase does not store. */
public final class Scalars {
    private Scalars() {}

    /** What {@code ==} means in a group's own classes. */
    public static boolean areIdentical(@Nullable Object first, @Nullable Object second) {
        return first == second || (first != null && isScalar(first) && first.equals(second));
    }

    static boolean isScalar(Object value) {
        return value instanceof String
                || value instanceof Integer
                || value instanceof Long
                || value instanceof Double
                || value instanceof Boolean
                || value instanceof Float
                || value instanceof Short
                || value instanceof Byte
                || value instanceof Character
                || value instanceof BigInteger
                || value instanceof BigDecimal
                || value instanceof Instant;
    }
}
