package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Scripts for bugs that random seeds found, since a seed stops reaching its bug when the code changes. */
class OutboxLimitsTest {
    private static final int LIMIT_BYTES = 500;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSpec.ofMachines(3)
                    .withShardSettings(new ShardSettings(2000, 512, 4096, 1600, 10_000, 64 << 20))
                    .withQueueLimits(LIMIT_BYTES, LIMIT_BYTES, 2));
    private final SimulatedCluster cluster = scenario.cluster;
    private final MailboxHistory source = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1));

    @Test
    void sendSurvivesTheExpiryOfItsUnusedChannel() {
        SendStream filler = scenario.openStream("alerts");
        filler.sendMessage(2 * LIMIT_BYTES);
        scenario.waitUntilAnswered(filler);
        handleOneMessage(run -> scenario.history.emitMessage(run, "alerts", 20));
        cluster.waitUntil("the send is refused", () -> scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL) > 0);
        scenario.moveMailbox("rig", scenario.getMachine(2));
        cluster.waitUntil(
                "the channel has expired", () -> scenario.countRefusals(DataResponse.Reason.UNKNOWN_CHANNEL) > 0);

        cluster.await(scenario.operator.attachGroup(
                Selector.of("alerts"), HandlerRuntime.defineGroup("reader", "version 1")));
        scenario.finishAndCheck();
        assertThat(source.state.getDeadLetters()).isEmpty();
        assertThat(alerts.getGroup("reader").countRuns(Handler.MESSAGE)).isEqualTo(3);
    }

    @Test
    void groupAboveTheOutboxLimitCanDetachAndAttachItself() {
        handleOneMessage(run -> {
            run.emitEffect(new Effect.DetachGroup("rig", "check", false));
            run.emitEffect(new Effect.AttachGroups("rig", List.of(HandlerRuntime.defineGroup("check", "version 2"))));
            scenario.history.emitMessage(run, "alerts", LIMIT_BYTES);
        });
        scenario.finishAndCheck();
        assertThat(source.groups).hasSize(2);
        assertThat(alerts.events).hasSize(1);
    }

    @Test
    void fullOutboxPausesOnlyTheGroupThatFilledIt() {
        MailboxHistory results = scenario.createMailbox("results", scenario.getMachine(2), "reader");
        cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("flood", "version 1")));
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                boolean isFlood = run.getInvocation().definition().name().equals("flood");
                scenario.history.emitMessage(run, isFlood ? "alerts" : "results", isFlood ? 2 * LIMIT_BYTES : 20);
            }
        });
        SendStream stream = scenario.openStream("rig");
        for (int count = 1; count < 6; count++) {
            scenario.scheduler.runFor(1000);
            scenario.sendMessages(stream, 1);
        }
        scenario.scheduler.runFor(3000);

        assertThat(results.events).hasSize(6);
        assertThat(source.getGroup("flood").countRuns(Handler.MESSAGE)).isLessThan(4);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("paused: the outbox of group 'flood'"));
        cluster.await(scenario.operator.attachGroup(
                Selector.of("alerts"), HandlerRuntime.defineGroup("reader", "version 1")));
        scenario.finishAndCheck();
    }

    @Test
    void statusNamesACycleThatMultipliesMessagesUntilAForcedDelete() {
        cluster.await(
                scenario.operator.attachGroup(Selector.of("alerts"), HandlerRuntime.defineGroup("echo", "version 1")));
        cluster.getHandlers().setBehavior(run -> {
            for (int count = 0; count < 2 && run.getInvocation().message() != null; count++) {
                scenario.history.emitMessage(run, run.getInvocation().mailbox().equals("rig") ? "alerts" : "rig", 0);
            }
        });
        scenario.openStream("rig");
        scenario.scheduler.runFor(8000);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons().getFirst())
                .startsWith("the cycle of sends 'alerts' -> 'rig' -> 'alerts' is stalled");

        cluster.await(scenario.operator.deleteMailbox(Selector.of("alerts"), true));
        cluster.waitUntil("the outbox is empty", () -> source.state.getOutboxBytes() == 0);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .noneMatch(reason -> reason.contains("cycle"));
    }

    @Test
    void waitCanReportAGroupThatItsDeadLettersPause() {
        handleOneMessage(run -> scenario.history.emitMessage(run, "unknown", 2 * LIMIT_BYTES));
        scenario.waitUntilHandled("rig");
        scenario.sendMessages(scenario.openStream("rig"), 1);

        scenario.assertFailure(
                scenario.operator.waitUntilHandled(Selector.of("rig"), WaitOptions.DEFAULT),
                ErrorCode.DEAD_LETTERS,
                "pause group 'check'");
        assertThat(cluster.await(
                        scenario.operator.waitUntilHandled(Selector.of("rig"), new WaitOptions(true, false, true))))
                .singleElement()
                .extracting("group.backlog", "deadLetterCount")
                .containsExactly(2L, 1);
    }

    private void handleOneMessage(Consumer<Run> handler) {
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                handler.accept(run);
            }
        });
        scenario.openStream("rig");
    }
}
