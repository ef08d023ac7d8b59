package io.postrider.protocol.value;

import io.postrider.protocol.codec.LittleEndian;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A bounded cache from encoded key blocks to whatever a decoder derives from a shape. Not thread-safe. */
public final class ShapeCache<T> {
    private static final int MAX_KEY_BLOCK_BYTES = 1024;

    private final Function<ObjectShape, T> loader;
    private final @Nullable Entry<T>[] entries;

    private record Entry<T>(ObjectShape shape, T value) {}

    /** Creates a cache whose {@code capacity} is a power of two, at least 2. */
    @SuppressWarnings("unchecked")
    public ShapeCache(int capacity, Function<ObjectShape, T> loader) {
        this.loader = loader;
        entries = (Entry<T>[]) new Entry<?>[capacity];
    }

    T get(byte[] array, int offset, int length) {
        if (length > MAX_KEY_BLOCK_BYTES) {
            return loader.apply(ObjectShape.parseKeyBlock(array, offset, length));
        }
        // Two-way associative, so that two frequent shapes with one hash do not evict each other.
        int index = computeHash(array, offset, length) & (entries.length - 2);
        for (int way = 0; way < 2; way++) {
            Entry<T> entry = entries[index + way];
            if (entry != null && entry.shape.matchesKeyBlock(array, offset, length)) {
                return entry.value;
            }
        }
        ObjectShape shape = ObjectShape.parseKeyBlock(array, offset, length);
        T value = loader.apply(shape);
        entries[index + 1] = entries[index];
        entries[index] = new Entry<>(shape, value);
        return value;
    }

    private static int computeHash(byte[] array, int offset, int length) {
        long hash = length;
        if (length < Long.BYTES) {
            for (int index = 0; index < length; index++) {
                hash = (hash << 8) + array[offset + index];
            }
        } else {
            for (int index = 0; index < length - Long.BYTES; index += Long.BYTES) {
                hash = hash * 31 + LittleEndian.getLong(array, offset + index);
            }
            hash = hash * 31 + LittleEndian.getLong(array, offset + length - Long.BYTES);
        }
        return (int) HashCommon.murmurHash3(hash);
    }
}
