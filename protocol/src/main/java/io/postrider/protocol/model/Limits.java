package io.postrider.protocol.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The limits of a cluster. Its catalog has the current ones, and its cluster files those with which it was founded. */
public record Limits(
        int maxMessageBytes,
        int maxNestingDepth,
        int maxNameBytes,
        int maxBriefcaseBytes,
        int handlerTimeoutMs,
        long maxBacklogBytes,
        long maxOutboxBytes,
        int idleChannelMinutes) {
    public static final Limits DEFAULT =
            new Limits(4 << 20, 64, 256, 256 << 20, 1000, 1L << 30, 64L << 20, 7 * 24 * 60);

    private static final Limits MAXIMUM =
            new Limits(64 << 20, 256, 1024, 1 << 30, 3_600_000, 1L << 40, 1L << 40, 10_000_000);

    /** Accepted messages, params and names must stay deliverable. */
    private static final List<String> NON_DECREASING_NAMES =
            List.of("maxMessageBytes", "maxNestingDepth", "maxNameBytes");

    /** Returns the values by name, in the order of the components. */
    public Map<String, Long> toMap() {
        Map<String, Long> values = new LinkedHashMap<>();
        values.put("maxMessageBytes", (long) maxMessageBytes);
        values.put("maxNestingDepth", (long) maxNestingDepth);
        values.put("maxNameBytes", (long) maxNameBytes);
        values.put("maxBriefcaseBytes", (long) maxBriefcaseBytes);
        values.put("handlerTimeoutMs", (long) handlerTimeoutMs);
        values.put("maxBacklogBytes", maxBacklogBytes);
        values.put("maxOutboxBytes", maxOutboxBytes);
        values.put("idleChannelMinutes", (long) idleChannelMinutes);
        return values;
    }

    /** Throws {@link IllegalArgumentException} for an unknown name or a value out of range. */
    public Limits withValues(Map<String, Long> valuesByName) {
        Map<String, Long> maximums = MAXIMUM.toMap();
        Map<String, Long> values = toMap();
        valuesByName.forEach((name, value) -> {
            Long maximum = maximums.get(name);
            if (maximum == null) {
                throw new IllegalArgumentException(
                        "unknown limit '" + name + "'; expected one of " + maximums.keySet());
            }
            if (value < 1 || value > maximum) {
                throw new IllegalArgumentException(name + " is " + value + "; it must be from 1 to " + maximum);
            }
            values.put(name, value);
        });
        List<Long> list = List.copyOf(values.values());
        return new Limits(
                list.get(0).intValue(),
                list.get(1).intValue(),
                list.get(2).intValue(),
                list.get(3).intValue(),
                list.get(4).intValue(),
                list.get(5),
                list.get(6),
                list.get(7).intValue());
    }

    /** Returns those values that {@code other} does not have. */
    public Map<String, Long> listDifferences(Limits other) {
        Map<String, Long> values = toMap();
        values.entrySet().removeAll(other.toMap().entrySet());
        return values;
    }

    /** Throws {@link IllegalArgumentException} unless a cluster with these limits can change to {@code next}. */
    public void checkChange(Limits next) {
        Map<String, Long> changes = next.listDifferences(this);
        var _ = withValues(changes);
        if (next.handlerTimeoutMs != handlerTimeoutMs) {
            throw new IllegalArgumentException("handlerTimeoutMs cannot change, because each attached group has a copy;"
                    + " pass timeoutMs to attachGroup or replaceGroup");
        }
        for (String name : NON_DECREASING_NAMES) {
            long current = Objects.requireNonNull(toMap().get(name));
            if (changes.getOrDefault(name, current) < current) {
                throw new IllegalArgumentException(name + " is " + current + " and cannot fall to " + changes.get(name)
                        + ", because stored data may exceed that");
            }
        }
    }
}
