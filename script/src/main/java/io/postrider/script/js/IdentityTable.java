package io.postrider.script.js;

import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** The objects that an encoder has visited, with their positions. A linear search serves the usual few objects. */
final class IdentityTable {
    static final int ABSENT = -1;

    private static final int LINEAR_CAPACITY = 16;

    private final @Nullable Object[] objects = new Object[LINEAR_CAPACITY];
    private final int[] positions = new int[LINEAR_CAPACITY];
    private int count;
    private @Nullable IdentityHashMap<Object, Integer> overflow;

    /** Returns the earlier position of {@code object}, or records {@code position} and returns {@link #ABSENT}. */
    int putIfAbsent(Object object, int position) {
        for (int index = 0; index < count; index++) {
            if (objects[index] == object) {
                return positions[index];
            }
        }
        if (count < LINEAR_CAPACITY) {
            objects[count] = object;
            positions[count++] = position;
            return ABSENT;
        }
        if (overflow == null) {
            overflow = new IdentityHashMap<>();
        }
        Integer earlierPosition = overflow.putIfAbsent(object, position);
        return earlierPosition == null ? ABSENT : earlierPosition;
    }

    void clear() {
        Arrays.fill(objects, 0, count, null);
        count = 0;
        overflow = null;
    }
}
