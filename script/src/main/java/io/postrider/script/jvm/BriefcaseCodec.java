package io.postrider.script.jvm;

import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.HeapGuard;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between the live and the stored briefcases of one handler instance. Its methods run handler code. */
final class BriefcaseCodec {
    /** Bounds the comparison of linked and cyclic objects. */
    private static final int MAX_OWNER_DEPTH = 3;

    /** Whether the group inherits {@code writeBriefcase} from {@link HandlerGroup}. */
    final boolean isDefault;

    private final HandlerGroup<Object> handlers;
    private final HandlerClassLoader loader;
    private final Constants constants;
    private final JavaContext context;
    private final BriefcaseReader reader;
    private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();

    /** What {@code writeBriefcase} wrote for a probe, until it returned or threw an exception of the class {@code failure}. */
    private record Output(ByteBuffer bytes, @Nullable Class<?> failure) {}

    private interface ProbeTest {
        boolean test(@Nullable DistinctElements elements) throws ReflectiveOperationException;
    }

    private interface ProbeChange {
        void apply(DistinctElements elements, Object probe) throws ReflectiveOperationException;
    }

    BriefcaseCodec(HandlerGroup<Object> handlers, HandlerClassLoader loader, Constants constants, JavaContext context) {
        this.handlers = handlers;
        this.loader = loader;
        this.constants = constants;
        this.context = context;
        reader = new BriefcaseReader(constants);
        isDefault = inheritsDefaultCodec(handlers.getClass());
    }

    private static boolean inheritsDefaultCodec(Class<?> type) {
        try {
            return type.getMethod("writeBriefcase", Object.class, ValueWriter.class)
                            .getDeclaringClass()
                    == HandlerGroup.class;
        } catch (NoSuchMethodException | LinkageError _) {
            return false; // The signature of another method may name a class that the jar lacks.
        }
    }

    Object decode(BriefcaseChange stored, boolean usesHints, Function<ValueReader, Object> read) {
        HeapGuard.checkCodecSpace(Briefcase.measureChange(stored));
        byte[] value = Values.encodeBriefcase(stored);
        return reader.readBriefcase(value, usesHints ? TypeHint.collectHints(stored, value.length) : List.of(), read);
    }

    /** Throws {@link IllegalArgumentException} if the group has state that the result would not restore. */
    byte[] encode(Object briefcase) {
        constants.checkUnchanged();
        BriefcaseWriter writer = writeBriefcase(briefcase);
        byte[] value = writer.toByteArray();
        try {
            context.validateValue(value);
        } catch (MalformedDataException exception) {
            throw new IllegalArgumentException(
                    "writeBriefcase did not write one valid value: " + exception.getMessage(), exception);
        }
        List<TypeHint> hints = writer.getHints();
        if (briefcase != null && !listFields(briefcase.getClass()).isEmpty()) {
            Supplier<Object> restore = () -> reader.readBriefcase(value, hints, handlers::readBriefcase);
            checkFields(briefcase, restore.get(), List.of(), restore);
        }
        if (!isDefault) {
            // The group's codec is no run, and may use a constant as its buffer. No run must see that.
            var _ = constants.discardIfChanged();
        }
        return TypeHint.annotateValue(value, 0, hints);
    }

    /** Throws if {@code briefcase} is too large or has a value that cannot be written. */
    int measureBriefcase(Object briefcase) {
        return writeBriefcase(briefcase).getOutput().getSize();
    }

    private BriefcaseWriter writeBriefcase(Object briefcase) {
        BriefcaseWriter writer = new BriefcaseWriter(constants, context.limits.maxBriefcaseBytes());
        handlers.writeBriefcase(briefcase, writer);
        writer.checkSize();
        return writer;
    }

    /** {@code ownerPath} leads from the briefcase to {@code live} and {@code restored}. */
    private void checkFields(Object live, Object restored, List<Field> ownerPath, Supplier<Object> restore) {
        if (!live.getClass().isInstance(restored)) {
            return;
        }
        for (Field field : listFields(live.getClass())) {
            Object expected = Constants.readField(field, live);
            Object actual = Constants.readField(field, restored);
            if (isLost(expected, actual)) {
                checkLostField(live.getClass(), ownerPath, field, expected, restore);
            } else if (expected != null
                    && actual != null
                    && ownerPath.size() < MAX_OWNER_DEPTH
                    && !listFields(expected.getClass()).isEmpty()
                    && constants.findPath(actual) == null) {
                List<Field> path = new ArrayList<>(ownerPath);
                path.add(field);
                checkFields(expected, actual, path, restore);
            }
        }
    }

    /**
     * Refuses a field that comes back with another value and has no effect on what is written. A field that has one,
     * such as the start index of a ring buffer, may be normalized. In a nested object, a field that is read may also be stale.
     */
    private void checkLostField(
            Class<?> ownerClass,
            List<Field> ownerPath,
            Field field,
            @Nullable Object expected,
            Supplier<Object> restore) {
        // Subclasses may use an inherited field differently.
        String fieldName =
                ownerClass.getName() + ":" + field.getDeclaringClass().getName() + "." + field.getName();
        if (ownerPath.isEmpty() && loader.getIndexFieldNames().contains(fieldName)) {
            return;
        }
        Object probe = restore.get();
        writeBriefcase(
                probe); // A restored briefcase that cannot be written fails the commit with the codec's own error.
        if (affectsOutput(probe, ownerPath, field, expected)) {
            return;
        }
        if (!loader.getWrittenFields().hasField(field)
                || (ownerPath.isEmpty() && !isElementIndex(field, expected, restore))) {
            throw new IllegalArgumentException("writeBriefcase and readBriefcase lose the field '"
                    + field.getName() + "' of "
                    + field.getDeclaringClass().getName()
                    + "; store it, or declare a cache or buffer as transient");
        }
        if (ownerPath.isEmpty()) {
            loader.getIndexFieldNames().add(fieldName);
        }
    }

