package io.postrider.core.collection;

import java.util.ArrayList;
import java.util.List;

/** Updates of the short, usually empty lists of a mailbox, which take no memory while empty. */
public final class ImmutableLists {
    private ImmutableLists() {}

    public static <T> List<T> append(List<T> list, T element) {
        List<T> copy = new ArrayList<>(list);
        copy.add(element);
        return List.copyOf(copy);
    }

    public static <T> List<T> remove(List<T> list, T element) {
        List<T> copy = new ArrayList<>(list);
        copy.remove(element);
        return List.copyOf(copy);
    }
}
