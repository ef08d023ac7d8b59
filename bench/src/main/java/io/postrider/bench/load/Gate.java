package io.postrider.bench.load;

import java.util.ArrayList;
import java.util.List;

/** Collects the violations that make a run inexact. Thread-safe. */
public final class Gate {
    private static final int MAX_DESCRIPTIONS = 20;

    private final List<String> descriptions = new ArrayList<>();

    public synchronized void addViolation(String description) {
        if (descriptions.size() < MAX_DESCRIPTIONS) {
            descriptions.add(description);
            Progress.printLine("violation: %s", description);
        }
    }

    /** Returns the first violations. */
    public synchronized List<String> listViolations() {
        return List.copyOf(descriptions);
    }

    public synchronized boolean isExact() {
        return descriptions.isEmpty();
    }
}
