package io.postrider.bench.history;

import java.util.ArrayList;
import java.util.List;

/** Checks a history against one promise. */
abstract class PromiseCheck {
    private static final int MAX_VIOLATION_COUNT = 3;

    private final List<String> violations = new ArrayList<>();

    /** Called for each event, in the order of the file. */
    abstract void checkEvent(Event event);

    /** Called after the last event. */
    void checkEnd() {}

    final void addViolation(String description) {
        if (violations.size() < MAX_VIOLATION_COUNT) {
            violations.add(description);
        }
    }

    final List<String> listViolations() {
        return List.copyOf(violations);
    }
}
