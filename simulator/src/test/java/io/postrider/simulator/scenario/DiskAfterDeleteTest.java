package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.DiskFile;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskAfterDeleteTest {
    private static final int BACKLOG_BYTES = 4_000_000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    void snapshotOfADeletedBacklogIsReplacedWhileTheShardStaysActive() throws IOException {
        scenario.createMailbox("archive", scenario.getMachine(0));
        scenario.createMailbox("live", scenario.getMachine(0), "check");
        SendStream archive = scenario.openStream("archive");
        for (int index = 0; index < 100; index++) {
            archive.sendIncompressibleMessage(BACKLOG_BYTES / 100);
            scenario.waitUntilAnswered(archive);
        }
        long peakBytes = measureLargestDisk();
        assertThat(peakBytes).isGreaterThan(BACKLOG_BYTES);
        assertThat(measureLargestSnapshot()).isGreaterThan(BACKLOG_BYTES / 4);

        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("archive"), true));
        scenario.startTraffic(scenario.openStream("live"), 5_000_000);
        // A snapshot is replaced once it is a minute old.
        scenario.scheduler.runFor(75_000);
        assertThat(measureLargestSnapshot()).isLessThan(BACKLOG_BYTES / 20);

        // The freed segments stay as spares for another minute, and then one is deleted per heartbeat.
        ReplicationSettings settings = ReplicationSettings.TINY;
        long segmentCount = peakBytes / settings.maxSegmentBytes();
        scenario.scheduler.runFor(60_000 + segmentCount * settings.heartbeatMs());
        assertThat(measureLargestDisk()).isLessThan(BACKLOG_BYTES / 20);
    }

    private long measureLargestSnapshot() throws IOException {
        long largestBytes = 0;
        for (SimulatedDisk disk : listDisks()) {
            for (String name : disk.listFiles()) {
                if (name.startsWith("snapshot-")) {
                    try (DiskFile file = disk.openFile(name)) {
                        largestBytes = Math.max(largestBytes, file.getSize());
                    }
                }
            }
        }
        return largestBytes;
    }

    private long measureLargestDisk() {
        return listDisks().stream().mapToLong(SimulatedDisk::getUsedBytes).max().orElseThrow();
    }

    private List<SimulatedDisk> listDisks() {
        return scenario.cluster.getNodes().stream()
                .flatMap(node -> node.getDisks().stream())
                .toList();
    }
}
