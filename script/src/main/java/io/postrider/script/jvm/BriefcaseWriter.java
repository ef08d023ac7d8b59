package io.postrider.script.jvm;

import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import io.postrider.script.jvm.TypeHint.Kind;
import io.postrider.script.worker.HeapGuard;
import io.postrider.script.worker.LimitExceededException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the values that clients read, and records the hints with which {@link BriefcaseReader} restores the objects. */
final class BriefcaseWriter extends ValueWriter {
    private final Constants constants;
    private final long maxByteCount;
    /** A null element is reserved for the alias hint of an object that has occurred once. */
    private final List<@Nullable TypeHint> hints = new ArrayList<>();

    private final IdentityHashMap<Object, Occurrence> firstOccurrences = new IdentityHashMap<>(2);
    private int aliasCount;
    /** Inside a constant, a class that cannot be restored is no error, because the constant's path restores it. */
    private int constantDepth;

    private long nextHeapCheckPosition = HeapGuard.BUDGET.getLargeResultBytes();

    private record Occurrence(int position, int hintIndex) {}

    BriefcaseWriter(Constants constants, long maxByteCount) {
        this.constants = constants;
        this.maxByteCount = maxByteCount;
    }

    List<TypeHint> getHints() {
        return hints.isEmpty()
                ? List.of()
                : hints.stream().filter(Objects::nonNull).toList();
    }

    @Override
    public ValueWriter reset() {
        hints.clear();
        firstOccurrences.clear();
        return super.reset();
    }

    @Override
    public ValueWriter writeValue(@Nullable Object value) {
        writeNested(value, 0);
        return this;
    }

    void checkSize() {
        if (getPosition() > maxByteCount) {
            throw new LimitExceededException(
                    "briefcase has at least " + getPosition() + " bytes; maxBriefcaseBytes is " + maxByteCount);
        }
        if (getPosition() > nextHeapCheckPosition) {
            HeapGuard.checkCodecSpace(getPosition());
            nextHeapCheckPosition = getPosition() + HeapGuard.BUDGET.getLargeResultBytes();
        }
    }

    private void writeNested(@Nullable Object value, int depth) {
        if (value == null || Scalars.isScalar(value)) {
            writeLeaf(value);
            checkSize();
        } else {
            writeObject(value, false, depth + 1);
        }
    }

    private void writeLeaf(@Nullable Object value) {
        if (value instanceof Long) {
            hints.add(new TypeHint(getPosition(), Kind.LONG, TypeHint.NO_ARGUMENT));
        } else if (value instanceof Double number) {
            if (Math.rint(number) == number) {
                hints.add(new TypeHint(getPosition(), Kind.DOUBLE, TypeHint.NO_ARGUMENT));
            }
        } else if (value instanceof String text) {
            if (constantDepth == 0 && constants.isLibraryString(text)) {
                hints.add(new TypeHint(getPosition(), Kind.INTERNED, TypeHint.NO_ARGUMENT));
            }
        } else if (value instanceof Instant instant
                ? instant.getNano() % 1_000_000 != 0 || Math.abs(instant.getEpochSecond()) >= 8_640_000_000_000L
                : value instanceof Number && !(value instanceof Integer || value instanceof BigInteger)) {
            recordHints(() -> hints.add(
                    new TypeHint(getPosition(), Kind.TEXT, BriefcaseReader.formatText(Objects.requireNonNull(value)))));
        }
        super.writeValue(value);
    }

    /** {@code isEntries} says that {@code object} is the map inside a {@link ValueMap}. */
    void writeObject(Object object, boolean isEntries, int depth) {
        if (depth > Values.MAX_DEPTH) {
            throw new IllegalArgumentException("briefcase is cyclic or its nesting depth exceeds " + Values.MAX_DEPTH);
        }
        checkSize();
        int position = getPosition();
        String constantPath = constants.findPath(object);
        if (constantPath != null) {
            hints.add(new TypeHint(position, Kind.HINTED_CONSTANT, constantPath));
            constantDepth++;
        } else {
            recordOccurrence(ContainerType.getStorage(object));
        }
        if (object instanceof ValueMap map) {
            hints.add(new TypeHint(position, Kind.VALUE_MAP, TypeHint.NO_ARGUMENT));
            writeObject(map.entries(), true, depth);
        } else if (object instanceof Map || object instanceof Collection) {
            writeContainer(object, isEntries, depth);
        } else {
            writeLeaf(object);
        }
        constantDepth -= constantPath == null ? 0 : 1;
    }

    /** An alias is written as a copy, so that every key and every hand-written reader stays self-contained. */
    private void recordOccurrence(Object object) {
        Occurrence first = firstOccurrences.putIfAbsent(object, new Occurrence(getPosition(), hints.size()));
        if (first == null) {
            hints.add(null);
            return;
        }
        TypeHint firstHint = hints.get(first.hintIndex);
        if (firstHint == null) {
            firstHint = new TypeHint(first.position, Kind.ALIAS, Integer.toString(aliasCount++));
            hints.set(first.hintIndex, firstHint);
        }
        hints.add(new TypeHint(getPosition(), Kind.ALIAS, firstHint.argument()));
    }

    private void writeContainer(Object container, boolean isEntries, int depth) {
        ContainerType type = recordHints(() -> recordContainerType(container));
        if (type != null && type.isView()) {
            writeObject(ContainerType.unwrapView(container), isEntries, depth);
            return;
        }
        if (container instanceof Collection<?> elements) {
            var _ = elements instanceof Set ? beginSet(elements.size()) : beginArray(elements.size());
            elements.forEach(element -> writeNested(element, depth));
        } else if (container instanceof Map<?, ?> map) {
            var _ = isEntries ? beginMap(map.size()) : beginObject(createShape(map));
            map.forEach((key, value) -> {
                if (isEntries) {
                    writeNested(key, depth);
                }
                writeNested(value, depth);
            });
        }
    }

    private @Nullable ContainerType recordContainerType(Object container) {
        ContainerType type = ContainerType.classify(container);
        if (type != null) {
            hints.add(new TypeHint(getPosition(), Kind.CONTAINER, type.name()));
            recordComparator(container);
        }
        return type;
    }

    /** Returns the result of {@code recorder}, or null without any hints if it refuses a class inside a constant. */
    private <T> @Nullable T recordHints(Supplier<@Nullable T> recorder) {
        int hintCount = hints.size();
        try {
            return recorder.get();
        } catch (IllegalArgumentException refusal) {
            if (constantDepth == 0) {
                throw refusal;
            }
            hints.subList(hintCount, hints.size()).clear();
            return null;
        }
    }

    private void recordComparator(Object container) {
        Comparator<?> comparator = switch (container) {
            case SortedSet<?> set -> set.comparator();
            case SortedMap<?, ?> map -> map.comparator();
            case PriorityQueue<?> queue -> queue.comparator();
            default -> null;
        };
        if (comparator != null) {
            String path = constants.findPath(comparator);
            if (path == null) {
                throw new IllegalArgumentException("a briefcase cannot restore the comparator of a "
                        + container.getClass().getName() + "; keep the comparator in a static final field");
            }
            hints.add(new TypeHint(getPosition(), Kind.COMPARATOR, path));
        }
    }

    private int getPosition() {
        return getOutput().getSize();
    }
}
