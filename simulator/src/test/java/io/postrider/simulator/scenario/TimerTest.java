package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.state.Command;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timing and the cost of timers, and the handlers around moves and restarts. */
class TimerTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final SendStream stream = scenario.openStream("rig");
    private final List<Command> commands = new ArrayList<>();

    @Test
    void wallClocksDoNotShiftTimers() {
        setMessageHandler(run -> {
            run.emitEffect(new Effect.SetTimer("long", 120_000, false));
            run.emitEffect(new Effect.SetTimer("tick", 500, true));
        });
        scenario.getMachine(1).getHost().setWallClockOffsetMs(180_000);
        scenario.sendMessages(stream, 1);
        for (int index : List.of(1, 0)) {
            scenario.moveMailbox("rig", scenario.getMachine(index));
            scenario.scheduler.runFor(3000);
        }
        for (long offsetMs : List.of(3_600_000L, 0L)) {
            scenario.getMachine(0).getHost().setWallClockOffsetMs(offsetMs);
            long previousCount = countRuns(Handler.TIMER);
            scenario.scheduler.runFor(15_000);
            assertThat(countRuns(Handler.TIMER) - previousCount).isBetween(29L, 31L);
        }
        assertThat(mailbox.state.groups[0].findTimer("long")).isNotNull();
    }

    @Test
    void restartOfAllNodesRunsOnFailoverAndKeepsElapsedTime() {
        setMessageHandler(run -> run.emitEffect(new Effect.SetTimer("long", 60_000, false)));
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(50_000);
        for (int round = 0; round < 4; round++) {
            long previousCount = countRuns(Handler.FAILOVER);
            scenario.cluster.getMachines().forEach(SimulatedMachine::kill);
            scenario.cluster.startMachines();
            assertThat(countRuns(Handler.FAILOVER)).isGreaterThan(previousCount);
        }
        assertThat(countRuns(Handler.TIMER)).isZero();
        scenario.scheduler.runFor(15_000);
        assertThat(countRuns(Handler.TIMER)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timerExpiresWhileEveryEntryIsSlow(boolean hasSecondSender) {
        if (hasSecondSender) {
            scenario.openStream("rig");
        }
        setMessageHandler(run -> {
            if (run.getInvocation().message().sequence() == 2) {
                run.emitEffect(new Effect.SetTimer("deadline", 5000, false));
            }
        });
        scenario.startTraffic(stream, 100_000);
        scenario.scheduler.runFor(3000);
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setAddedDiskLatencyMs(700));
        scenario.scheduler.runFor(15_000);

        assertThat(mailbox.getGroup("check").countRuns(Handler.TIMER)).isOne();
        assertThat(commands.stream().anyMatch(Command.Tick.class::isInstance)).isEqualTo(hasSecondSender);
        scenario.finishAndCheck();
    }

    @Test
    void resetsCauseNoCommitOrTick() {
        setMessageHandler(run -> run.emitEffect(new Effect.SetTimer("silence", 200, false)));
        scenario.startTraffic(stream, 50_000);
        scenario.scheduler.runFor(10_000);
        assertThat(commands).filteredOn(Command.Commit.class::isInstance).hasSizeBetween(4, 5);
        assertThat(commands)
                .noneMatch(command -> command instanceof Command.Tick || command instanceof Command.AdvanceClock);
        scenario.finishAndCheck();
        assertThat(countRuns(Handler.TIMER)).isOne();
    }

    @Test
    void expirationsShareTicksAndCommits() {
        setMessageHandler(run -> run.emitEffect(new Effect.SetTimer("deadline/" + run.getId(), 100, false)));
        scenario.startTraffic(stream, 20);
        scenario.scheduler.runFor(400);
        scenario.finishAndCheck();
        assertThat(countRuns(Handler.TIMER))
                .isEqualTo(countRuns(Handler.MESSAGE) - 1)
                .isGreaterThan(19_000);
        assertThat(commands)
                .filteredOn(command -> !(command instanceof Command.AppendRuns))
                .hasSizeLessThan(400);
    }

    @Test
    void expirationSupersedesAnotherOfTheSameTick() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                List.of("a", "b", "c").forEach(name -> run.emitEffect(new Effect.SetTimer(name, 10, false)));
            } else {
                run.emitEffect(new Effect.CancelTimer("b"));
            }
        });
        scenario.sendMessages(stream, 1);
        scenario.finishAndCheck();
        assertThat(countRuns(Handler.TIMER)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 18_000})
    void moveWaitsForRunningHandlerButNotForBacklog(int durationMs) {
        GroupSpec group = HandlerRuntime.defineGroup("check", "version 1");
        scenario.cluster.await(scenario.operator.replaceGroup(
                Selector.of("rig"), new GroupSpec("check", group.code(), null, null, 20_000)));
        List<Run> longRuns = new ArrayList<>();
        setMessageHandler(run -> {
            run.setDurationMs(durationMs);
            longRuns.add(run);
        });
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(700);
        Run running = longRuns.getLast();
        scenario.sendMessages(stream, 1);
        scenario.moveMailbox("rig", scenario.getMachine(1));
        assertThat(mailbox.getGroup("check").getLastRun()).isSameAs(running);
        scenario.finishAndCheck();
    }

    private long countRuns(Handler handler) {
        scenario.waitUntilHandled("rig");
        return mailbox.getGroup("check").countRuns(handler);
    }

    /** Also starts to record the committed commands. */
    private void setMessageHandler(Consumer<Run> handler) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                handler.accept(run);
            }
        });
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onCommandCommitted(int shardId, long term, Command command) {
                commands.add(command);
            }
        });
    }
}
