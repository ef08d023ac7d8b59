package io.postrider.simulator.harness;

import io.postrider.simulator.environment.Scheduler;

/** A random simulation that its seed determines. */
public interface SeededRun {
    Scheduler getScheduler();

    Coverage getCoverage();

    /** Throws a {@code Violation}, or whatever the production code throws, at the first failure. */
    void run();
}
