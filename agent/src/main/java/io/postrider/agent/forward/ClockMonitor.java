package io.postrider.agent.forward;

import io.postrider.client.ClusterClock;
import java.util.concurrent.TimeUnit;

/** Compares the {@link AgentClock} with the cluster's clock as soon as a node answers, and periodically after that. */
final class ClockMonitor {
    private static final long RETRY_DELAY_MS = 500;
    private static final long CHECK_INTERVAL_MS = TimeUnit.SECONDS.toMillis(10);

    private final Forwarder forwarder;
    private final AgentClock clock;
    private boolean hasReportedLead;

    ClockMonitor(Forwarder forwarder, AgentClock clock) {
        this.forwarder = forwarder;
        this.clock = clock;
    }

    void measureError() {
        forwarder.link.runCall(
                client -> {
                    ClusterClock clusterClock = client.getClock();
                    clusterClock.setSource(clock::readClusterTimeMs);
                    return clusterClock.measureError();
                },
                this::applyMeasurement,
                _ -> scheduleMeasurement());
    }

    private void applyMeasurement(ClusterClock.Measurement measurement) {
        long errorMs = measurement.errorMs();
        if (!clock.isAligned() || measurement.hasMajority()) {
            if (errorMs > AgentClock.MAX_ERROR_MS || (errorMs < -AgentClock.MAX_ERROR_MS && !hasReportedLead)) {
                forwarder.log.printLine("the agent's clock is " + Math.abs(errorMs) + " ms "
                        + (errorMs > 0 ? "behind" : "ahead of") + " the cluster's, which it follows "
                        + (errorMs < 0 && clock.isAligned() ? "gradually" : "from now on"));
            }
            hasReportedLead = clock.isAligned() && errorMs < -AgentClock.MAX_ERROR_MS;
            forwarder.correctClock(errorMs);
        }
        scheduleMeasurement();
    }

    private void scheduleMeasurement() {
        var _ = forwarder.loop.schedule(clock.isAligned() ? CHECK_INTERVAL_MS : RETRY_DELAY_MS, this::measureError);
    }
}
