package io.postrider.core.mailbox;

import java.util.List;
import java.util.stream.Stream;

/**
 * Counts the effects of handlers that run again after a forced recovery. The lost history may have run the groups in any order,
 * so each of them may have emitted all of its effects.
 */
public record RepeatCounts(List<GroupCount> groups) {
    static final RepeatCounts NONE = new RepeatCounts(List.of());

    public record GroupCount(String group, long count) {}

    long getCount(String group) {
        return groups.stream()
                .filter(entry -> entry.group().equals(group))
                .mapToLong(GroupCount::count)
                .sum();
    }

    RepeatCounts addEffect(String group) {
        return new RepeatCounts(Stream.concat(
                        groups.stream().filter(entry -> !entry.group().equals(group)),
                        Stream.of(new GroupCount(group, getCount(group) + 1)))
                .toList());
    }
}
