package io.postrider.script.jvm;

import io.postrider.core.mailbox.Briefcase;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.HeapGuard;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between the live and the stored briefcases of one handler instance. Its methods run handler code. */
final class BriefcaseCodec {
    /** Bounds the comparison of linked and cyclic objects. */
    private static final int MAX_OWNER_DEPTH = 3;

    private final HandlerGroup<Object> handlers;
    private final HandlerClassLoader loader;
    private final Constants constants;
    private final JavaContext context;
    private final BriefcaseReader reader;
    private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();

    BriefcaseCodec(HandlerGroup<Object> handlers, HandlerClassLoader loader, Constants constants, JavaContext context) {
        this.handlers = handlers;
        this.loader = loader;
        this.constants = constants;
        this.context = context;
        reader = new BriefcaseReader(constants);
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
                checkLostField(ownerPath, field, expected, restore);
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
            List<Field> ownerPath, Field field, @Nullable Object expected, Supplier<Object> restore) {
        if (affectsOutput(restore.get(), ownerPath, field, expected)) {
            return;
        }
        if (!loader.getWrittenFields().hasField(field)
                || (ownerPath.isEmpty() && !isElementIndex(field, expected, restore))) {
            throw new IllegalArgumentException("writeBriefcase and readBriefcase lose the field '"
                    + field.getName() + "' of "
                    + field.getDeclaringClass().getName()
                    + "; store it, or declare a cache or buffer as transient");
        }
    }

    private boolean affectsOutput(Object probe, List<Field> ownerPath, Field field, @Nullable Object expected) {
        byte[] before = writeBriefcase(probe).toByteArray();
        // An index that is written modulo a length gives the same bytes, but its successor does not.
        Object successor = switch (expected) {
            case Integer number -> (Object) (number + 1);
            case Long number -> (Object) (number + 1);
            case null, default -> expected;
        };
        return !Arrays.equals(before, writeWithField(probe, ownerPath, field, expected))
                || !Arrays.equals(before, writeWithField(probe, ownerPath, field, successor));
    }

    /** Returns whether {@code field} lacks an effect only because the elements that it selects are equal, or their count is 0. */
    private boolean isElementIndex(Field field, @Nullable Object expected, Supplier<Object> restore) {
        if (!(expected instanceof Integer || expected instanceof Long)) {
            return false;
        }
        // With the field itself as the count, nothing else is changed.
        return Stream.concat(Stream.of(field), listFields(restore.get().getClass()).stream())
                .filter(count -> count.getType() == int.class || count.getType() == long.class || count.equals(field))
                .anyMatch(count -> {
                    try {
                        Object uniform = restore.get();
                        Object distinct = restore.get();
                        if (!count.equals(field)) {
                            count.setInt(uniform, 1);
                            count.setInt(distinct, 1);
                        }
                        // Without distinct elements an index cannot be ruled out.
                        return !new DistinctElements(constants, this::listFields).tryOverwriteContainers(distinct)
                                || (affectsOutput(distinct, List.of(), field, expected)
                                        && !affectsOutput(uniform, List.of(), field, expected));
                    } catch (ReflectiveOperationException | RuntimeException _) {
                        return false;
                    }
                });
    }

    private byte @Nullable [] writeWithField(Object probe, List<Field> ownerPath, Field field, @Nullable Object value) {
        try {
            Object owner = probe;
            for (Field step : ownerPath) {
                owner = step.get(owner);
            }
            field.set(owner, value);
            return writeBriefcase(probe).toByteArray();
        } catch (IllegalAccessException | RuntimeException _) {
            return null;
        }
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
