package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The cost and the reach of dead letters, and the repair of groups with new code. */
class FaultyGroupTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(8 << 20));
    private final SimulatedCluster cluster = scenario.cluster;
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final SendStream stream = scenario.openStream("rig");

    @Test
    void deadLettersDoNotWaitForTheLog() {
        cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"),
                HandlerRuntime.defineGroup(
                        "strict", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        List<Long> unappliedCounts = new ArrayList<>();
        setMessageHandler("strict", run -> {
            long sequence = run.getInvocation().message().sequence();
            if (sequence % 100 == 0) {
                run.throwError("invalid reading");
                unappliedCounts.add(
                        sequence / 100 - 1 - rig.state.getDeadLetters().size());
            }
        });
        cluster.getNetwork().setLatencyNanos(10 * Scheduler.NANOS_PER_MS);
        scenario.sendMessages(stream, 5000);
        cluster.waitUntil(
                "all failing messages are skipped",
                () -> rig.state.getDeadLetters().size() == 50);
        assertThat(unappliedCounts).anyMatch(count -> count >= 10);
        scenario.finishAndCheck();
        assertThat(rig.getGroup("strict").countRuns(Handler.MESSAGE)).isEqualTo(4950);
    }

    @Test
    void deadLettersPauseOnlyTheirOwnGroup() {
        MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1), "reader");
        cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("mistyped", "version 1")));
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                scenario.history.emitMessage(
                        run, run.getInvocation().definition().name().equals("check") ? "alerts" : "alertz", 10_000);
            }
        });
        for (int count = 0; count < 60; count++) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(100);
        }
        assertThat(rig.state.getDeadLetters()).hasSizeBetween(10, 30);
        assertThat(alerts.events).hasSize(60);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("paused: the dead letters of group 'mistyped'"));
    }

    @Test
    void immediateReplacementHandlesTheBacklog() {
        String oldCodeHash = describeGroup().codeHash();
        setMessageHandler(
                "check",
                run -> run.setDurationMs(
                        run.getInvocation().definition().codeHash().equals(oldCodeHash) ? 200 : 0));
        scenario.sendMessages(stream, 1000);
        GroupSpec fixed = HandlerRuntime.defineGroup("check", "version 2");
        cluster.await(scenario.operator.replaceGroup(Selector.of("rig"), fixed));
        scenario.scheduler.runFor(1000);
        MailboxDescription.Group waiting = describeGroup();
        assertThat(waiting.codeHash()).isEqualTo(oldCodeHash);
        assertThat(waiting.pendingCodeHash()).isNotNull().isNotEqualTo(oldCodeHash);

        cluster.await(scenario.operator.replaceGroup(Selector.of("rig"), fixed, true));
        scenario.scheduler.runFor(100);
        assertThat(describeGroup())
                .extracting("codeHash", "pendingCodeHash", "backlog")
                .containsExactly(waiting.pendingCodeHash(), null, 0L);
        scenario.finishAndCheck();
    }

    @Test
    void immediateReplacementKeepsUncommittedRunsOfTheOldCode() {
        scenario.sendMessages(stream, 10);
        scenario.scheduler.runFor(100);
        List<Run> repeatedRuns = new ArrayList<>();
        setMessageHandler("check", repeatedRuns::add);
        cluster.await(scenario.operator.replaceGroup(
                Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 2"), true));
        scenario.finishAndCheck();
        assertThat(repeatedRuns).isEmpty();
        assertThat(rig.getGroup("check").countRuns(Handler.REPLACE)).isOne();
    }

    private MailboxDescription.Group describeGroup() {
        return cluster.await(scenario.operator.describeMailbox("rig"))
                .orElseThrow()
                .description()
                .groups()
                .getFirst();
    }

    private void setMessageHandler(String group, Consumer<Run> handler) {
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().definition().name().equals(group)) {
                handler.accept(run);
            }
        });
    }
}
