package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Limits;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.history.SendStream;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlowFollowerTest {
    private static final int MESSAGE_BYTES = 64 << 10;
    private static final int MESSAGE_COUNT = 512;
    private final Scenario scenario =
            new Scenario(1, new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 1 << 18), Set.of());
    private long linkFreeAtMicros;
    private long maxLagBytes;

    @Test
    void quorumStaysCloseToFollowerThatKeepsUpWithTheSmallestWindow() {
        sendPastSlowFollower(30);
        assertThat(maxLagBytes).isBetween(4L << 20, 14L << 20);
    }

    @Test
    void quorumLeavesSlowerFollowerBehind() {
        sendPastSlowFollower(2);
        assertThat(maxLagBytes).isGreaterThan(20L << 20);
    }

    private void sendPastSlowFollower(int bytesPerMicrosecond) {
        scenario.createMailbox("rig", scenario.getMachine(0));

        SendStream stream = scenario.openStream("rig");
        long followerId = scenario.getMachine(2).getNodes().getFirst().getInfo().id();
        scenario.cluster.getNetwork().setLatencyNanos(5 * Scheduler.NANOS_PER_MS);
        scenario.cluster.getNetwork().addFilter((_, destination, _, frame, delivery) -> {
            if (destination.getNodeId() != followerId) {
                return true;
            }
            long nowMicros = scenario.scheduler.getNowNanos() / 1000;
            linkFreeAtMicros = Math.max(linkFreeAtMicros, nowMicros) + frame.length() / bytesPerMicrosecond;
            scenario.scheduler.scheduleMicros(linkFreeAtMicros - nowMicros, delivery);
            return false;
        });
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            stream.sendIncompressibleMessage(MESSAGE_BYTES);
        }
        scenario.cluster.waitUntil("all messages are saved", () -> {
            for (ObservedReplica replica :
                    scenario.getMachine(0).getNodes().getFirst().getReplicas()) {
                maxLagBytes = Math.max(maxLagBytes, replica.getReplica().getFollowerLagBytes());
            }
            return stream.getUnansweredCount() == 0;
        });
    }
}
