package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeedProbeTest {
    /** Probes are up to 15 s apart, so a random choice could miss the only live seed for minutes. */
    @Test
    void newNodeProbesSilentSeedsInTurn() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();
        List<Long> seedIds = new ArrayList<>();
        Set<Long> callIds = new HashSet<>();
        fixture.cluster.getNetwork().addFilter((source, destination, _, frame, _) -> {
            boolean isProbe =
                    source.getNodeId() == ClusterFixture.getInfo(added).id();
            if (isProbe && callIds.add(RequestFrame.CODEC.decode(frame).callId())) {
                seedIds.add(destination.getNodeId());
            }
            return !isProbe;
        });
        added.start();
        fixture.runFor(10_000);
        seedIds.clear();

        fixture.cluster.waitUntil("six probes are sent", () -> seedIds.size() == 6);

        assertThat(seedIds.subList(0, 3)).doesNotHaveDuplicates().isEqualTo(seedIds.subList(3, 6));
    }
}
