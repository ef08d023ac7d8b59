package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.api.Test;

class DiskAfterDeleteTest {
    private static final int BACKLOG_BYTES = 4_000_000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    void snapshotOfADeletedBacklogIsReplacedWhileTheShardStaysActive() {
        scenario.createMailbox("archive", scenario.getMachine(0));
        scenario.createMailbox("live", scenario.getMachine(0), "check");
        SendStream archive = scenario.openStream("archive");
        for (int index = 0; index < 100; index++) {
            archive.sendIncompressibleMessage(BACKLOG_BYTES / 100);
            scenario.waitUntilAnswered(archive);
        }
        assertThat(measureLargestDisk()).isGreaterThan(BACKLOG_BYTES);

        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("archive"), true));
        scenario.startTraffic(scenario.openStream("live"), 5_000_000);
        // The snapshot must be a minute old, and the segments that it frees stay as spares for another.
        scenario.scheduler.runFor(150_000);

        assertThat(measureLargestDisk()).isLessThan(BACKLOG_BYTES / 4);
    }

    private long measureLargestDisk() {
        return scenario.cluster.getNodes().stream()
                .flatMap(node -> node.getDisks().stream())
                .mapToLong(SimulatedDisk::getUsedBytes)
                .max()
                .orElseThrow();
    }
}
