package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.simulator.environment.SimulatedLoop;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** The traffic behind {@code planMoves} ages at the same rate whichever leaders sweep the mailbox. */
class TrafficRetentionTest {
    private static final int SWEEP_PERIOD_MS = 8000;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSpec.ofMachines(3)
                    .withShardSettings(new ShardSettings(2000, 512, 4096, SWEEP_PERIOD_MS, 10_000, 64 << 20)));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
    private final SendStream stream = scenario.openSender(null).getStream("rig");

    @Test
    void movesNeitherShortenNorStopTheAging() {
        int roundCount = 40;
        long totalRetentionMs = 0;
        for (int round = 0; round < roundCount; round++) {
            long[] sweepCount = {0};
            long retentionMs = measureRetentionMs(stepIndex -> {
                // A mailbox that is between two shards misses the sweep, so only the sweeps between moves count.
                scenario.moveMailbox("rig", scenario.getMachine(stepIndex % 3));
                long sweepNumber = getSweepNumber();
                scenario.scheduler.runFor(300);
                sweepCount[0] += getSweepNumber() - sweepNumber;
            });
            assertThat(retentionMs).isGreaterThanOrEqualTo(SWEEP_PERIOD_MS);
            assertThat(sweepCount[0]).isLessThanOrEqualTo(2);
            totalRetentionMs += retentionMs;
        }
        // Slow moves would overlap most sweeps, which sweepCount omits.
        assertThat(totalRetentionMs / roundCount).isLessThanOrEqualTo(2L * SWEEP_PERIOD_MS);
    }

    @Test
    void failoversDoNotShortenTheAging() {
        for (int round = 0; round < 6; round++) {
            int failoverIndex = 2 * round;
            long retentionMs = measureRetentionMs(stepIndex -> {
                if (stepIndex == failoverIndex) {
                    SimulatedMachine leader = scenario.getLeaderMachine(mailbox.shardId);
                    leader.kill();
                    leader.start();
                }
                // An entry makes the shard apply its deferred sweeps.
                scenario.cluster.await(scenario.operator.setController(ControllerScope.ofMailbox("rig"), null));
                scenario.scheduler.runFor(300);
            });
            assertThat(retentionMs).isGreaterThanOrEqualTo(SWEEP_PERIOD_MS);
        }
    }

    @Test
    void lateSweepDoesNotShortenTheAging() {
        int slotMs = SWEEP_PERIOD_MS / Sweeper.BUCKET_COUNT;
        scenario.sendMessages(stream, 1);
        scenario.createMailbox("busy", scenario.getMachine(0));
        scenario.startTraffic(scenario.openStream("busy"), 20_000);
        scenario.scheduler.runFor(2 * SWEEP_PERIOD_MS);
        long sweepNumber = getSweepNumber();
        while (getSweepNumber() == sweepNumber) {
            scenario.scheduler.runFor(1);
        }
        scenario.scheduler.runFor(SWEEP_PERIOD_MS - 50);
        // The slot begins, and its timer is as late as after a stall of the event loop.
        scenario.getMachine(0).getHost().setWallClockOffsetMs(slotMs - 50);
        long startMs = scenario.scheduler.getNowMs();
        scenario.sendMessages(stream, 1);

        while (hasTraffic()) {
            scenario.scheduler.runFor(20);
        }

        assertThat(scenario.scheduler.getNowMs() - startMs).isGreaterThanOrEqualTo(SWEEP_PERIOD_MS);
    }

    /** Sends one message shortly before a sweep, and repeats {@code step} until the mailbox reports no traffic. */
    private long measureRetentionMs(IntConsumer step) {
        scenario.scheduler.runFor(SWEEP_PERIOD_MS * 3 / 4);
        long startMs = scenario.scheduler.getNowMs();
        scenario.sendMessages(stream, 1);
        for (int stepIndex = 0; hasTraffic(); stepIndex++) {
            assertThat(stepIndex).isLessThan(200);
            step.accept(stepIndex);
        }
        return scenario.scheduler.getNowMs() - startMs;
    }

    /** Returns a number that rises whenever a sweep of the mailbox is due. */
    private long getSweepNumber() {
        long phaseMs = (long) Sweeper.getBucket(mailbox.id) * SWEEP_PERIOD_MS / Sweeper.BUCKET_COUNT;
        return (SimulatedLoop.START_WALL_CLOCK_MS + scenario.scheduler.getNowMs() - phaseMs) / SWEEP_PERIOD_MS;
    }

    private boolean hasTraffic() {
        return !scenario.cluster
                .await(scenario.operator.describeMailbox("rig"))
                .orElseThrow()
                .description()
                .traffic()
                .isEmpty();
    }
}
