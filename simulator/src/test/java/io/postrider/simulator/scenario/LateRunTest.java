package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Verdicts of a watchdog whose handler runs late. */
class LateRunTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final WatchdogOracle oracle = new WatchdogOracle(scenario);
    private final List<Uncertainty> expirations = new ArrayList<>();

    LateRunTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("output", scenario.getMachine(1), "group");
    }

    @Test
    void silenceOfOneDeviceAmongOthersRaisesItsAlarm() {
        WatchdogOracle.Device silent = oracle.startDevice("rig");
        WatchdogOracle.Device healthy = oracle.startDevice("rig");
        startBacklog(_ -> {});
        silent.startSilence(4000);
        scheduler.runFor(15_000);
        assertThat(silent.countAlarms()).isOne();
        assertThat(healthy.countAlarms()).isZero();
    }

    @Test
    void silenceThatOutlastsTheBacklogRaisesItsAlarm() {
        WatchdogOracle.Device device = oracle.startDevice("rig");
        startBacklog(_ -> {});
        device.startSilence(5600);
        scheduler.runFor(15_000);
        assertThat(device.countAlarms()).isOne();
    }

    @Test
    void deviceThatPollsTheBriefcaseRaisesNoAlarm() {
        oracle.origin = TimerOrigin.RUN;
        WatchdogOracle.Device device = oracle.startDevice("rig");
        startBacklog(_ -> {});
        device.startSilence(4000);
        scheduler.runFor(3900);
        scenario.cluster.await(scenario.operator.getBriefcase("rig", "group"));
        scheduler.runFor(15_000);
        assertThat(expirations).isEmpty();
    }

    @Test
    void deviceThatDescribesTheMailboxRaisesNoAlarm() {
        oracle.origin = TimerOrigin.RUN;
        WatchdogOracle.Device device = oracle.startDevice("rig");
        startBacklog(_ -> {});
        device.startSilence(5600);
        scheduler.runFor(5400);
        scenario.cluster.await(scenario.operator.describeMailbox("rig"));
        scheduler.runFor(15_000);
        assertThat(expirations).isEmpty();
    }

    @Test
    void deadlineOfARequestThatATimerSendsFollowsTheReply() {
        SendStream device = scenario.openSender(null).getStream("rig");
        List<String> names = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                names.add(run.getInvocation().timerName());
                scenario.history.emitMessage(run, "output", 0);
            } else if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("output")) {
                scheduler.scheduleMs(0, () -> device.sendMessage(20));
            } else if (run.getInvocation().message() != null) {
                long sequence = run.getInvocation().message().sequence();
                run.setDurationMs(10);
                if (sequence == 250) {
                    run.emitEffect(new Effect.SetTimer("settle", 50, false, TimerOrigin.RUN, 0));
                    run.emitEffect(new Effect.SetTimer("deadline", 1000, false, TimerOrigin.RUN, 0));
                } else if (sequence > 250) {
                    run.emitEffect(new Effect.CancelTimer("deadline"));
                }
            }
        });
        scheduler.runFor(3000);
        scenario.sendMessages(device, 250);
        scheduler.runFor(15_000);
        assertThat(names).containsExactly("settle");
    }

    @Test
    void otherSenderHasTheWholeDelayToCancelALateTimer() {
        oracle.origin = TimerOrigin.RUN;
        WatchdogOracle.Device device = oracle.startDevice("rig");
        SendStream other = startBacklog(run -> {
            if (run.getInvocation().message().sequence() > 350) {
                run.emitEffect(new Effect.CancelTimer("0"));
            }
        });
        device.startSilence(4000);
        scheduler.runFor(5800);
        other.sendMessage(20);
        scheduler.runFor(15_000);
        assertThat(expirations).isEmpty();
    }

    @Test
    void slowRunWithAnOutputDoesNotPostponeAnEarlierTimer() {
        WatchdogOracle.Device device = oracle.startDevice("rig");
        scheduler.runFor(3050);
        oracle.setSenderHook("other", run -> {
            run.setDurationMs(500);
            scenario.history.emitMessage(run, "output", 0);
        });
        SendStream other = scenario.openSender("other").getStream("rig");
        scenario.sendMessages(other, 1);
        scheduler.runFor(1500);
        scenario.sendMessages(other, 1);
        scheduler.runFor(100);
        device.startSilence(1650);
        scenario.sendMessages(other, 1);
        scheduler.runFor(15_000);
        assertThat(oracle.listMissedAlarms()).isEmpty();
    }

    /** Returns 200 ms into a backlog of 5,250 ms. {@code handler} gets the runs of the returned stream. */
    private SendStream startBacklog(Consumer<Run> handler) {
        scheduler.runFor(3050);
        oracle.setSenderHook("other", handler.andThen(run -> run.setDurationMs(15)));
        oracle.runHook = oracle.runHook.andThen(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                expirations.add(run.getInvocation().uncertainty());
            }
        });
        SendStream stream = scenario.openSender("other").getStream("rig");
        scenario.sendMessages(stream, 350);
        scheduler.runFor(200);
        return stream;
    }
}
