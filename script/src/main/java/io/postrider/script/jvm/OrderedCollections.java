package io.postrider.script.jvm;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * What {@link DeterminismTransform} substitutes for the JDK methods of the same name and signature. The results iterate
 * in insertion order; hash order depends on a table's history and on the process.
 */
@SuppressWarnings("NonApiType") // The signatures are the JDK's.
public final class OrderedCollections {
    private OrderedCollections() {}

    public static <K, V> HashMap<K, V> newHashMap(int size) {
        return LinkedHashMap.newLinkedHashMap(size);
    }

    public static <E> HashSet<E> newHashSet(int size) {
        return LinkedHashSet.newLinkedHashSet(size);
    }

    /** Replaces every overload of {@code Map.of}. */
    public static Map<Object, Object> ofKeysAndValues(Object[] arguments) {
        Map.Entry<?, ?>[] entries = new Map.Entry<?, ?>[arguments.length / 2];
        Arrays.setAll(entries, index -> Map.entry(arguments[2 * index], arguments[2 * index + 1]));
        return ofEntries(entries);
    }

    public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
        Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(entries.length);
        for (Map.Entry<?, ?> entry : entries) {
            if (map.put(Objects.requireNonNull(entry.getKey()), Objects.requireNonNull(entry.getValue())) != null) {
                throw new IllegalArgumentException("duplicate key: " + entry.getKey());
            }
        }
        return new ImmutableMap(map);
    }

    public static Set<Object> of(Object[] elements) {
        Set<Object> set = LinkedHashSet.newLinkedHashSet(elements.length);
        for (Object element : elements) {
            if (!set.add(Objects.requireNonNull(element))) {
                throw new IllegalArgumentException("duplicate element: " + element);
            }
        }
        return new ImmutableSet(set);
    }

    public static Set<Object> of() {
        return of(new Object[0]);
    }

    public static Set<Object> of(Object element) {
        return of(new Object[] {element});
    }

    public static Set<Object> of(Object first, Object second) {
        return of(new Object[] {first, second});
    }

    /** Replaces the method reference {@code Map::of}, whose name and parameters {@code Set::of} has too. */
    public static Map<Object, Object> ofPairs() {
        return ofKeysAndValues(new Object[0]);
    }

    public static Map<Object, Object> ofPairs(Object key, Object value) {
        return ofKeysAndValues(new Object[] {key, value});
    }

    public static Map<Object, Object> copyOf(Map<?, ?> map) {
        return ofEntries(map.entrySet().toArray(new Map.Entry<?, ?>[0]));
    }

    public static Set<Object> copyOf(Collection<?> elements) {
        return of(new LinkedHashSet<>(elements).toArray());
    }

    public static <T> Collector<T, ?, Set<T>> toSet() {
        return Collectors.toCollection(LinkedHashSet::new);
    }

    public static <T> Collector<T, ?, Set<Object>> toUnmodifiableSet() {
        return Collectors.collectingAndThen(toSet(), OrderedCollections::copyOf);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(Function<T, K> getKey, Function<T, V> getValue) {
        return toMap(getKey, getValue, (first, second) -> {
            throw new IllegalStateException(
                    "Duplicate key (attempted merging values " + first + " and " + second + ")");
        });
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
            Function<T, K> getKey, Function<T, V> getValue, BinaryOperator<V> merge) {
        return Collectors.toMap(getKey, getValue, merge, LinkedHashMap::new);
    }

    public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
            Function<T, K> getKey, Function<T, V> getValue) {
        return Collectors.collectingAndThen(toMap(getKey, getValue), OrderedCollections::copyOf);
    }

    public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
            Function<T, K> getKey, Function<T, V> getValue, BinaryOperator<V> merge) {
        return Collectors.collectingAndThen(toMap(getKey, getValue, merge), OrderedCollections::copyOf);
    }

    public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> getKey) {
        return groupingBy(getKey, Collectors.toList());
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> groupingBy(
            Function<T, K> getKey, Collector<T, ?, V> downstream) {
        return Collectors.groupingBy(getKey, LinkedHashMap::new, downstream);
    }
}
