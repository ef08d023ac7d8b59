package io.postrider.script.jvm;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueType;
import io.postrider.script.jvm.TypeHint.Kind;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A reusable reader whose {@link #readValue} returns what {@link BriefcaseWriter#writeValue} was given. */
final class BriefcaseReader extends ValueReader {
    private static final Map<String, Function<String, Object>> PARSERS = Map.of(
            "Float", Float::valueOf,
            "Short", Short::valueOf,
            "Byte", Byte::valueOf,
            "BigDecimal", BigDecimal::new,
            "Instant", Instant::parse,
            "AtomicInteger", text -> new AtomicInteger(Integer.parseInt(text)),
            "AtomicLong", text -> new AtomicLong(Long.parseLong(text)));

    private final Constants constants;
    private Map<String, @Nullable Object> objectsByAlias = new HashMap<>();
    private List<TypeHint> hints = List.of();
    private int hintIndex;

    BriefcaseReader(Constants constants) {
        this.constants = constants;
    }

    /** Returns the argument of a {@link Kind#TEXT} hint. */
    static String formatText(Object value) {
        Class<?> type = value.getClass();
        if (!PARSERS.containsKey(type.getSimpleName()) || type.getClassLoader() != null) {
            throw new IllegalArgumentException(
                    "a briefcase cannot restore a " + type.getName() + "; store a Long, Double or BigDecimal");
        }
        return type.getSimpleName() + " " + value;
    }

    Object readBriefcase(byte[] value, List<TypeHint> valueHints, Function<ValueReader, Object> read) {
        hints = valueHints;
        hintIndex = 0;
        try {
            return read.apply(reset(value));
        } finally {
            hints = List.of();
            objectsByAlias = new HashMap<>();
            reset(Slice.EMPTY);
        }
    }

    @Override
    public @Nullable Object readValue() {
        int start = getPosition();
        if (hasHintBefore(Integer.MAX_VALUE)) {
            skipValue();
            int end = getPosition();
            reset(getArray(), start, getArray().length - start);
            if (hasHintBefore(end)) {
                return readNested();
            }
        }
        return super.readValue();
    }

    private @Nullable Object readNested() {
        if (!hasHintBefore(getPosition() + 1)) {
            return readContent();
        }
        TypeHint hint = hints.get(hintIndex++);
        return switch (hint.kind()) {
            case LONG -> readLong();
            case DOUBLE -> readDouble();
            case INTERNED -> readString().intern();
            case TEXT -> {
                skipValue();
                String[] parts = hint.getText().split(" ", 2);
                yield Objects.requireNonNull(PARSERS.get(parts[0])).apply(parts[1]);
            }
            case ALIAS -> readAlias(hint.getText(), this::readNested);
            case CONSTANT, HINTED_CONSTANT -> readAlias("constant " + hint.getText(), () -> readConstant(hint));
            case CONTAINER -> {
                Comparator<Object> comparator = readComparator();
                yield ContainerType.getByName(hint.getText()).convert().apply(readEntriesOrValue(), comparator);
            }
            case VALUE_MAP -> new ValueMap((Map<?, ?>) readEntriesOrValue());
            case COMPARATOR -> throw new MalformedDataException("a comparator hint has no container");
        };
    }

    /** The copy of a constant map is a {@link ValueMap} even where only its entries are expected. */
    private Object readEntriesOrValue() {
        Object value = Objects.requireNonNull(readNested());
        return value instanceof ValueMap map ? map.entries() : value;
    }

    private @Nullable Object readAlias(String alias, Supplier<@Nullable Object> readFirst) {
        if (objectsByAlias.containsKey(alias)) {
            skipValue();
        } else {
            objectsByAlias.put(alias, readFirst.get());
        }
        return objectsByAlias.get(alias);
    }

    /** After {@code replaceGroup}, a constant that the new code has changed or removed is a copy. */
    private @Nullable Object readConstant(TypeHint hint) {
        int start = getPosition();
        int startIndex = hintIndex;
        boolean hasHints = hint.kind() == Kind.HINTED_CONSTANT;
        boolean isEntries = peekType() == ValueType.MAP;
        Object copy = hasHints ? readNested() : super.readValue();
        Object constant = constants.findObject(hint.getText());
        if (constant == null) {
            return copy;
        }
        BriefcaseWriter writer = new BriefcaseWriter(constants, getPosition() - start);
        try {
            writer.writeObject(constant, isEntries && constant instanceof Map, 0);
        } catch (IllegalArgumentException _) {
            return copy;
        }
        byte[] encoded = writer.toByteArray();
        var _ = hasHintBefore(getPosition());
        boolean isEqual = Arrays.equals(encoded, 0, encoded.length, getArray(), start, getPosition())
                && (!hasHints
                        || listClasses(writer.getHints(), 0)
                                .equals(listClasses(hints.subList(startIndex, hintIndex), start)));
        return isEqual ? constant : copy;
    }

    /** Returns the hints that determine classes, with their positions from {@code start}. */
    private static List<String> listClasses(List<TypeHint> hints, int start) {
        return hints.stream()
                .filter(hint -> hint.kind() != Kind.ALIAS && hint.kind() != Kind.HINTED_CONSTANT)
                .map(hint -> (hint.position() - start) + " " + hint.kind() + " " + hint.getText())
                .toList();
    }

    @SuppressWarnings("unchecked")
    private @Nullable Comparator<Object> readComparator() {
        if (hintIndex == hints.size() || hints.get(hintIndex).kind() != Kind.COMPARATOR) {
            return null;
        }
        String path = hints.get(hintIndex++).getText();
        if (constants.findObject(path) instanceof Comparator<?> comparator) {
            return (Comparator<Object>) comparator;
        }
        throw new IllegalArgumentException("the briefcase needs the comparator " + path + ", which the code lacks");
    }

    private @Nullable Object readContent() {
        return switch (peekType()) {
            case ARRAY -> readElements(beginArray(), new ArrayList<>());
            case SET -> readElements(beginSet(), new LinkedHashSet<>());
            case MAP -> readEntries(beginMap(), _ -> readNested());
            case OBJECT -> {
                ObjectShape shape = beginObject();
                yield readEntries(shape.getKeyCount(), shape::getKey);
            }
            default -> super.readValue();
        };
    }

    private Object readElements(int count, Collection<@Nullable Object> elements) {
        for (int index = 0; index < count; index++) {
            elements.add(readNested());
        }
        return elements;
    }

    private Object readEntries(int count, IntFunction<@Nullable Object> readKey) {
        Map<@Nullable Object, @Nullable Object> entries = LinkedHashMap.newLinkedHashMap(count);
        for (int index = 0; index < count; index++) {
            entries.put(readKey.apply(index), readNested());
        }
        return entries;
    }

    /** Drops the hints of values that were skipped or read by another method. */
    private boolean hasHintBefore(int endPosition) {
        while (hintIndex < hints.size() && hints.get(hintIndex).position() < getPosition()) {
            hintIndex++;
        }
        return hintIndex < hints.size() && hints.get(hintIndex).position() < endPosition;
    }
}
