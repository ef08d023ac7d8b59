package io.postrider.script.jvm;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A collection or map class that a briefcase restores exactly.
 *
 * @param name is stored
 * @param isView whether {@code convert} wraps its argument, which may have other references, instead of copying it
 */
record ContainerType(String name, boolean isView, Converter convert) {
    private static final Map<String, ContainerType> TYPES_BY_NAME = new HashMap<>();
    private static final Map<Class<?>, ContainerType> TYPES_BY_CLASS = new HashMap<>();
    private static final Class<?> ARRAY_VIEW_CLASS = Arrays.asList(1, 2).getClass();

    interface Converter {
        Object apply(Object content, @Nullable Comparator<Object> comparator);
    }

    static {
        registerTypes();
    }

    static ContainerType getByName(String name) {
        return Objects.requireNonNull(TYPES_BY_NAME.get(name), name);
    }

    /** Returns null if the default decoding gives the class of {@code container}. Throws if nothing does. */
    static @Nullable ContainerType classify(Object container) {
        Class<?> type = container.getClass();
        if (type.isAnonymousClass() && Arrays.stream(type.getDeclaredMethods()).allMatch(Method::isSynthetic)) {
            type = type.getSuperclass(); // Double-brace initialization
        }
        if (type == ArrayList.class || type == LinkedHashSet.class) {
            return null;
        }
        if (type == LinkedHashMap.class) {
            return hasAccessOrder((LinkedHashMap<?, ?>) container) ? getByName("accessOrder") : null;
        }
        if (type == HashMap.class || type == HashSet.class) {
            throw new IllegalArgumentException(
                    "a briefcase cannot restore the order of a " + type.getName()
                            + " that the JDK has returned or that was created by reflection; store a copy that your code creates with new");
        }
        ContainerType result = TYPES_BY_CLASS.get(type);
        if (result == null) {
            throw new IllegalArgumentException("a briefcase cannot restore a " + type.getName()
                    + "; store a copy, for example in an ArrayList, HashSet or HashMap");
        }
        // List.of and Stream.toList share a class, and only List.copyOf tells them apart.
        return result.name.equals("List.of")
                        && container instanceof List<?> list
                        && (list.stream().anyMatch(Objects::isNull) || List.copyOf(list) != list)
                ? getByName("Stream.toList")
                : result;
    }

    /** Returns what a view of {@link Collections} wraps. */
    static Object unwrapView(Object view) {
        Object wrapped = readFirstField(view);
        return wrapped instanceof Collection || wrapped instanceof Map
                ? wrapped
                : copyImmutableList((Collection<?>) view);
    }

    /** Returns the array behind a result of {@code Arrays.asList}, which other results may share, or else {@code object}. */
    static Object getStorage(Object object) {
        return object.getClass() == ARRAY_VIEW_CLASS ? readFirstField(object) : object;
    }

