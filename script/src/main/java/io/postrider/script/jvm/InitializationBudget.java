package io.postrider.script.jvm;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time by which runs of one code may exceed their time slices on one thread. A preemption discards classes and their
 * caches, so without it a slow initialization would start again for ever.
 */
final class InitializationBudget {
    private static final long BUDGET_NS = TimeUnit.SECONDS.toNanos(1);
    /** Bounds the share of its thread that looping code takes. */
    private static final long MIN_RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    private final AtomicLong remainingNs = new AtomicLong(BUDGET_NS);
    private long renewedAtNs = System.nanoTime();

    /** Called for each new set of classes. */
    void renewBudget() {
        if (System.nanoTime() - renewedAtNs > MIN_RENEWAL_INTERVAL_NS) {
            renewedAtNs = System.nanoTime();
            remainingNs.set(BUDGET_NS);
        }
    }

    boolean tryCharge(long durationNs) {
        return remainingNs.addAndGet(-durationNs) > 0;
    }
}
