package io.postrider.bench.usage;

import java.util.Comparator;
import java.util.List;

/**
 * One step of a run, with the time at which each participant finished it.
 *
 * @param startMs in Unix milliseconds
 */
public record RunPhase(String name, long startMs, List<Completion> completions) {
    public record Completion(String participant, long durationMs) {}

    public RunPhase {
        completions = completions.stream()
                .sorted(Comparator.comparingLong(Completion::durationMs))
                .toList();
    }

    public static RunPhase ofPeriod(String name, long startMs, long endMs) {
        return new RunPhase(name, startMs, List.of(new Completion("", endMs - startMs)));
    }

    /** Returns the participant with which {@code percent} of all had finished. */
    Completion getCompletion(int percent) {
        return completions.get(Math.ceilDiv(completions.size() * percent, 100) - 1);
    }

    Period getPeriodWithoutTail() {
        return new Period(startMs, startMs + getCompletion(90).durationMs());
    }
}
