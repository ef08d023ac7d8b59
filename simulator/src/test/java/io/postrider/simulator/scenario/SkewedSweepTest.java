package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import org.junit.jupiter.api.Test;

class SkewedSweepTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    void moveToALaggingClockDoesNotRepeatASweep() {
        scenario.getMachine(1).getHost().setWallClockOffsetMs(-10_000);
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        // An idle shard would defer its sweeps.
        for (int index = 0; index < 2; index++) {
            scenario.createMailbox("busy/" + index, scenario.getMachine(index), "check");
            scenario.startTraffic(scenario.openStream("busy/" + index), 500_000);
        }
        long sweepMs = 120_000 + 60_000L * Sweeper.getBucket(rig.id) / Sweeper.BUCKET_COUNT;
        scenario.scheduler.runFor(sweepMs - 2000 - scenario.scheduler.getNowMs());
        scenario.openStream("rig");
        scenario.scheduler.runFor(4000);

        scenario.moveMailbox("rig", scenario.getMachine(1));

        scenario.scheduler.runFor(55_000);
        assertThat(rig.state.countRecentMessages()).isOne();
        scenario.scheduler.runFor(20_000);
        assertThat(rig.state.countRecentMessages()).isZero();
    }
}
