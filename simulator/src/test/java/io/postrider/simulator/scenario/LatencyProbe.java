package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.history.SendStream;

/** Keeps a stream busy, and measures in simulated time for how long its oldest message has been unanswered. */
final class LatencyProbe {
    private static final int PERIOD_MS = 10;

    private final Scenario scenario;
    private final SendStream stream;

    LatencyProbe(Scenario scenario, SendStream stream) {
        this.scenario = scenario;
        this.stream = stream;
        scenario.startTraffic(stream, PERIOD_MS * 1000);
    }

    long measureMaxLatencyMs(long durationMs) {
        long maxLatencyMs = 0;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += PERIOD_MS) {
            scenario.scheduler.runFor(PERIOD_MS);
            maxLatencyMs = Math.max(maxLatencyMs, (long) PERIOD_MS * stream.getUnansweredCount());
        }
        assertThat(stream.getFailure()).isNull();
        return maxLatencyMs;
    }
}
