package io.postrider.core.shard.timer.state;

/**
 * Finds a group that cannot keep up with its timers, whose messages would starve. Lateness alone does not show that: after a fault, or
 * with a buffered device, a group is late and catches up, and must run the same periods as without the delay.
 */
final class TimerPace {
    private static final int MAX_LATENESS_MS = 250;

    /** One stall counts only this much, so the lateness must grow over several tasks. */
    private static final int MAX_GROWTH_PER_TASK_MS = 50;

    /** After this time without a task, the group has waited for its input and not for its worker. */
    private static final int IDLE_MS = 1000;

    /** The shortest step between the expirations of such a group, each of which can cost it a batch of its worker. */
    private static final int MIN_STEP_MS = 100;

    // The duration of one run in each of the last two tasks. A single slow one may be a pause of the worker.
    private long lastRunMs;
    private long earlierRunMs;

    private long lastEndMs;
    private long lastLatenessMs;
    private long growthMs;

    /** Returns the least time between an expiration of the task that starts at {@code nowMs} and a timer that it sets or repeats. */
    long beginTask(long nowMs, long firstDueMs, long uploadAgeMs) {
        long latenessMs = nowMs - firstDueMs;
        // An upload is late by design. A reading that has arrived since the last task shows that the group has waited
        // for it.
        if (latenessMs <= MAX_LATENESS_MS || nowMs - lastEndMs > Math.min(IDLE_MS, uploadAgeMs)) {
            growthMs = 0;
        } else if (growthMs < MAX_LATENESS_MS) {
            growthMs = Math.max(0, growthMs + Math.min(latenessMs - lastLatenessMs, MAX_GROWTH_PER_TASK_MS));
        }
        lastLatenessMs = latenessMs;
        lastEndMs = nowMs;
        return growthMs < MAX_LATENESS_MS ? 1 : Math.max(MIN_STEP_MS, 2 * Math.min(lastRunMs, earlierRunMs));
    }

    void completeTask(int runCount, long durationMs) {
        earlierRunMs = lastRunMs;
        lastRunMs = durationMs / Math.max(1, runCount);
        lastEndMs += durationMs;
    }
}