    private boolean affectsOutput(Object probe, List<Field> ownerPath, Field field, @Nullable Object expected) {
        Output before = writeProbe(probe);
        // An index that is written modulo a length gives the same bytes, but its successor does not.
        Object successor = switch (expected) {
            case Integer number -> (Object) (number + 1);
            case Long number -> (Object) (number + 1);
            case null, default -> expected;
        };
        return !before.equals(writeWithField(probe, ownerPath, field, expected))
                || !before.equals(writeWithField(probe, ownerPath, field, successor));
    }

    /** Returns whether {@code field} lacks an effect only because the elements that it selects are equal, or their count is 0. */
    private boolean isElementIndex(Field field, @Nullable Object expected, Supplier<Object> restore) {
        if (!(expected instanceof Integer || expected instanceof Long)) {
            return false;
        }
        try {
            return hasEffectOnSamples(field, expected, restore);
        } finally {
            // The group's code has seen sample values, and its caches may keep what it derived from them.
            if (constants.hasUncheckedState() || loader.hasUncheckedState()) {
                loader.invalidate();
            }
        }
    }

    private boolean hasEffectOnSamples(Field field, Object expected, Supplier<Object> restore) {
        // An object that two restored briefcases share belongs to a cache, and so may be part of live briefcases.
        Set<Object> earlierObjects = DistinctElements.collectObjects(restore.get(), this::listFields);
        Predicate<Object> isShared = object -> earlierObjects.contains(object) || constants.findPath(object) != null;
        UndoLog undoLog = new UndoLog();
        DistinctElements elements = new DistinctElements(isShared, undoLog, this::listFields, loader, false);
        DistinctElements control = new DistinctElements(isShared, undoLog, this::listFields, loader, true);
        Object restored = restore.get();
        List<ProbeChange> changes = new ArrayList<>(List.<ProbeChange>of(DistinctElements::varyContainers));
        for (Field container : elements.listContainers(restored)) {
            // One other element shows an index even if the codec cannot write it. A codec that skips nulls needs
            // several.
            for (int count : List.of(1, Integer.MAX_VALUE)) {
                changes.add((writer, probe) -> {
                    writer.varyContainers(probe);
                    writer.replaceElements(probe, container, count);
                });
            }
        }
        // With the field itself as the count, nothing else is changed.
        List<Field> counts = Stream.concat(
                        Stream.of(field),
                        listFields(restored.getClass()).stream()
                                .filter(count -> count.getType() == int.class || count.getType() == long.class))
                .distinct()
                .toList();
        for (ProbeChange change : changes) {
            for (Field count : counts) {
                ProbeTest hasEffect = writer -> {
                    Object probe = restore.get();
                    try (undoLog) {
                        if (!count.equals(field)) {
                            undoLog.setField(probe, count, 1);
                        }
                        if (writer != null) {
                            change.apply(writer, probe);
                        }
                        return affectsOutput(probe, List.of(), field, expected);
                    }
                };
                try {
                    // An index only selects elements. A field that is written with each one also affects equal
                    // elements.
                    if (hasEffect.test(elements) && !hasEffect.test(control) && !hasEffect.test(null)) {
                        return true;
                    }
                } catch (ReflectiveOperationException | RuntimeException _) {
                    // The briefcase refuses this change.
                }
            }
        }
        return false;
    }

    private @Nullable Output writeWithField(Object probe, List<Field> ownerPath, Field field, @Nullable Object value) {
        try (UndoLog undoLog = new UndoLog()) {
            Object owner = probe;
            for (Field step : ownerPath) {
                owner = step.get(owner);
            }
            undoLog.setField(owner, field, value);
            return writeProbe(probe);
        } catch (IllegalAccessException | RuntimeException _) {
            return null;
        }
    }

    private Output writeProbe(Object probe) {
        BriefcaseWriter writer = new BriefcaseWriter(constants, context.limits.maxBriefcaseBytes());
        Class<?> failure = null;
        try {
            handlers.writeBriefcase(probe, writer);
        } catch (RuntimeException exception) {
            failure = exception.getClass();
        }
        return new Output(ByteBuffer.wrap(writer.toByteArray()), failure);
    }

    /** Containers are compared by size, because their elements may not define {@code equals}. */
    private static boolean isLost(@Nullable Object expected, @Nullable Object actual) {
        return switch (expected) {
            case null -> false;
            case Collection<?> elements ->
                elements.size() != (actual instanceof Collection<?> other ? other.size() : 0);
            case Map<?, ?> map -> map.size() != (actual instanceof Map<?, ?> other ? other.size() : 0);
            default ->
                (Scalars.isScalar(expected) || expected instanceof Enum) ? !expected.equals(actual) : actual == null;
        };
    }

    private List<Field> listFields(Class<?> briefcaseClass) {
        return fieldsByClass.computeIfAbsent(
                briefcaseClass,
                _ -> Stream.<Class<?>>iterate(briefcaseClass, loader::isOwnClass, Class::getSuperclass)
                        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                        .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                                && field.trySetAccessible())
                        .toList());
    }
}
