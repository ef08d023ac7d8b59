package io.postrider.bench.usage;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Recent samples of cumulative counters. */
final class CounterHistory {
    private static final long RETENTION_MS = 3 * 3600_000L;

    private final NavigableMap<Long, Map<String, Long>> samples = new TreeMap<>();

    synchronized void addSample(long epochMs, Map<String, Long> counters) {
        samples.put(epochMs, Map.copyOf(counters));
        samples.headMap(epochMs - RETENTION_MS).clear();
    }

    /** Interpolates between samples. Returns nothing unless they cover {@code period}. */
    synchronized List<Usage.Rate> computeRates(Period period) {
        Map.Entry<Long, Map<String, Long>> last = samples.ceilingEntry(period.endMs());
        if (last == null || samples.floorKey(period.startMs()) == null || period.endMs() <= period.startMs()) {
            return List.of();
        }
        double seconds = (period.endMs() - period.startMs()) / 1000.0;
        return last.getValue().keySet().stream()
                .map(name -> new Usage.Rate(
                        name,
                        (interpolateCounter(name, period.endMs()) - interpolateCounter(name, period.startMs()))
                                / seconds))
                .toList();
    }

    private double interpolateCounter(String name, long epochMs) {
        Map.Entry<Long, Map<String, Long>> before = samples.floorEntry(epochMs);
        Map.Entry<Long, Map<String, Long>> after = samples.ceilingEntry(epochMs);
        long start = before.getValue().getOrDefault(name, 0L);
        long increase = after.getValue().getOrDefault(name, 0L) - start;
        return start + (double) increase * (epochMs - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
    }
}
