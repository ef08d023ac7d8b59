package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    @Test
    void windowShrinksToWhatAFullBacklogAccepts() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(2000, 1 << 20, 1000));
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SendStream stream = scenario.openStream("rig");
        long[] requestBytes = {0};
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            requestBytes[0] += type == FrameType.REQUEST ? frame.length() : 0;
            return true;
        });
        scenario.sendMessages(stream, 2000);
        assertThat(scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL)).isPositive();
        assertThat(requestBytes[0]).isLessThan(4L * 2000 * stream.messages.getLast().body.length);
    }

    @Test
    void partialAcceptanceRestartsTheBackoff() {
        Scenario scenario = new Scenario(
                1,
                ClusterSpec.ofMachines(3)
                        .withShardSettings(new ShardSettings(1, 1, 4096, 60_000, 10_000, 64 << 20))
                        .withQueueLimits(100, 1 << 20, 1000));
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SendStream stream = scenario.openStream("rig");
        long startMs = scenario.scheduler.getNowMs();
        scenario.sendMessages(stream, 60);
        assertThat(scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL)).isGreaterThan(20);
        assertThat(scenario.scheduler.getNowMs() - startMs)
                .as("simulated milliseconds")
                .isLessThan(3000);
    }
}
