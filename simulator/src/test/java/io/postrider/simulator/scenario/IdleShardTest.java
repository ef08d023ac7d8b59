package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.ShadowShard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleShardTest {
    private static final int SWEEP_PERIOD_MS = 1600;
    private static final int IDLE_CHANNEL_SWEEPS = 5;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSpec.ofMachines(3)
                    .withShardSettings(new ShardSettings(2000, 512, 4096, SWEEP_PERIOD_MS, 10_000, 64 << 20))
                    .withQueueLimits(1 << 20, 1 << 20, IDLE_CHANNEL_SWEEPS));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
    private final SendStream stream = scenario.openStream("rig");

    @Test
    void channelSurvivesBelowTheIdleLimitAndExpiresAboveIt() {
        for (int phaseIndex = 0; phaseIndex < 8; phaseIndex++) {
            scenario.scheduler.runFor(IDLE_CHANNEL_SWEEPS * SWEEP_PERIOD_MS - SWEEP_PERIOD_MS / 8);
            scenario.sendMessages(stream, 1);
            assertThat(stream.getFailure()).isNull();
        }

        scenario.scheduler.runFor((IDLE_CHANNEL_SWEEPS + 2) * SWEEP_PERIOD_MS + SWEEP_PERIOD_MS / 8);
        scenario.sendMessages(stream, 1);
        assertThat(stream.getFailure().code()).isEqualTo(ErrorCode.SENDER_EXPIRED);
    }

    @Test
    void writesOneEntryPerSweepPeriod() {
        ShadowShard shard = scenario.history.getShadow(mailbox.shardId);
        long startIndex = shard.getAppliedIndex();
        scenario.scheduler.runFor(3 * SWEEP_PERIOD_MS + SWEEP_PERIOD_MS / 2);
        assertThat(shard.getAppliedIndex() - startIndex).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 300, 450})
    void failsOverWithoutCallers(int delayMs) {
        Scenario idle = new Scenario(1, ClusterSpec.ofMachines(3));
        SimulatedMachine leader = idle.getMachine(0);
        int shardId = idle.createMailbox("rig", leader).shardId;
        idle.scheduler.runFor(12_000 + delayMs);

        leader.pause();
        idle.scheduler.runFor(1150);

        assertThat(idle.getLeaderMachine(shardId)).isNotSameAs(leader);
    }
}
