package io.postrider.script.jvm;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The read-only objects behind the static final fields of a group's libraries, as they were after each class's initializer. They
 * keep their identity in a briefcase. Unlike {@link Constants} they are not checked, because libraries have caches.
 */
public final class LibraryConstants {
    /** Follows the class name in a path. No path of {@link Constants} has it. */
    private static final char SEPARATOR = ';';

    private final ClassLoader loader;
    private final IdentityHashMap<Object, String> pathsByObject = new IdentityHashMap<>();
    private final Map<String, Object> objectsByPath = new HashMap<>();

    LibraryConstants(ClassLoader loader) {
        this.loader = loader;
    }

    /** Called by code that is inserted at the end of each static initializer of a library. */
    public static void registerClass(MethodHandles.Lookup caller) {
        if (caller.lookupClass().getClassLoader() instanceof HandlerClassLoader loader) {
            try {
                loader.libraryConstants.addFields(caller.lookupClass().getDeclaredFields());
            } catch (NoClassDefFoundError _) {
                // A field has a type of an optional dependency, which reflection cannot omit.
            }
        }
    }

    synchronized @Nullable String findPath(Object object) {
        return pathsByObject.get(object);
    }

    @Nullable
    Object findObject(String path) {
        int nameLength = path.indexOf(SEPARATOR);
        if (nameLength < 0) {
            return null;
        }
        try {
            Class.forName(path.substring(0, nameLength), true, loader);
        } catch (ClassNotFoundException _) {
            return null;
        }
        synchronized (this) {
            return objectsByPath.get(path);
        }
    }

    /** A class's paths do not depend on other classes, whose order of initialization differs between nodes. */
    private void addFields(Field[] fields) {
        Queue<Map.Entry<String, Object>> unvisited = new ArrayDeque<>();
        for (Field field : fields) {
            if (Modifier.isStatic(field.getModifiers()) && Modifier.isFinal(field.getModifiers())) {
                field.setAccessible(true);
                String path = field.getDeclaringClass().getName() + SEPARATOR + field.getName();
                enqueueObject(unvisited, path, Constants.readField(field, null));
            }
        }
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Map.Entry<String, Object> next = unvisited.poll(); next != null; next = unvisited.poll()) {
            if (visited.add(next.getValue())) {
                if (isReadOnly(next.getValue(), Collections.newSetFromMap(new IdentityHashMap<>()))) {
                    addObject(next.getKey(), next.getValue());
                }
                enqueueContent(unvisited, next.getKey(), next.getValue());
            }
        }
    }

    /** All groups that stored a mutable object would share their changes to it. */
    private static boolean isReadOnly(@Nullable Object object, Set<Object> visited) {
        if (object == null || Scalars.isScalar(object) || object instanceof Comparator || !visited.add(object)) {
            return true;
        }
        if (!Constants.isImmutable(object) && !isUnmodifiable(object)) {
            return false;
        }
        Stream<?> content = switch (object) {
            case Collection<?> elements -> elements.stream();
            case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
            default -> Stream.empty();
        };
        return content.allMatch(element -> isReadOnly(element, visited));
    }

    private synchronized void addObject(String path, Object object) {
        pathsByObject.putIfAbsent(object, path);
        objectsByPath.put(path, object);
    }

    private void enqueueContent(Queue<Map.Entry<String, Object>> unvisited, String path, Object object) {
        // A library's own collection class may be lazy or unbounded, so only its fields are read.
        if (object.getClass().getClassLoader() == loader && !object.getClass().isArray()) {
            enqueueFields(unvisited, path, object);
        } else if (object instanceof Collection<?> elements) {
            enqueueElements(unvisited, path, elements.toArray());
        } else if (object instanceof Object[] elements) {
            enqueueElements(unvisited, path, elements);
        } else if (object instanceof Map<?, ?> map) {
            enqueueElements(unvisited, path + ".keys", map.keySet().toArray());
            enqueueElements(unvisited, path + ".values", map.values().toArray());
        }
    }

    /** Omits mutable members, which may be caches whose content depends on earlier runs. */
    private static void enqueueFields(Queue<Map.Entry<String, Object>> unvisited, String path, Object object) {
        Class<?> type = object instanceof Enum<?> constant ? constant.getDeclaringClass() : object.getClass();
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())
                    && Modifier.isFinal(field.getModifiers())
                    && field.trySetAccessible()) {
                Object value = Constants.readField(field, object);
                if (value != null
                        && (Constants.isImmutable(value) || isUnmodifiable(value) || value instanceof Record)) {
                    enqueueObject(unvisited, path + "." + field.getName(), value);
                }
            }
        }
    }

    private static boolean isUnmodifiable(Object object) {
        return object.getClass().getName().startsWith("java.util.Collections$Unmodifiable");
    }

    private static void enqueueElements(Queue<Map.Entry<String, Object>> unvisited, String path, Object[] elements) {
        for (int index = 0; index < elements.length; index++) {
            enqueueObject(unvisited, path + "[" + index + "]", elements[index]);
        }
    }

    private static void enqueueObject(
            Queue<Map.Entry<String, Object>> unvisited, String path, @Nullable Object object) {
        if (object != null && !Scalars.isScalar(object)) {
            unvisited.add(Map.entry(path, object));
        }
    }
}
