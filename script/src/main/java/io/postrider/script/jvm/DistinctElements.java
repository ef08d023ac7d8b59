package io.postrider.script.jvm;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Overwrites the arrays and lists of a disposable briefcase with distinct elements, so that an index into them has an effect.
 * As a control it makes the elements equal instead. */
final class DistinctElements {
    private static final int MAX_DEPTH = 3;
    private static final int MAX_SAMPLE_COUNT = 7;

    private final Predicate<Object> isShared;
    private final UndoLog undoLog;
    private final Function<Class<?>, List<Field>> listFields;
    private final HandlerClassLoader loader;
    private final boolean isControl;

    /** Objects that satisfy {@code isShared} stay unchanged. {@code undoLog} gets the changes of all others. */
    DistinctElements(
            Predicate<Object> isShared,
            UndoLog undoLog,
            Function<Class<?>, List<Field>> listFields,
            HandlerClassLoader loader,
            boolean isControl) {
        this.isControl = isControl;
        this.isShared = isShared;
        this.undoLog = undoLog;
        this.listFields = listFields;
        this.loader = loader;
    }

    /** Returns the objects below {@code briefcase} that this class could change, with {@code briefcase} itself. */
    static Set<Object> collectObjects(Object briefcase, Function<Class<?>, List<Field>> listFields) {
        Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
        List<@Nullable Object> level = List.of(briefcase);
        for (int depth = 0; depth <= MAX_DEPTH; depth++) {
            List<@Nullable Object> members = new ArrayList<>();
            for (Object object : level) {
                if (object == null || varyScalar(object, 0) != null || !objects.add(object)) {
                    continue;
                }
                if (object instanceof Object[] array) {
                    members.addAll(Arrays.asList(array));
                } else if (object instanceof List<?> list) {
                    members.addAll(list);
                }
                listFields.apply(object.getClass()).forEach(field -> members.add(Constants.readField(field, object)));
            }
            level = members;
        }
        return objects;
    }

    /** Returns the fields of {@code owner} that hold an array or list with several elements. */
    List<Field> listContainers(Object owner) {
        return listFields.apply(owner.getClass()).stream()
                .filter(field -> {
                    Object value = Constants.readField(field, owner);
                    return value != null && countElements(value) > 1 && !isShared.test(value);
                })
                .toList();
    }

    /** Varies the scalars in the elements of all containers. */
    void varyContainers(Object owner) throws ReflectiveOperationException {
        for (Field field : listContainers(owner)) {
            varyValue(field.get(owner), 0, 0);
        }
    }

    /**
     * Replaces up to {@code maxCount} leading elements of one container, for elements without a scalar to vary, such as nulls and maps.
     * An element becomes null if its type has no sample. The control replaces all elements.
     */
    @SuppressWarnings("unchecked")
    void replaceElements(Object owner, Field field, int maxCount) throws ReflectiveOperationException {
        Object container = field.get(owner);
        if (container instanceof List<?> list && Constants.isImmutable(list)) {
            container = new ArrayList<>(list);
            undoLog.setField(owner, field, container);
        }
        Class<?> type = container instanceof List
                ? findElementType(field)
                : container.getClass().getComponentType();
        @Nullable Object[] samples = new Object[isControl ? 1 : Math.min(maxCount, MAX_SAMPLE_COUNT)];
        Arrays.setAll(samples, index -> SampleValues.createSample(type, index + 1, loader::isOwnClass, 0));
        Object elements = container instanceof List<?> list ? list.toArray() : container;
        undoLog.saveArray(elements);
        for (int index = 0; index < countElements(elements) && (isControl || index < maxCount); index++) {
            Array.set(elements, index, samples[index % samples.length]);
        }
        if (container instanceof List<?> list) {
            undoLog.setElements((List<@Nullable Object>) list, (Object[]) elements);
        }
    }

    private static int countElements(Object value) {
        return value instanceof List<?> list ? list.size() : value.getClass().isArray() ? Array.getLength(value) : 0;
    }

    private static Class<?> findElementType(Field list) {
        Type type = list.getGenericType() instanceof ParameterizedType generic
                ? generic.getActualTypeArguments()[0]
                : Object.class;
        return (type instanceof ParameterizedType generic ? generic.getRawType() : type) instanceof Class<?> result
                ? result
                : Object.class;
    }

    /** Returns a value of the same class that depends on {@code seed}. Mutable objects that are not shared change in place. */
    private @Nullable Object varyValue(@Nullable Object value, int seed, int depth)
            throws ReflectiveOperationException {
        Object scalar = varyScalar(value, seed);
        if (scalar != null) {
            return scalar;
        }
        return value != null && depth < MAX_DEPTH && !isShared.test(value) ? varyObject(value, seed, depth + 1) : value;
    }

    static @Nullable Object varyScalar(@Nullable Object value, int seed) {
        return switch (value) {
            case Boolean _ -> seed % 3 == 1;
            case Byte _ -> (byte) seed;
            case Short _ -> (short) seed;
            case Character _ -> (char) seed;
            case Integer _ -> seed;
            case Long _ -> (long) seed;
            case Float _ -> (float) seed;
            case Double _ -> (double) seed;
            case BigInteger _ -> BigInteger.valueOf(seed);
            case BigDecimal _ -> BigDecimal.valueOf(seed);
            case String _ -> "x".repeat(seed % 7);
            case Instant _ -> Instant.ofEpochSecond(seed);
            case Enum<?> constant -> {
                Object[] choices = constant.getDeclaringClass().getEnumConstants();
                yield choices[seed % choices.length];
            }
            case null, default -> null;
        };
    }

    @SuppressWarnings("unchecked")
    private Object varyObject(Object object, int seed, int depth) throws ReflectiveOperationException {
        if (object.getClass().isArray()) {
            undoLog.saveArray(object);
            for (int index = 0; index < Array.getLength(object); index++) {
                Array.set(
                        object, index, varyValue(Array.get(object, index), seed + (isControl ? 0 : index) + 1, depth));
            }
        } else if (object instanceof List<?> list && !Constants.isImmutable(list)) {
            Object[] elements = list.toArray();
            varyObject(elements, seed, depth);
            undoLog.setElements((List<@Nullable Object>) list, elements);
        } else if (object instanceof Record) {
            return varyRecord(object, seed, depth);
        } else {
            for (Field field : listFields.apply(object.getClass())) {
                if (!field.isSynthetic()) {
                    undoLog.setField(object, field, varyValue(field.get(object), seed, depth));
                }
            }
        }
        return object;
    }

    /** Only a constructor can set the fields of a record. If it may change static state or rejects the values, {@code record} stays. */
    private Object varyRecord(Object record, int seed, int depth) throws ReflectiveOperationException {
        RecordComponent[] components = record.getClass().getRecordComponents();
        @Nullable Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            Field field = record.getClass().getDeclaredField(components[index].getName());
            field.setAccessible(true);
            arguments[index] = varyValue(field.get(record), seed, depth);
        }
        if (loader.hasConstructorWithStaticAccess(record.getClass())) {
            return record;
        }
        Constructor<?> constructor = record.getClass()
                .getDeclaredConstructor(
                        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        try {
            return constructor.newInstance(arguments);
        } catch (InvocationTargetException exception) {
            if (exception.getCause() instanceof RuntimeException) {
                return record;
            }
            throw exception;
        }
    }
}