    /** The serialized form is the only public access to what a view wraps. */
    private static Object readFirstField(Object view) {
        List<Object> referenced = new ArrayList<>();
        try (ObjectOutputStream output = new ObjectOutputStream(OutputStream.nullOutputStream()) {
            {
                enableReplaceObject(true);
            }

            @Override
            protected @Nullable Object replaceObject(Object object) {
                referenced.add(object);
                return referenced.size() == 1 ? object : null;
            }
        }) {
            output.writeObject(view);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return referenced.get(1);
    }

    /** A list of {@code List.of} or {@code Stream.toList} is serialized as a proxy. Only the latter accepts null. */
    private static Object copyImmutableList(Collection<?> view) {
        try {
            var _ = view.contains(null);
            return view.stream().toList();
        } catch (NullPointerException _) {
            return List.copyOf(view);
        }
    }

    @SuppressWarnings({"unchecked", "NonApiType"})
    private static boolean hasAccessOrder(LinkedHashMap<?, ?> original) {
        LinkedHashMap<Object, Object> map =
                (LinkedHashMap<Object, Object>) (original.size() < 2 ? original.clone() : original);
        while (map.size() < 2) {
            map.put(new Object(), map);
        }
        Object firstKey = map.keySet().iterator().next();
        Object value = map.get(firstKey);
        boolean hasMoved = map.keySet().iterator().next() != firstKey;
        if (hasMoved) {
            map.putFirst(firstKey, value);
        }
        return hasMoved;
    }

    @SuppressWarnings("JdkObsolete")
    private static void registerTypes() {
        List<Integer> list = List.of(1);
        Set<Integer> set = Set.of(1);
        Map<Integer, Integer> map = Map.of(1, 1);
        register("LinkedList", false, LinkedList::new, list);
        register("ArrayDeque", false, ArrayDeque::new, list);
        register("Vector", false, Vector::new, list);
        register("Stack", false, content -> addAll(new Stack<>(), content), list);
        register("CopyOnWriteArrayList", false, CopyOnWriteArrayList::new, list);
        register("ConcurrentLinkedQueue", false, ConcurrentLinkedQueue::new, list);
        register("Arrays.asList", false, content -> Arrays.asList(content.toArray()), list);
        register("Stream.toList", false, content -> content.stream().toList(), list);
        register("List.of", false, List::copyOf, list, List.of(1, 2, 3));
        register("Set.of", false, ImmutableSet::new, set);
        register("Map.of", false, ImmutableMap::new, map);
        register("singletonList", false, content -> Collections.singletonList(content.toArray()[0]), list);
        register("singleton", false, content -> Collections.singleton(content.toArray()[0]), set);
        register(
                "singletonMap",
                false,
                content -> Collections.singletonMap(
                        content.keySet().toArray()[0], content.values().toArray()[0]),
                map);
        register("accessOrder", false, content -> putAll(new LinkedHashMap<>(16, 0.75f, true), content), map);
        register("unmodifiableList", true, Collections::unmodifiableList, list, new LinkedList<Integer>());
        register("unmodifiableSet", true, Collections::unmodifiableSet, set);
        register("unmodifiableMap", true, Collections::unmodifiableMap, map);
        register("unmodifiableCollection", true, Collections::unmodifiableCollection, list, set);
        register("synchronizedList", true, Collections::synchronizedList, list, new LinkedList<Integer>());
        register("synchronizedSet", true, Collections::synchronizedSet, set);
        register("synchronizedMap", true, Collections::synchronizedMap, map);
        registerSorted(TreeSet.class, (content, comparator) -> addAll(new TreeSet<>(comparator), content));
        registerSorted(TreeMap.class, (content, comparator) -> putAll(new TreeMap<>(comparator), content));
        // Adding the elements of a heap in iteration order rebuilds the same heap.
        registerSorted(PriorityQueue.class, (content, comparator) -> addAll(new PriorityQueue<>(comparator), content));
    }

    /** The results of {@code convert} for {@code samples} give the classes, some of which are private to the JDK. */
    @SafeVarargs
    @SuppressWarnings("unchecked")
    private static <T> void register(String name, boolean isView, Function<T, Object> convert, T... samples) {
        ContainerType type = new ContainerType(name, isView, (content, _) -> convert.apply((T) content));
        TYPES_BY_NAME.put(name, type);
        for (T sample : samples) {
            TYPES_BY_CLASS.put(convert.apply(sample).getClass(), type);
        }
    }

    private static void registerSorted(Class<?> sortedClass, Converter convert) {
        ContainerType type = new ContainerType(sortedClass.getSimpleName(), false, convert);
        TYPES_BY_NAME.put(type.name, type);
        TYPES_BY_CLASS.put(sortedClass, type);
    }

    private static Object addAll(Collection<Object> target, Object content) {
        target.addAll((Collection<?>) content);
        return target;
    }

    private static Object putAll(Map<Object, Object> target, Object content) {
        target.putAll((Map<?, ?>) content);
        return target;
    }
}
