package io.postrider.script.jvm;

import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueMap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.time.temporal.Temporal;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects behind the fields of a group's own classes. Each has a path that is the same on every node, so it keeps
 * its identity in a briefcase. Those that are mutable are compared with {@link ConstantSnapshots}.
 */
final class Constants {
    private static final Map<String, Object> JDK_SINGLETONS = Map.of(
            "emptyList", Collections.emptyList(),
            "emptySet", Collections.emptySet(),
            "emptyMap", Collections.emptyMap(),
            "naturalOrder", Comparator.naturalOrder(),
            "reverseOrder", Comparator.reverseOrder(),
            "caseInsensitiveOrder", String.CASE_INSENSITIVE_ORDER);
    private static final Set<Class<?>> STATELESS_CLASSES =
            Set.of(Object.class, Record.class, Pattern.class, ObjectShape.class);

    private final HandlerClassLoader loader;
    private final @Nullable Constants parent;
    private final IdentityHashMap<Object, String> pathsByObject = new IdentityHashMap<>();
    private final Map<String, Object> objectsByPath = new HashMap<>();
    private final Map<String, Object> valuesByFieldPath = new LinkedHashMap<>();
    private final Queue<Object> unvisited = new ArrayDeque<>();
    private final ConstantSnapshots snapshots;

    private boolean hasUncheckedState;

    /** Initializes {@code classes} and collects their static fields. */
    Constants(HandlerClassLoader loader, List<Class<?>> classes) {
        this.loader = loader;
        parent = null;
        snapshots = new ConstantSnapshots();
        JDK_SINGLETONS.forEach(this::addObject);
        classes.forEach(type -> visitFields(type.getName(), type, null));
        visitObjects();
    }

    /** Collects the fields of {@code instance}. */
    Constants(Constants statics, Object instance) {
        loader = statics.loader;
        parent = statics;
        snapshots = statics.snapshots;
        hasUncheckedState = statics.hasUncheckedState;
        addObject("this", instance);
        visitObjects();
    }

    @Nullable
    String findPath(Object object) {
        String path = findOwnPath(object);
        return path != null ? path : loader.libraryConstants.findPath(object);
    }

    private @Nullable String findOwnPath(Object object) {
        String path = pathsByObject.get(object);
        return path != null || parent == null ? path : parent.findOwnPath(object);
    }

    @Nullable
    Object findObject(String path) {
        Object object = objectsByPath.get(path);
        if (object != null) {
            return object;
        }
        return parent == null ? loader.libraryConstants.findObject(path) : parent.findObject(path);
    }

    boolean isLibraryString(String text) {
        return loader.isLibraryString(text);
    }

    /** Throws if a static field or a field of the handler has another value in {@code other}, a second copy of the classes. */
    void checkEqualValues(Constants other) {
        if (parent != null) {
            parent.checkEqualValues(Objects.requireNonNull(other.parent));
        }
        valuesByFieldPath.forEach((path, value) -> {
            if (!value.equals(other.valuesByFieldPath.get(path))) {
                throw new IllegalArgumentException(path
                        + " has another value each time its class is initialized, so it would change at a move;"
                        + " read the clock and random numbers in createBriefcase, or declare the field as transient");
            }
        });
    }

    /** Returns whether a field is transient, or has an object whose changes {@link #checkUnchanged} cannot see. */
    boolean hasUncheckedState() {
        return hasUncheckedState;
    }

    /** Throws if a run has changed a constant. */
    void checkUnchanged() {
        String path = discardIfChanged();
        if (path != null) {
            throw new IllegalArgumentException("a run has changed " + path
                    + "; keep state in the briefcase, or declare a cache or buffer as transient");
        }
    }

    /** Returns the path of a changed constant, or null. All groups of the code then get new classes. */
    @Nullable
    String discardIfChanged() {
        String path = snapshots.findChangedPath();
        if (path != null) {
            loader.invalidate();
        }
        return path;
    }

    ConstantSnapshots getSnapshots() {
        return snapshots;
    }

