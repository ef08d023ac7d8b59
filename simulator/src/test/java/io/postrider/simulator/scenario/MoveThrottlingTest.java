package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveThrottlingTest {
    private static final String MAILBOX = "rig";

    @ParameterizedTest
    @CsvSource({
        "1, 20000, 2200, true",
        "4, 20000, 2200, true",
        "13, 20000, 2200, true",
        "1, 20, 100, false",
        "1, 20, 2200, false"
    })
    void moveThrottlesSendersOnlyIfTheCopyDoesNotConverge(
            long seed, int messageBytes, int backlogKib, boolean isThrottled) {
        Scenario scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        SimulatedMachine source = scenario.getMachine(0);
        scenario.createMailbox(MAILBOX, source, "check");
        Subscription subscription = scenario.cluster.await(scenario.operator.openSubscription(MAILBOX, "unread"));
        SendStream stream = scenario.openStream(MAILBOX);
        for (int sentKib = 0; sentKib < backlogKib; sentKib += 20) {
            stream.sendMessage(20 << 10);
        }
        scenario.waitUntilAnswered(stream);
        // The burst starts with the copy, however long the steps before it take.
        var _ = scenario.runAtStep("ReserveMailbox", () -> {
            for (int index = 0; index < 400; index++) {
                scenario.scheduler.scheduleMicros(250L * index, () -> stream.sendMessage(messageBytes));
            }
        });
        scenario.startTraffic(stream, 5000);

        scenario.moveMailbox(MAILBOX, scenario.getMachine(1));

        assertThat(scenario.countRefusals(DataResponse.Reason.THROTTLED) > 0).isEqualTo(isThrottled);
        scenario.cluster.await(subscription.delete());
        scenario.finishAndCheck();
    }
}
