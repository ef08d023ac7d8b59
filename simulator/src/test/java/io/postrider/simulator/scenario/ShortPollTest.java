package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Subscription;
import io.postrider.simulator.harness.ClusterSpec;
import org.junit.jupiter.api.Test;

class ShortPollTest {
    @Test
    void pollBelowOneRoundTripReturnsSavedMessages() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
        scenario.createMailbox("rig", scenario.getMachine(0));
        scenario.openStream("rig");
        Subscription subscription = scenario.cluster.await(scenario.operator.openSubscription("rig", "reader"));

        assertThat(scenario.cluster.await(subscription.poll(0))).hasSize(1);
        for (int index = 0; index < 10; index++) {
            assertThat(scenario.scheduler.runUntil(subscription.poll(0)::isDone, 50))
                    .isTrue();
        }
    }
}
