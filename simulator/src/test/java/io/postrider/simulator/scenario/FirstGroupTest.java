package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A first group gets the messages that a subscriber has acknowledged, or the attach fails with the number that are gone. */
class FirstGroupTest {
    private static final GroupSpec GROUP = HandlerRuntime.defineGroup("check", "version 1");

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(20_000, 1 << 20, 1000));
    private final SimulatedCluster cluster = scenario.cluster;
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
    private final SendStream stream = scenario.openSender(null).getStream("rig");

    @Test
    void acknowledgedMessagesSurviveAMoveAndAreNoBacklog() {
        sendAndAcknowledge(1, 20);
        scenario.moveMailbox("rig", scenario.getMachine(1));

        assertThat(cluster.await(scenario.operator.describeMailbox("rig"))
                        .orElseThrow()
                        .description())
                .extracting("backlog", "backlogBytes")
                .containsOnly(0L);
        assertThat(cluster.await(scenario.operator.attachGroup(Selector.of("rig"), GROUP)))
                .isEmpty();
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(20);
    }

    @Test
    void attachReportsTheMessagesBeyondTheLimit() {
        sendAndAcknowledge(50, 20);
        assertThat(mailbox.state.inbox.getByteCount()).isZero();
        scenario.sendMessages(stream, 3);
        scenario.moveMailbox("rig", scenario.getMachine(1));

        assertThatThrownBy(() -> cluster.await(scenario.operator.attachGroup(Selector.of("rig"), GROUP)))
                .hasMessageContaining("would miss 1000 messages");
        assertThat(mailbox.state.groups).isEmpty();
        assertThat(cluster.await(scenario.operator.attachGroup(Selector.of("rig"), List.of(GROUP), true)))
                .isEqualTo(Map.of("rig", 1000L));
        scenario.moveMailbox("rig", scenario.getMachine(2));
        assertThat(cluster.await(scenario.operator.describeMailbox("rig"))
                        .orElseThrow()
                        .description()
                        .missedMessageCount())
                .isEqualTo(1000);
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(3);
        assertThat(scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL)).isZero();
    }

    @Test
    void attachEffectReportsTheMessagesBeyondTheLimitInADeadLetter() {
        sendAndAcknowledge(50, 20);
        MailboxHistory source = scenario.createMailbox("source", scenario.getMachine(1), "attach");
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.AttachGroups("rig", List.of(GROUP)));
            }
        });

        scenario.openStream("source");
        scenario.scheduler.runFor(5000);

        assertThat(mailbox.state.groups).hasSize(1);
        assertThat(source.state.getDeadLetters())
                .singleElement()
                .matches(letter -> letter.error().message().contains("missed 1000 messages"));
    }

    private void sendAndAcknowledge(int batchCount, int batchSize) {
        var subscription = cluster.await(scenario.operator.openSubscription("rig", "reader"));
        for (int index = 0; index < batchCount; index++) {
            scenario.sendMessages(stream, batchSize);
            cluster.await(subscription.acknowledge(mailbox.events.size() - 1));
        }
    }
}
