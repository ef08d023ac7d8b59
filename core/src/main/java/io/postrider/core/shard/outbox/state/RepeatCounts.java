package io.postrider.core.shard.outbox.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * Counts the effects of handlers that run again after a forced recovery. The lost history ran the events that the survivor has first, and
 * in order. It may have run the groups, and the later events of different senders and timers, in any order, so each of those has its own count.
 */
public record RepeatCounts(List<GroupCount> groups) {
    /** The source of the events that the survivor has. */
    public static final String SURVIVOR = "";

    /** The source of a commit with events of several sources. */
    public static final String MIXED = "*";

    public static final RepeatCounts NONE = new RepeatCounts(List.of());

    /** Any effect of a mixed commit may be new, and should not count. This bound ends the doubt of a cycle that never becomes idle. */
    private static final int UNCOUNTED_MIXED_EFFECT_COUNT = 1000;

    private static final int MAX_SOURCE_COUNT = 64;

    public record GroupCount(String group, long count, String source) {}

    /** Returns the number of effects that would have preceded the next one of {@code entry}'s group and source in the lost history. */
    public long countPredecessors(OutboxEntry entry) {
        String source = selectSource(entry);
        long uncountedCount = source.equals(MIXED) ? UNCOUNTED_MIXED_EFFECT_COUNT : 0;
        return getCount(entry.group(), SURVIVOR)
                + (source.equals(SURVIVOR) ? 0 : Math.max(0, getCount(entry.group(), source) - uncountedCount));
    }

    public RepeatCounts addEffect(OutboxEntry entry) {
        String source = selectSource(entry);
        return new RepeatCounts(Stream.concat(
                        groups.stream()
                                .filter(count -> !(count.group().equals(entry.group())
                                        && count.source().equals(source))),
                        Stream.of(new GroupCount(entry.group(), getCount(entry.group(), source) + 1, source)))
                .toList());
    }

    private String selectSource(OutboxEntry entry) {
        String source = entry.repeatSource();
        return source.equals(SURVIVOR) || groups.size() < MAX_SOURCE_COUNT || getCount(entry.group(), source) > 0
                ? source
                : MIXED;
    }

    private long getCount(String group, String source) {
        return groups.stream()
                .filter(count -> count.group().equals(group) && count.source().equals(source))
                .mapToLong(GroupCount::count)
                .sum();
    }
}
