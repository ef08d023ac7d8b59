package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the log entries between a message and its output. */
class SerialEntriesTest {
    private static final int MESSAGE_COUNT = 20;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1));
    private final SendStream stream = scenario.openStream("rig");
    private final OutputProbe probe = new OutputProbe(scenario, "alerts");

    @BeforeEach
    void openRouteOnSlowNetwork() {
        scenario.cluster.getNetwork().setLatencyNanos(1_000_000);
        for (int count = 0; count < MESSAGE_COUNT; count++) {
            probe.sendMessage(stream);
            probe.waitForOutputs();
        }
    }

    @Test
    void messageAndItsCommitShareAnEntry() {
        for (int count = 0; count < MESSAGE_COUNT; count++) {
            scenario.scheduler.runFor(100);
            // The leader's probe for isolation, which follows the end of a stream, may still be uncommitted.
            long firstIndex = scenario.cluster
                    .findLeader(rig.shardId)
                    .getReplica()
                    .getStatus()
                    .lastLogIndex();
            assertThat(firstIndex - scenario.history.getShadow(rig.shardId).getAppliedIndex())
                    .isBetween(0L, 1L);
            probe.sendMessage(stream);
            scenario.waitUntilAnswered(stream);
            assertThat(rig.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(stream.messages.size());
            assertThat(scenario.history.getShadow(rig.shardId).getAppliedIndex())
                    .isEqualTo(firstIndex + 1);
        }
        scenario.finishAndCheck();
    }

    @Test
    void outputWithinTheShardSharesThatEntry() {
        scenario.moveMailbox("alerts", scenario.getMachine(0));
        for (int count = 1; count <= MESSAGE_COUNT; count++) {
            scenario.scheduler.runFor(100);
            long firstIndex = scenario.history.getShadow(rig.shardId).getAppliedIndex();
            probe.sendMessage(stream);
            scenario.scheduler.runFor(100);
            assertThat(alerts.events).hasSize(MESSAGE_COUNT + count);
            assertThat(scenario.history.getShadow(rig.shardId).getAppliedIndex())
                    .isEqualTo(firstIndex + 1);
        }
        scenario.moveMailbox("alerts", scenario.getMachine(2));
        probe.sendMessage(stream);
        probe.waitForOutputs();
        scenario.finishAndCheck();
    }

    @Test
    void sendWithinTheShardWaitsForAnEarlierControlEffect() {
        scenario.moveMailbox("alerts", scenario.getMachine(0));
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("alerts"), HandlerRuntime.defineGroup("first", "version 1")));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(
                        new Effect.AttachGroups("alerts", List.of(HandlerRuntime.defineGroup("second", "version 1"))));
                scenario.history.emitMessage(run, "alerts", 20);
            }
        });
        scenario.sendMessages(stream, 1);
        scenario.finishAndCheck();
        assertThat(alerts.getGroup("second").countRuns(Handler.MESSAGE)).isOne();
    }

    @Test
    void acknowledgementDoesNotWaitForASlowHandler() {
        scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(19));
        stream.sendMessage(20);
        scenario.scheduler.runFor(18);
        assertThat(stream.getUnansweredCount()).isZero();
        scenario.finishAndCheck();
    }

    @Test
    void leaderWithoutAQuorumRunsAMessageButReleasesNothing() {
        int runCount = scenario.cluster.getHandlers().getRuns().size();
        scenario.getMachine(1).getHost().blockFramesTo(scenario.getMachine(0).getHost());
        scenario.getMachine(2).getHost().blockFramesTo(scenario.getMachine(0).getHost());
        probe.sendMessage(stream);
        scenario.scheduler.runFor(50);
        assertThat(scenario.cluster.getHandlers().getRuns()).hasSize(runCount + 1);
        assertThat(stream.getUnansweredCount()).isOne();
        assertThat(alerts.events).hasSize(MESSAGE_COUNT);
        scenario.finishAndCheck();
        assertThat(alerts.events).hasSize(MESSAGE_COUNT + 1);
    }
}
