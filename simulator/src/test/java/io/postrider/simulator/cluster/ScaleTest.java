package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScaleTest {
    @Test
    void ordinaryNodesDoNoMoreInALargerCluster() {
        ScaleRun.Result small = new ScaleRun().measureCluster(100);
        ScaleRun.Result large = new ScaleRun().measureCluster(400);
        assertThat(large.replicas().getMax()).isEqualTo(3);
        assertThat(large.dataMembershipChanges()).isLessThan(40);
        // Each of the 45 system replicas is added once, in two steps, and 27 are removed.
        assertThat(large.systemMembershipChanges()).isLessThanOrEqualTo(2 * 45 + 27 + 18);
        assertThat(large.idlePeers().getMax()).isLessThanOrEqualTo(4);
        assertThat(large.peers().getAverage()).isLessThan(1.5 * small.peers().getAverage());
        assertThat(large.idleFramesPerSecond().getAverage())
                .isPositive()
                .isLessThan(1.1 * small.idleFramesPerSecond().getAverage());
    }
}
