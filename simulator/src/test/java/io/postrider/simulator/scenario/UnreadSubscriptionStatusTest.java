package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.harness.ClusterSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The status reports a subscription whose messages nobody has read for 10 s. */
class UnreadSubscriptionStatusTest {
    private static final String NAME = "alarms";

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    void statusReportsAnUnreadSubscription() {
        assertThat(listReasonsAfterThirtySeconds(false)).anyMatch(reason -> reason.contains("has not been read"));
    }

    @Test
    @ExpectedToFail(value = "N306", withExceptions = AssertionError.class)
    void statusReportsAnUnreadSubscriptionOfAMailboxThatKeepsMoving() {
        assertThat(listReasonsAfterThirtySeconds(true)).anyMatch(reason -> reason.contains("has not been read"));
    }

    private List<String> listReasonsAfterThirtySeconds(boolean hasMoves) {
        scenario.createMailbox(NAME, scenario.getMachine(0));
        scenario.cluster.await(scenario.cluster
                .await(scenario.operator.openSubscription(NAME, "reader"))
                .close());
        scenario.openStream(NAME);
        for (int index = 1; index <= 6; index++) {
            if (hasMoves) {
                scenario.moveMailbox(NAME, scenario.getMachine(index % 3));
            }
            scenario.scheduler.runFor(5000);
        }
        return scenario.cluster.await(scenario.operator.getStatus()).reasons();
    }
}
