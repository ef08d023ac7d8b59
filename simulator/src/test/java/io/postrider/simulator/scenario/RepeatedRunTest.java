package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run that is repeated sets its timers as its first execution did. */
class RepeatedRunTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final WatchdogOracle oracle = new WatchdogOracle(scenario);
    private final MailboxHistory mailbox;
    private final SendStream otherStream;

    enum Trigger {
        SLOW_MESSAGE,
        FAILING_MESSAGE,
        FAILOVER
    }

    RepeatedRunTest() {
        GroupSpec group =
                HandlerRuntime.defineGroup("watchdog", "1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER);
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(new MailboxSpec("rig", target, List.of(group), null)));
        scenario.waitUntilHandled("rig");
        mailbox = scenario.history.findMailbox("rig");
        otherStream = scenario.openSender("other").getStream("rig");
    }

    @ParameterizedTest
    @EnumSource
    void rollbackKeepsAnAlarm(Trigger trigger) {
        WatchdogOracle.Device device = startSilenceAfterUncommittedReset();
        scheduler.runFor(1500);
        switch (trigger) {
            case SLOW_MESSAGE -> sendOtherMessage(run -> run.setDurationMs(80));
            case FAILING_MESSAGE -> sendOtherMessage(run -> run.throwError("malformed"));
            case FAILOVER -> scenario.getMachine(0).kill();
        }
        assertOneAlarm(device);
    }

    @Test
    void failoverKeepsAnExpirationThatIsStillRunning() {
        oracle.runHook = run -> run.setDurationMs(run.getInvocation().handler() == Handler.TIMER ? 900 : 0);
        WatchdogOracle.Device device = startSilenceAfterUncommittedReset();
        scheduler.runFor(1500);
        scenario.getMachine(0).kill();
        assertOneAlarm(device);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "failover"})
    void repetitionDoesNotRestartASilence(String cause) {
        WatchdogOracle.Device device = startSilenceAfterUncommittedReset();
        scheduler.runFor(800);
        sendOtherMessage(run -> run.setDurationMs(cause.equals("rollback") ? 80 : 0));
        if (cause.equals("failover")) {
            scenario.getMachine(0).kill();
        }
        assertOneAlarm(device);
    }

    @Test
    void wallClockJumpBeforeAFailoverRaisesNoAlarm() {
        WatchdogOracle.Device device = oracle.startDevice("rig");
        scheduler.runFor(3000);
        device.startSilence(700);
        scheduler.runFor(100);
        scenario.getMachine(0).getHost().setWallClockOffsetMs(60_000);
        sendOtherMessage(_ -> {});
        scenario.getMachine(0).kill();
        scheduler.runFor(10_000);
        assertThat(device.countAlarms()).isZero();
    }

    @Test
    void timerOfAReplayAfterAFailoverCountsFromItsRun() {
        sendOtherMessage(run -> run.throwError("malformed"));
        scheduler.runFor(10_000);
        scenario.getMachine(0).kill();
        scheduler.runFor(10_000);
        List<Run> runs = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            runs.add(run);
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("deadline", 8000, false));
            }
        });
        scenario.cluster.await(scenario.operator.replayDeadLetters(Selector.of("rig"), false));
        scheduler.runFor(7900);
        assertThat(runs).hasSize(1);
        scheduler.runFor(400);
        assertThat(runs).hasSize(2);
    }

    @Test
    void returnOfLeadershipLosesNoTime() {
        checkTimerAfterRestart(List.of(scenario.getMachine(0)));
    }

    @Test
    @ExpectedToFail(value = "K14", withExceptions = AssertionError.class)
    void restartOfAllNodesLosesNoTime() {
        checkTimerAfterRestart(scenario.cluster.getMachines());
    }

    private void checkTimerAfterRestart(List<SimulatedMachine> machines) {
        List<Handler> handlers = new ArrayList<>();
        scenario.cluster
                .getHandlers()
                .addRunListener(run -> handlers.add(run.getInvocation().handler()));
        long dueMs = scheduler.getNowMs() + 60_000;
        sendOtherMessage(run -> run.emitEffect(new Effect.SetTimer("deadline", 60_000, false)));
        scenario.waitUntilHandled("rig");
        machines.forEach(SimulatedMachine::kill);
        scheduler.runFor(4000);
        scenario.cluster.removeFaults();
        scheduler.runFor(dueMs + 200 - scheduler.getNowMs());
        assertThat(handlers).contains(Handler.TIMER);
    }

    @Test
    void subscriptionRetainsNoTicks() {
        var subscription = scenario.cluster.await(scenario.operator.openSubscription("rig", "reader"));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("period", 20, true));
            }
        });
        scenario.sendMessages(otherStream, 1);
        long offset = scenario.cluster.await(subscription.poll(1000)).getFirst().offset();
        scenario.cluster.await(subscription.acknowledge(offset));
        scheduler.runFor(20_000);
        assertThat(mailbox.state.inbox.getEventCount()).isLessThan(200);
    }

    private WatchdogOracle.Device startSilenceAfterUncommittedReset() {
        WatchdogOracle.Device device = oracle.startDevice("rig");
        // The next periodic commit is then almost a commit age away.
        scheduler.runFor(ShardSettings.DEFAULT.commitAgeMs() + 100);
        scenario.waitUntilHandled("rig");
        scheduler.runFor(150);
        device.startSilence(1300);
        return device;
    }

    private void sendOtherMessage(Consumer<Run> handler) {
        oracle.setSenderHook("other", handler);
        scenario.sendMessages(otherStream, 1);
    }

    private void assertOneAlarm(WatchdogOracle.Device device) {
        scheduler.runFor(10_000);
        assertThat(device.countAlarms()).isOne();
        assertThat(oracle.listFalseAlarms()).isEmpty();
        device.isSending = false;
        scenario.finishAndCheck();
    }
}
