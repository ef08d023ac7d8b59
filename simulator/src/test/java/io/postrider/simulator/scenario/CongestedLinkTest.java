package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Limits;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestedLinkTest {
    private static final int LINK_BYTES_PER_MS = 640;
    private static final int MESSAGE_BYTES = 20_000;

    private Scenario scenario;
    private boolean isFaultActive = true;

    @ParameterizedTest
    @ValueSource(longs = {1, 4, 10})
    void leaderResignsAlthoughAllShardsExceedItsLinks(long seed) {
        scenario = new Scenario(seed, new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 1 << 16));
        SimulatedMachine machine = scenario.getMachine(0);
        int shardId = scenario.createMailbox("rig/0", machine, "check").shardId;
        for (int index = 1; index < 3; index++) {
            scenario.createMailbox("rig/" + index, scenario.getMachine(index), "check");
        }
        for (int index = 0; index < 3; index++) {
            sendRepeatedly(scenario.openStream("rig/" + index));
        }
        scenario.scheduler.runFor(1000);

        BandwidthLimit link = new BandwidthLimit(scenario, machine, LINK_BYTES_PER_MS);

        boolean hasResigned = scenario.scheduler.runUntil(
                () -> scenario.cluster.findLeader(shardId) != null && scenario.getLeaderMachine(shardId) != machine,
                5000);
        assertThat(hasResigned).isTrue();
        isFaultActive = false;
        link.removeLimit();
        scenario.finishAndCheck();
    }

    private void sendRepeatedly(SendStream stream) {
        if (isFaultActive) {
            stream.sendIncompressibleMessage(MESSAGE_BYTES);
            scenario.scheduler.scheduleMs(10, () -> sendRepeatedly(stream));
        }
    }
}
