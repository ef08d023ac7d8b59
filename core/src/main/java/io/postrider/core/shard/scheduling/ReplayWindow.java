package io.postrider.core.shard.scheduling;

import io.postrider.core.context.ReplaySettings;
import io.postrider.core.shard.term.ShardCounters;

/**
 * The time since some runs became uncommitted, with the shard's counters at its start. Their increase bounds what a new leader repeats.
 *
 * @param periodCount the length of the window at its next deadline, in periods of {@code commitAgeMs}
 */
record ReplayWindow(int periodCount, long startRunCount, long startHandlerTimeMs, long startAcceptedBytes) {
    static ReplayWindow start(ShardCounters counters) {
        return new ReplayWindow(1, counters.handlerRuns, counters.handlerTimeMs, counters.acceptedBytes);
    }

    /** Returns whether the window stays within {@code settings} for another period at its mean rates. */
    boolean canExtend(ShardCounters counters, ReplaySettings settings) {
        long runCount = counters.handlerRuns - startRunCount;
        return periodCount < settings.maxPeriodCount()
                && runCount >= (long) periodCount * settings.minRunCount()
                && extrapolateTotal(runCount) <= settings.maxRunCount()
                && extrapolateTotal(counters.handlerTimeMs - startHandlerTimeMs) <= settings.maxHandlerTimeMs()
                && extrapolateTotal(counters.acceptedBytes - startAcceptedBytes) <= settings.maxAcceptedBytes();
    }

    ReplayWindow addPeriod() {
        return new ReplayWindow(periodCount + 1, startRunCount, startHandlerTimeMs, startAcceptedBytes);
    }

    private long extrapolateTotal(long total) {
        return total + total / periodCount;
    }
}
