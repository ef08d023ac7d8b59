package io.postrider.script.v8;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds code whose runs are slow, although each is too short to be preempted. Ticks sample code in proportion to its time,
 * so the time of a tick, divided by the code's runs since its previous sample, estimates the duration of one run.
 */
final class SlowCodeSampler {
    private static final long SLOW_RUN_NS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(WorkerProtocol.TICK_MS);
    private static final int RUN_COUNT_MASK = (1 << 30) - 1;
    private static final int MAX_CODE_COUNT = 256;

    private final Map<Integer, Evidence> evidenceByCodeId = new HashMap<>();

    /** {@code excessNs} is the time by which the code's recent runs exceeded the threshold. */
    private record Evidence(int runCount, long excessNs) {}

    /** Returns whether the sample completes the evidence that the code is slow, which takes at least three. */
    boolean addSample(int codeId, int runCount, long elapsedNs) {
        Evidence previous = evidenceByCodeId.getOrDefault(codeId, new Evidence(0, 0));
        long allowedNs = SLOW_RUN_NS * ((runCount - previous.runCount) & RUN_COUNT_MASK);
        long excessNs = Math.max(0, previous.excessNs + Math.min(elapsedNs, TICK_NS) - allowedNs);
        boolean isSlow = excessNs > 2 * TICK_NS;
        if (evidenceByCodeId.size() == MAX_CODE_COUNT) {
            evidenceByCodeId.clear();
        }
        evidenceByCodeId.put(codeId, new Evidence(runCount, isSlow ? 0 : excessNs));
        return isSlow;
    }
}
