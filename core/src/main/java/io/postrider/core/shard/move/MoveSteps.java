package io.postrider.core.shard.move;

import io.postrider.core.shard.term.Leadership;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** The time that one move spends in each of its steps at the source, for the node's log. */
final class MoveSteps {
    private final Leadership leadership;
    private final Map<String, Long> durationsMs = new LinkedHashMap<>();
    private final long startMs;
    private String step = "queue";
    private long stepStartMs;

    MoveSteps(Leadership leadership) {
        this.leadership = leadership;
        startMs = leadership.getMonotonicMs();
        stepStartMs = startMs;
    }

    void beginStep(String nextStep) {
        long nowMs = leadership.getMonotonicMs();
        durationsMs.merge(step, nowMs - stepStartMs, Long::sum);
        step = nextStep;
        stepStartMs = nowMs;
    }

    long getTotalMs() {
        return leadership.getMonotonicMs() - startMs;
    }

    /** Lists the steps that took any time, such as {@code reserve 12, depart 3}. */
    String formatDurations() {
        beginStep(step);
        return durationsMs.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .collect(Collectors.joining(", "));
    }
}
