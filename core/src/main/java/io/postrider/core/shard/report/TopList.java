package io.postrider.core.shard.report;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Retains the greatest {@code maxCount} of the added items. */
final class TopList<T> {
    private final int maxCount;
    private final Comparator<T> comparator;
    private final PriorityQueue<T> items;

    TopList(int maxCount, Comparator<T> comparator) {
        this.maxCount = maxCount;
        this.comparator = comparator;
        items = new PriorityQueue<>(comparator);
    }

    void addItem(T item) {
        if (items.size() < maxCount) {
            items.add(item);
        } else if (comparator.compare(item, items.element()) > 0) {
            items.remove();
            items.add(item);
        }
    }

    /** Returns the greatest first. */
    List<T> listItems() {
        return items.stream().sorted(comparator.reversed()).toList();
    }
}
