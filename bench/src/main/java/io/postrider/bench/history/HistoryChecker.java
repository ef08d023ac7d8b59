package io.postrider.bench.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks a recorded history against the promises P1 to P5. This package uses no other part of Postrider. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /**
     * The outcome of a check.
     *
     * @param violations for each promise, its first violations, or an empty list if it holds
     * @param eventCounts the size of the history by event type
     */
    public record Findings(Map<String, List<String>> violations, Map<String, Long> eventCounts) {}

    public static Findings checkFile(Path file) {
        try (MappingIterator<JsonNode> lines =
                new ObjectMapper().readerFor(JsonNode.class).readValues(file.toFile())) {
            JsonNode header = lines.hasNextValue() ? lines.nextValue() : null;
            if (header == null
                    || header.path("version").asInt() != 1
                    || header.path("groups").isEmpty()) {
                throw new IllegalArgumentException(file + " does not start with the header of a version 1 history");
            }
            List<String> groups =
                    header.path("groups").valueStream().map(JsonNode::asText).toList();
            Map<String, PromiseCheck> checks = Map.of(
                    "P1", new DurabilityCheck(groups),
                    "P2", new OrderCheck(),
                    "P3", new AtomicCommitCheck(),
                    "P4", new OwnershipCheck(groups),
                    "P5", new SendOutcomeCheck());
            Findings findings = new Findings(new TreeMap<>(), new TreeMap<>());
            while (lines.hasNextValue()) {
                Event event = Event.fromJson(lines.nextValue());
                findings.eventCounts().merge(event.type(), 1L, Long::sum);
                checks.values().forEach(check -> check.checkEvent(event));
            }
            checks.forEach((promise, check) -> {
                check.checkEnd();
                findings.violations().put(promise, check.listViolations());
            });
            return findings;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
