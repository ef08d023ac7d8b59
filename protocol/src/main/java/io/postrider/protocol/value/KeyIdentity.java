package io.postrider.protocol.value;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates collections that compare their keys as JavaScript does: objects by identity, and other values by content. */
final class KeyIdentity implements Hash.Strategy<@Nullable Object> {
    /** Numbers in order of first use, because identity hash codes differ from one simulation to the next. */
    private final IdentityHashMap<Object, Integer> hashCodes = new IdentityHashMap<>();

    Set<@Nullable Object> createSet() {
        return new ObjectLinkedOpenCustomHashSet<>(0, this);
    }

    Map<@Nullable Object, @Nullable Object> createMap() {
        return new Object2ObjectLinkedOpenCustomHashMap<>(0, this);
    }

    @Override
    public synchronized int hashCode(@Nullable Object key) {
        return key == null || isScalar(key)
                ? Objects.hashCode(key)
                : hashCodes.computeIfAbsent(key, _ -> hashCodes.size());
    }

    @Override
    public boolean equals(@Nullable Object first, @Nullable Object second) {
        return first == second || (first != null && isScalar(first) && first.equals(second));
    }

    private static boolean isScalar(Object key) {
        return key instanceof String || key instanceof Number || key instanceof Boolean;
    }
}
