package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerRuntime;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    @Test
    void timeSliceGrowsWithTheHandOffButNotWithSlowHandlers() {
        Scenario scenario = new Scenario(1, Scenario.createSpec(3));
        HandlerRuntime handlers = scenario.cluster.getHandlers();
        handlers.setBehavior(run -> run.setDurationMs(15));
        scenario.createMailbox("busy", scenario.getMachine(0), "group");
        scenario.startTraffic(scenario.openStream("busy"), 10_000);
        scenario.scheduler.runFor(1000);
        // Some simulated loops have a batch interval of 20 ms.
        assertThat(handlers.getLongestTimeSliceMs()).isLessThanOrEqualTo(20);

        handlers.setBehavior(_ -> {});
        handlers.setFaults(new EngineFaults(0, 0, 0, 500_000));
        scenario.scheduler.runFor(10_000);

        assertThat(handlers.getLongestTimeSliceMs()).isBetween(21, 100);
        scenario.finishAndCheck();
    }
}
