package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds code whose runs are slow, although each is too short to be preempted. The watchdog's tick samples tasks in
 * proportion to their duration, and only the sampled code is timed, until its tasks prove fast.
 */
final class SlowCodeDetector {
    private static final long SLOW_RUN_NS = TimeUnit.MICROSECONDS.toNanos(200);
    /** A pause of the process lengthens only one task. */
    private static final int MIN_SLOW_TASKS = 3;
    /** Each task counts for at most its share of this. */
    private static final long MIN_SLOW_NS = TimeUnit.MILLISECONDS.toNanos(12);
    /** The ticks in other code after which the suspect is assumed to have stopped running. */
    private static final int MAX_MISSED_TICKS = 16;

    private final LongSupplier nanoClock;
    private @Nullable String suspectCodeHash;
    private long taskStartNs;
    private long slowNs;
    /** The time by which the timed runs exceeded the threshold, which lets slow code have a few fast runs. */
    private long excessNs;

    private int missedTickCount;
    private boolean timing;

    SlowCodeDetector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void beginTask(GroupDefinition definition) {
        timing = suspectCodeHash != null && suspectCodeHash.equals(definition.codeHash());
        if (timing) {
            taskStartNs = nanoClock.getAsLong();
        }
    }

    /** Returns whether the task completes the evidence that its code is slow. */
    boolean endTask(GroupDefinition definition, int runCount, boolean hasTicked) {
        if (timing && runCount > 0) {
            long elapsedNs = nanoClock.getAsLong() - taskStartNs;
            missedTickCount = 0;
            slowNs += Math.min(elapsedNs, MIN_SLOW_NS / MIN_SLOW_TASKS);
            excessNs += Math.min(elapsedNs - runCount * SLOW_RUN_NS, 2 * SLOW_RUN_NS);
            if (excessNs < 0 || slowNs >= MIN_SLOW_NS) {
                suspectCodeHash = null;
                return excessNs >= 0;
            }
        } else if (hasTicked && (suspectCodeHash == null || ++missedTickCount > MAX_MISSED_TICKS)) {
            suspectCodeHash = definition.codeHash();
            slowNs = 0;
            excessNs = 0;
            missedTickCount = 0;
        }
        return false;
    }
}
