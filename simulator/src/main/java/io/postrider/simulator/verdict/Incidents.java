package io.postrider.simulator.verdict;

import io.postrider.protocol.model.Uncertainty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The true intervals in which the manual lets a mailbox wait, or mark its expirations. */
final class Incidents {
    private final List<Incident> incidents = new ArrayList<>();

    /** {@code mark} is {@code NONE} for a delay. {@code mailbox} is where it arises, or null for everywhere. */
    private record Incident(Uncertainty mark, @Nullable String mailbox, long startMs, long endMs) {
        boolean affects(Predicate<String> isUpstream) {
            return mailbox == null || isUpstream.test(mailbox);
        }
    }

    void recordDelay(@Nullable String mailbox, long startMs, long endMs) {
        recordMarkCause(Uncertainty.NONE, mailbox, startMs, endMs);
    }

    void recordMarkCause(Uncertainty mark, @Nullable String mailbox, long startMs, long endMs) {
        incidents.add(new Incident(mark, mailbox, startMs, endMs));
    }

    boolean hasMarkCause(Uncertainty mark, Predicate<String> isUpstream, long startMs, long endMs) {
        return incidents.stream()
                .anyMatch(incident -> incident.mark() == mark
                        && incident.affects(isUpstream)
                        && incident.startMs() <= endMs
                        && incident.endMs() >= startMs);
    }

    /** Returns the end of the first interval of {@code durationMs} from {@code timeMs} on that has no delay. */
    long findDeadlineMs(Predicate<String> isUpstream, long timeMs, long durationMs) {
        incidents.sort(Comparator.comparingLong(Incident::startMs));
        long deadlineMs = timeMs + durationMs;
        for (Incident incident : incidents) {
            if (incident.mark() == Uncertainty.NONE
                    && incident.startMs() <= deadlineMs
                    && incident.affects(isUpstream)) {
                deadlineMs = Math.max(deadlineMs, incident.endMs() + durationMs);
            }
        }
        return deadlineMs;
    }
}
