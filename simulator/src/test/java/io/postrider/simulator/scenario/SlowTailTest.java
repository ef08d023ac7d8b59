package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.rpc.DataResponse;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A tail only observes a mailbox, so it must not cause backpressure. */
class SlowTailTest {
    private static final int MAX_BACKLOG_BYTES = 16 << 10;

    private final Scenario scenario =
            new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(MAX_BACKLOG_BYTES, 1 << 20, 60));

    @Test
    @ExpectedToFail(value = "N113", withExceptions = AssertionError.class)
    void tailThatFillsTheBacklogWithinSecondsCausesNoRefusal() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SendStream stream = scenario.openStream("rig");
        sendTwiceTheBacklogLimit(stream);
        assertThat(scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL)).isZero();

        scenario.cluster.await(scenario.operator.openTail("rig"));
        sendTwiceTheBacklogLimit(stream);

        assertThat(scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL)).isZero();
    }

    /** The group handles each message before the next is sent, so only a tail can fill the backlog. */
    private void sendTwiceTheBacklogLimit(SendStream stream) {
        for (int index = 0; index < 16; index++) {
            stream.sendMessage(MAX_BACKLOG_BYTES / 8);
            scenario.waitUntilAnswered(stream);
            scenario.waitUntilHandled("rig");
        }
    }
}
