package io.postrider.bench.usage;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The moves, elections and rounds of balancing that the nodes of all machines have logged. */
final class ShardEvents {
    private static final Pattern MOVE = Pattern.compile(": moved '(.*)' to shard \\d+ in \\d+ ms: (.*)");

    /** A part of each kind's message, by the kind's name. */
    private static final Map<String, String> MARKERS = new TreeMap<>(Map.of(
            "elected", ": elected leader",
            "transferred", "transferring leadership",
            "leaderSilent", "is silent",
            "balanced", " mailboxes to shards"));

    private final List<Event> events;

    private record Event(String machine, LogLine line) {}

    /** {@code steps} are those of the source, with their durations in milliseconds. */
    record LoggedMove(String source, String steps) {}

    ShardEvents(UsageSource source, Period period) {
        Map<String, CompletableFuture<List<LogLine>>> answers = new TreeMap<>();
        source.listMachines().forEach(machine -> answers.put(machine, source.fetchLog(machine, period)));
        events = answers.entrySet().stream()
                .flatMap(answer -> answer.getValue().join().stream().map(line -> new Event(answer.getKey(), line)))
                .sorted(Comparator.comparingLong(event -> event.line().epochMs()))
                .toList();
    }

    Optional<LoggedMove> findMove(String mailbox, Period period) {
        for (Event event : selectEvents(period).toList()) {
            Matcher match = MOVE.matcher(event.line().message());
            if (match.find() && match.group(1).equals(mailbox)) {
                return Optional.of(new LoggedMove(event.machine(), match.group(2)));
            }
        }
        return Optional.empty();
    }

    Map<String, Long> countKinds(Period period) {
        Map<String, Long> counts = new TreeMap<>();
        MARKERS.forEach((kind, marker) -> counts.put(
                kind,
                selectEvents(period)
                        .filter(event -> event.line().message().contains(marker))
                        .count()));
        return counts;
    }

    /** Lists the events of {@code machines} other than moves, each with its time in seconds from {@code originMs}. */
    String formatEvents(Set<String> machines, Period period, long originMs) {
        return selectEvents(period)
                .filter(event -> machines.contains(event.machine()))
                .flatMap(event -> MARKERS.entrySet().stream()
                        .filter(kind -> event.line().message().contains(kind.getValue()))
                        .map(kind -> event.machine() + " " + kind.getKey() + " at "
                                + Math.rint((event.line().epochMs() - originMs) / 100.0) / 10))
                .distinct()
                .collect(Collectors.joining(", "));
    }

    private Stream<Event> selectEvents(Period period) {
        return events.stream().filter(event -> period.containsTime(event.line().epochMs()));
    }
}
