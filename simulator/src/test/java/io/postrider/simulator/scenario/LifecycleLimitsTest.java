package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shows the known issues of journal/bugs/lifecycle-limits.md. */
class LifecycleLimitsTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(20_000, 20_000, 1000));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ClusterClient operator = scenario.operator;

    @Test
    @ExpectedToFail(value = "K33", withExceptions = AssertionError.class)
    void cycleThatDoublesItsMessagesBeyondTheLimitsEnds() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            for (int count = 0; count < 2 && message != null && message.offset() < 255; count++) {
                scenario.history.emitMessage(run, "rig", 2000);
            }
        });

        scenario.openStream("rig");
        scenario.scheduler.runFor(60_000);

        assertThat(rig.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(511);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void cycleThatOnlyForwardsDrains(int mailboxCount) {
        MailboxHistory first = scenario.createMailbox("ring/0", scenario.getMachine(0), "check");
        for (int index = 1; index < mailboxCount; index++) {
            scenario.createMailbox("ring/" + index, scenario.getMachine(index), "check");
        }
        int[] remainingRunCount = {3000};
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null && remainingRunCount[0]-- > 0) {
                int index = Integer.parseInt(run.getInvocation().mailbox().substring("ring/".length()));
                scenario.history.emitMessage(run, "ring/" + (index + 1) % mailboxCount, 1000);
            }
        });
        SendStream stream = scenario.openStream(first.name);
        for (int count = 0; count < 400; count++) {
            stream.sendMessage(1000);
        }

        assertThat(scenario.scheduler.runUntil(() -> remainingRunCount[0] <= 0, 120_000))
                .isTrue();
        scenario.finishAndCheck();
    }

    @Test
    @ExpectedToFail(value = "K67", withExceptions = AssertionError.class)
    void detachCanBeRepeated() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        cluster.await(operator.detachGroup(Selector.of("rig"), "check", false));

        assertSuccess(operator.detachGroup(Selector.of("rig"), "check", false));
    }

    private void assertSuccess(CompletableFuture<?> call) {
        cluster.waitUntil("the call ends", call::isDone);
        assertThat(call).isCompleted();
    }
}