    static @Nullable Object readField(Field field, @Nullable Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("cannot read " + field, exception);
        }
    }

    private void addObject(String path, @Nullable Object object) {
        if (object != null && !Scalars.isScalar(object) && findOwnPath(object) == null) {
            pathsByObject.put(object, path);
            objectsByPath.put(path, object);
            unvisited.add(object);
        }
    }

    private void visitObjects() {
        for (Object object = unvisited.poll(); object != null; object = unvisited.poll()) {
            String path = Objects.requireNonNull(pathsByObject.get(object));
            for (Class<?> type = object.getClass(); loader.isOwnClass(type); type = type.getSuperclass()) {
                visitFields(path, type, object);
            }
            visitContent(path, object);
        }
    }

    private void visitFields(String path, Class<?> type, @Nullable Object owner) {
        for (Field field : type.getDeclaredFields()) {
            int modifiers = field.getModifiers();
            hasUncheckedState |= Modifier.isTransient(modifiers) && Modifier.isStatic(modifiers) == (owner == null);
            if (Modifier.isStatic(modifiers) != (owner == null)
                    || Modifier.isTransient(modifiers)
                    || (owner == null && field.isSynthetic())) {
                continue;
            }
            field.setAccessible(true);
            Object value = readField(field, owner);
            String fieldPath = path + "." + field.getName();
            addObject(fieldPath, value);
            // A deeper field may cache an identity hash code.
            if ((owner == null || path.equals("this")) && value != null && isValue(value)) {
                valuesByFieldPath.put(fieldPath, value);
            }
            if (!Modifier.isFinal(modifiers)) {
                snapshots.watchField(fieldPath, field, owner);
            }
        }
    }

    private static boolean isValue(Object object) {
        return Scalars.isScalar(object)
                || object instanceof UUID
                || object.getClass() == Date.class
                || (object instanceof Temporal && object.getClass().getClassLoader() == null);
    }

    private void visitContent(String path, Object object) {
        switch (object) {
            case Object[] array -> visitElements(path, true, () -> array);
            case Collection<?> elements -> visitElements(path, !isImmutable(elements), elements::toArray);
            case Map<?, ?> map -> {
                visitElements(
                        path + ".keys", !isImmutable(map), () -> map.keySet().toArray());
                visitElements(
                        path + ".values", !isImmutable(map), () -> map.values().toArray());
            }
            case ValueMap map -> addObject(path + ".entries", map.entries());
            case Optional<?> optional -> addObject(path + ".value", optional.orElse(null));
            case AtomicReference<?> reference -> visitElements(path, true, () -> new Object[] {reference.get()});
            case AtomicStampedReference<?> reference ->
                visitElements(path, true, () -> new Object[] {reference.getReference(), reference.getStamp()});
            case AtomicMarkableReference<?> reference ->
                visitElements(path, true, () -> new Object[] {reference.getReference(), reference.isMarked()});
            case AtomicReferenceArray<?> array ->
                visitElements(
                        path,
                        true,
                        () -> IntStream.range(0, array.length())
                                .mapToObj(array::get)
                                .toArray());
            case ThreadLocal<?> _ ->
                throw new IllegalArgumentException(path
                        + " is a ThreadLocal; keep state in the briefcase, or declare a cache or buffer as transient");
            case BitSet bits -> snapshots.watchValue(path, bits.size() / Long.SIZE, bits::hashCode);
            case ByteBuffer buffer -> snapshots.watchValue(path, buffer.capacity(), buffer::hashCode);
            case Date _, Calendar _ -> snapshots.watchValue(path, 1, object::hashCode);
            case Number _,
                    CharSequence _,
                    StringJoiner _,
                    Semaphore _,
                    CountDownLatch _,
                    AtomicBoolean _,
                    AtomicIntegerArray _,
                    AtomicLongArray _,
                    IntSummaryStatistics _,
                    LongSummaryStatistics _,
                    DoubleSummaryStatistics _ ->
                snapshots.watchValue(path, object.toString().length(), object::toString);
            default -> {
                if (object.getClass().isArray()) {
                    snapshots.watchPrimitives(path, object);
                } else {
                    hasUncheckedState |= mayHaveHiddenState(object);
                    watchPublicFields(path, object);
                }
            }
        }
    }

    /** A library's other fields may be its caches. */
    private void watchPublicFields(String path, Object object) {
        if (object.getClass().getClassLoader() != loader || loader.isOwnClass(object.getClass())) {
            return;
        }
        try {
            for (Field field : object.getClass().getFields()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.FINAL | Modifier.TRANSIENT)) == 0
                        && field.trySetAccessible()) {
                    snapshots.watchField(path + "." + field.getName(), field, object);
                }
            }
        } catch (NoClassDefFoundError _) {
            // A field has a type of an optional dependency.
        }
    }

    private boolean mayHaveHiddenState(Object object) {
        Class<?> type = object.getClass();
        while (loader.isOwnClass(type)) {
            type = type.getSuperclass();
        }
        return !STATELESS_CLASSES.contains(type)
                && !type.getPackageName().startsWith("java.time")
                && !(type.getClassLoader() == null && (object instanceof Enum || object instanceof Comparator));
    }

    private void visitElements(String path, boolean isMutable, Supplier<Object[]> readElements) {
        Object[] expected = readElements.get();
        for (int index = 0; index < expected.length; index++) {
            addObject(path + "[" + index + "]", expected[index]);
        }
        if (isMutable) {
            snapshots.watchElements(path, readElements);
        }
    }

    static boolean isImmutable(Object container) {
        return container instanceof ImmutableMap
                || container instanceof ImmutableSet
                || JDK_SINGLETONS.values().stream().anyMatch(singleton -> singleton == container)
                || container.getClass().getNestHost() == List.of().getClass().getNestHost();
    }
}
