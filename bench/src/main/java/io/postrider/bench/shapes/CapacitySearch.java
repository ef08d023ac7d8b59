package io.postrider.bench.shapes;

import java.util.function.IntFunction;

/** Estimates a capacity: doubles the rate until it is not sustained, and repeats that rate while the throughput still rises. */
final class CapacitySearch {
    private static final int MAX_PROBE_COUNT = 30;
    /** Compilers raise the throughput of cold nodes in steps, so a few probes without a gain do not end the search. */
    private static final int MAX_PROBES_WITHOUT_GAIN = 4;

    private static final double MIN_GAIN = 1.1;

    /** The outcome of a few seconds at one rate. */
    record Probe(boolean sustained, long handledPerSecond) {}

    private CapacitySearch() {}

    /** Returns the highest throughput of any probe. */
    static int findCapacity(int initialRate, IntFunction<Probe> runProbe) {
        int rate = initialRate;
        long capacity = 0;
        int probesWithoutGain = 0;
        for (int count = 0; count < MAX_PROBE_COUNT && probesWithoutGain < MAX_PROBES_WITHOUT_GAIN; count++) {
            Probe probe = runProbe.apply(rate);
            probesWithoutGain =
                    probe.sustained() || probe.handledPerSecond() > capacity * MIN_GAIN ? 0 : probesWithoutGain + 1;
            capacity = Math.max(capacity, probe.handledPerSecond());
            rate *= probe.sustained() ? 2 : 1;
        }
        return Math.toIntExact(capacity);
    }
}
