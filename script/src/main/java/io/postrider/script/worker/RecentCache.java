package io.postrider.script.worker;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A thread-safe cache that evicts the least recently used entry. */
public final class RecentCache<K, V> {
    private final int capacity;
    private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);

    public RecentCache(int capacity) {
        this.capacity = capacity;
    }

    /** Runs {@code loader} without a lock, so threads that miss at the same time each load and then agree on one value. */
    public V get(K key, Supplier<V> loader) {
        V value = find(key);
        if (value != null) {
            return value;
        }
        V loaded = loader.get();
        synchronized (this) {
            value = Objects.requireNonNullElse(find(key), loaded);
            put(key, value);
            return value;
        }
    }

    public synchronized @Nullable V find(K key) {
        return entries.get(key);
    }

    public synchronized void put(K key, V value) {
        entries.put(key, value);
        if (entries.size() > capacity) {
            entries.pollFirstEntry();
        }
    }
}
