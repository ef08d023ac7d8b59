package io.postrider.core.policy;

import io.postrider.protocol.rpc.Failure;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's latest refusals. They are not logged, and a late copy of a refused request must not be applied. */
public final class RecentRefusals<K> {
    /** Above the number of items that one client has in flight to a shard. */
    private static final int MAX_REFUSAL_COUNT = 4096;

    private final LinkedHashMap<K, Failure> failures = new LinkedHashMap<>();

    public @Nullable Failure findRefusal(K key) {
        return failures.get(key);
    }

    public void addRefusal(K key, Failure failure) {
        failures.put(key, failure);
        if (failures.size() > MAX_REFUSAL_COUNT) {
            failures.pollFirstEntry();
        }
    }
}
