package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReconnectTest {
    @Test
    void sitesThatReconnectAtOnceCatchUpWithoutElections() {
        int siteCount = 30;
        ReconnectRun.Result result = new ReconnectRun().measureReconnect(siteCount);
        assertThat(result.catchUpMs()).isLessThan(3000);
        assertThat(result.electionCount()).isZero();
        assertThat(result.receivedFrames().getMax()).isLessThan(25L * siteCount);
    }
}
