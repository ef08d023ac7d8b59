package io.postrider.core.shard.group;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Marks the code that has recently caused incidents of one kind. */
final class CodeIncidents {
    private final LongSupplier clockMs;
    private final int minCount;
    private final long windowMs;
    private final long durationMs;
    private final Map<String, History> historyByCodeHash = new HashMap<>();

    private record History(int count, long expiryMs) {}

    /** After {@code minCount} incidents at most {@code windowMs} apart, code is marked until {@code durationMs} after its last. */
    CodeIncidents(LongSupplier clockMs, int minCount, long windowMs, long durationMs) {
        this.clockMs = clockMs;
        this.minCount = minCount;
        this.windowMs = windowMs;
        this.durationMs = durationMs;
    }

    boolean isEmpty() {
        return historyByCodeHash.isEmpty();
    }

    void addIncident(String codeHash) {
        addIncidents(codeHash, 1);
    }

    void addIncidents(String codeHash, int addedCount) {
        long nowMs = clockMs.getAsLong();
        removeExpired();
        History history = historyByCodeHash.get(codeHash);
        int count = Math.min(minCount, (history == null ? 0 : history.count) + addedCount);
        historyByCodeHash.put(codeHash, new History(count, nowMs + (count == minCount ? durationMs : windowMs)));
    }

    void removeExpired() {
        if (!isEmpty()) {
            long nowMs = clockMs.getAsLong();
            historyByCodeHash.values().removeIf(history -> history.expiryMs <= nowMs);
        }
    }

    boolean isMarked(String codeHash) {
        History history = historyByCodeHash.get(codeHash);
        return history != null && history.count == minCount && history.expiryMs > clockMs.getAsLong();
    }
}
