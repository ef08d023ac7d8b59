package io.postrider.simulator.harness;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts the situations that simulations reached, as evidence that a passing run tested them. */
public final class Coverage {
    private final Map<String, Long> counts = new HashMap<>();

    public void count(String situation) {
        counts.merge(situation, 1L, Long::sum);
    }

    public long getCount(String situation) {
        return counts.getOrDefault(situation, 0L);
    }

    public void addAll(Coverage other) {
        other.counts.forEach((situation, count) -> counts.merge(situation, count, Long::sum));
    }

    public Map<String, Long> getSortedCounts() {
        return new TreeMap<>(counts);
    }
}
