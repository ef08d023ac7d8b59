package io.postrider.script.jvm;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates an arbitrary value of a declared type, for a container whose elements give no example. */
final class SampleValues {
    private static final int MAX_DEPTH = 3;

    private SampleValues() {}

    /** Returns null if no value of {@code type} can be created. Only the constructors of the group's own classes are called. */
    static @Nullable Object createSample(Class<?> type, int seed, Predicate<Class<?>> isOwnClass, int depth) {
        if (type.isPrimitive()) {
            return DistinctElements.varyScalar(Array.get(Array.newInstance(type, 1), 0), seed);
        }
        if (type.isEnum()) {
            Object[] choices = type.getEnumConstants();
            return choices.length == 0 ? null : choices[seed % choices.length];
        }
        if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), seed % 3 + 1);
        }
        if (isOwnClass.test(type)) {
            return depth < MAX_DEPTH ? createInstance(type, seed, isOwnClass, depth + 1) : null;
        }
        return Stream.of(
                        seed,
                        (long) seed,
                        (double) seed,
                        (float) seed,
                        (short) seed,
                        (byte) seed,
                        (char) seed,
                        seed % 3 == 1,
                        Integer.toString(seed),
                        BigInteger.valueOf(seed),
                        BigDecimal.valueOf(seed),
                        Instant.ofEpochSecond(seed),
                        Duration.ofSeconds(seed),
                        LocalDate.EPOCH.plusDays(seed),
                        LocalDateTime.of(2000, 1, 1, 0, 0).plusSeconds(seed),
                        new UUID(seed, seed),
                        new ArrayList<>(List.of(seed)),
                        new LinkedHashSet<>(List.of(seed)),
                        new LinkedHashMap<>(Map.of("seed", seed)))
                .filter(type::isInstance)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable Object createInstance(Class<?> type, int seed, Predicate<Class<?>> isOwnClass, int depth) {
        if (Modifier.isAbstract(type.getModifiers())) {
            return type.isSealed() ? createSample(type.getPermittedSubclasses()[0], seed, isOwnClass, depth) : null;
        }
        for (Constructor<?> constructor : type.getDeclaredConstructors()) {
            try {
                constructor.setAccessible(true);
                return constructor.newInstance(Stream.of(constructor.getParameterTypes())
                        .map(parameter -> createSample(parameter, seed, isOwnClass, depth))
                        .toArray());
            } catch (ReflectiveOperationException exception) {
                if (exception.getCause() instanceof Error error && !(error instanceof AssertionError)) {
                    throw error; // The run was stopped. Any other cause only refuses these arguments.
                }
            }
        }
        return null;
    }
}
