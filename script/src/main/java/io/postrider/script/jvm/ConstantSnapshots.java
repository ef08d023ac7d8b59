package io.postrider.script.jvm;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The initial values of the mutable {@link Constants}. The small ones are compared after each run. All are compared before
 * another group runs, and before a commit.
 */
final class ConstantSnapshots {
    /** Bounds the comparisons after each run. */
    private static final int MAX_SMALL_VALUE_COUNT = 64;
    /** Arrays of primitives are compared with vector instructions. */
    private static final int PRIMITIVES_PER_VALUE = 16;

    private final List<Snapshot> smallSnapshots = new ArrayList<>();
    private final List<Snapshot> largeSnapshots = new ArrayList<>();
    private int smallValueCount;

    private record Snapshot(String path, BooleanSupplier isUnchanged) {}

    boolean isEmpty() {
        return smallSnapshots.isEmpty() && largeSnapshots.isEmpty();
    }

    boolean hasLargeSnapshots() {
        return !largeSnapshots.isEmpty();
    }

    boolean hasSmallChange() {
        return findChangedPath(smallSnapshots) != null;
    }

    @Nullable
    String findChangedPath() {
        String path = findChangedPath(smallSnapshots);
        return path != null ? path : findChangedPath(largeSnapshots);
    }

    void watchField(String path, Field field, @Nullable Object owner) {
        Object expected = Constants.readField(field, owner);
        addSnapshot(path, 1, () -> Scalars.areIdentical(Constants.readField(field, owner), expected));
    }

    /** {@code valueCount} estimates the cost of {@code readValue}. */
    void watchValue(String path, int valueCount, Supplier<Object> readValue) {
        Object expected = readValue.get();
        addSnapshot(path, valueCount, () -> expected.equals(readValue.get()));
    }

    void watchPrimitives(String path, Object array) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().getComponentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        addSnapshot(path, length / PRIMITIVES_PER_VALUE, () -> Objects.deepEquals(array, copy));
    }

    void watchElements(String path, Supplier<Object[]> readElements) {
        Object[] expected = readElements.get().clone();
        addSnapshot(path, expected.length, () -> areIdentical(expected, readElements.get()));
    }

    private void addSnapshot(String path, int valueCount, BooleanSupplier isUnchanged) {
        boolean isSmall = valueCount < MAX_SMALL_VALUE_COUNT - smallValueCount;
        smallValueCount += isSmall ? 1 + valueCount : 0;
        (isSmall ? smallSnapshots : largeSnapshots).add(new Snapshot(path, isUnchanged));
    }

    private static @Nullable String findChangedPath(List<Snapshot> snapshots) {
        for (int index = 0; index < snapshots.size(); index++) {
            if (!snapshots.get(index).isUnchanged.getAsBoolean()) {
                return snapshots.get(index).path;
            }
        }
        return null;
    }

    private static boolean areIdentical(Object[] expected, Object[] actual) {
        if (expected.length != actual.length) {
            return false;
        }
        for (int index = 0; index < expected.length; index++) {
            if (!Scalars.areIdentical(expected[index], actual[index])) {
                return false;
            }
        }
        return true;
    }
}
