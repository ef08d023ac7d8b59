package io.postrider.script.jvm;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a probe until it is closed. A cache of the group may hold the probe's objects, so no change may last. */
final class UndoLog implements AutoCloseable {
    private final ArrayDeque<Action> actions = new ArrayDeque<>();

    private interface Action {
        void undoChange() throws IllegalAccessException;
    }

    void setField(Object owner, Field field, @Nullable Object value) throws IllegalAccessException {
        Object previous = field.get(owner);
        field.set(owner, value);
        actions.push(() -> field.set(owner, previous));
    }

    /** Call it before the elements of {@code array} change. */
    void saveArray(Object array) {
        int length = Array.getLength(array);
        Object previous = Array.newInstance(array.getClass().getComponentType(), length);
        System.arraycopy(array, 0, previous, 0, length);
        actions.push(() -> System.arraycopy(previous, 0, array, 0, length));
    }

    void setElements(List<@Nullable Object> list, @Nullable Object[] elements) {
        Object[] previous = list.toArray();
        // It also repairs a list that has rejected only some of the elements.
        actions.push(() -> replaceElements(list, previous));
        replaceElements(list, elements);
    }

    private static void replaceElements(List<@Nullable Object> list, @Nullable Object[] elements) {
        var remaining = Arrays.asList(elements).iterator();
        list.replaceAll(_ -> remaining.next());
    }

    @Override
    public void close() throws IllegalAccessException {
        while (!actions.isEmpty()) {
            try {
                actions.pop().undoChange();
            } catch (RuntimeException _) {
                // The list has refused the change too.
            }
        }
    }
}
