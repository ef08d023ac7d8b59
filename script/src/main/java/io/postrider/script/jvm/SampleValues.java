package io.postrider.script.jvm;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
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

    /** Returns null if no value of {@code type} can be created. It runs no code of the group. */
    static @Nullable Object createSample(Class<?> type, int seed, Predicate<Class<?>> isOwnClass, int depth) {
        if (type.isPrimitive()) {
            return DistinctElements.varyScalar(Array.get(Array.newInstance(type, 1), 0), seed);
        }
        if (type.isEnum()) {
            Object[] choices = type.getEnumConstants();
            return choices.length == 0 ? null : choices[seed % choices.length];
        }
        if (type.isArray()) {
            Object array = Array.newInstance(type.getComponentType(), seed % 3 + 1);
            Array.set(array, 0, createSample(type.getComponentType(), seed, isOwnClass, depth + 1));
            return array;
        }
        Object common = Stream.of(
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
        if (common != null || depth >= MAX_DEPTH || !(isOwnClass.test(type) || type.getClassLoader() == null)) {
            return common;
        }
        if (type.isSealed() && Modifier.isAbstract(type.getModifiers())) {
            return createSample(type.getPermittedSubclasses()[0], seed, isOwnClass, depth + 1);
        }
        return type.isInterface() ? createProxy(type) : createInstance(type, seed, isOwnClass, depth + 1);
    }

    /** Returns an object whose methods throw. */
    private static @Nullable Object createProxy(Class<?> type) {
        try {
            return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> {
                throw new UnsupportedOperationException();
            });
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Calls no constructor, because one may change static state. The fields of a record or of the JDK keep their defaults. */
    private static @Nullable Object createInstance(Class<?> type, int seed, Predicate<Class<?>> isOwnClass, int depth) {
        try {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            Constructor<?> allocator =
                    (Constructor<?>) factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                            .invoke(
                                    factory.getMethod("getReflectionFactory").invoke(null),
                                    type,
                                    Object.class.getConstructor());
            Object instance = allocator.newInstance();
            for (Class<?> owner = type; isOwnClass.test(owner) && !owner.isRecord(); owner = owner.getSuperclass()) {
                for (Field field : owner.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                        field.set(instance, createSample(field.getType(), seed, isOwnClass, depth));
                    }
                }
            }
            return instance;
        } catch (ReflectiveOperationException | RuntimeException _) {
            return null;
        }
    }
}
