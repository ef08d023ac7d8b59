package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A watchdog on a mailbox that has had only retention records the alarms that it would have raised live, and delivers none. */
final class ReplayedWatchdogTest {
    private static final String NAME = "rig";
    private static final Selector RIG = Selector.of(NAME);
    private static final String WATCHDOG = "watchdog";
    private static final int TIMEOUT_MS = 1500;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private int timeoutMs = TIMEOUT_MS;

    @BeforeEach
    void createMailbox() {
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        List<GroupSpec> groups = List.of(HandlerRuntime.defineGroup("recorder", "version 1", 0, null));
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, groups, null, Retention.ofBytes(1L << 40))));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().definition().name().equals(WATCHDOG)) {
                run.setDurationMs(5);
                switch (run.getInvocation().handler()) {
                    case MESSAGE -> run.emitEffect(new Effect.SetTimer("silence", timeoutMs, false));
                    case TIMER -> run.emitEffect(new Effect.Log("run " + run.getId()));
                    default -> {}
                }
            }
        });
    }

    @Test
    void detachDuringTheReplayFollowsTheLastAlarm() {
        recordDeadRig();
        GroupHistory watchdog = attachWatchdog();

        scenario.cluster.await(scenario.operator.detachGroup(RIG, WATCHDOG, false));

        assertRecordedAlarmCount(watchdog, 1);
    }

    @Test
    void attachWaitsForADeferredDetachAndAddsANewGroup() {
        recordDeadRig();
        GroupHistory first = attachWatchdog();
        var detach = scenario.operator.detachGroup(RIG, WATCHDOG, false);
        scenario.cluster.waitUntil("the detach is logged", () -> !first.state.detachRequests.isEmpty());
        assertThat(first.state.isDetaching()).isFalse();
        var described = scenario.cluster.await(scenario.operator.describeMailbox(NAME));

        GroupHistory second = attachWatchdog();

        assertThat(first.removed).isTrue();
        assertThat(described.orElseThrow().description().groups().getLast().state())
                .isEqualTo("detaching");
        scenario.cluster.await(detach);
        assertRecordedAlarmCount(second, 1);
        assertThat(second.removed).isFalse();
    }

    @Test
    void moveDuringTheReplayLeavesTheLastAlarmReplayed() {
        recordDeadRig();
        GroupHistory watchdog = attachWatchdog();

        scenario.moveMailbox(NAME, scenario.getMachine(1));

        assertThat(watchdog.state.isAtReleasedEvent()).isTrue();
        assertRecordedAlarmCount(watchdog, 1);
    }

    /** The message is delayed until after the attach, and its alarm was due before that. */
    @Test
    void alarmOfALateLiveMessageIsDelivered() {
        SendStream stream = scenario.openStream(NAME);
        scenario.sendMessages(stream, 1000);
        scenario.cluster.getNetwork().isolateHost(stream.sender.client.host());
        stream.sendMessage(20);
        scenario.scheduler.runFor(2 * TIMEOUT_MS);
        GroupHistory watchdog = attachWatchdog();
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        scenario.cluster.getNetwork().healPartitions();

        scenario.scheduler.runFor(30_000);

        scenario.finishAndCheck();
        assertThat(listAlarms(watchdog))
                .singleElement()
                .matches(run -> run.getRecordedEffects().isEmpty());
    }

    /** The device waits for each answer, so its heartbeats stop during the fault. */
    @ParameterizedTest
    @ValueSource(strings = {"paused leader", "paused gateway", "isolated gateway"})
    void faultOnThePathOfAPlainHttpDeviceCausesNoAlarm(String fault) {
        SenderHistory gateway = openGateway();
        SendStream stream = gateway.getStream(NAME);
        sendHeartbeats(stream, 50);
        switch (fault) {
            case "paused leader" -> {
                scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
                scenario.scheduler.runFor(2 * TIMEOUT_MS);
                scenario.cluster.getMachines().forEach(SimulatedMachine::resume);
            }
            case "paused gateway" -> {
                gateway.client.process().pause();
                scenario.scheduler.runFor(2 * TIMEOUT_MS);
                gateway.client.process().resume();
            }
            default -> {
                scenario.cluster.getNetwork().isolateHost(gateway.client.host());
                stream.sendMessage(20);
                scenario.scheduler.runFor(2 * TIMEOUT_MS);
                scenario.cluster.getNetwork().healPartitions();
                scenario.waitUntilAnswered(stream);
            }
        }
        sendHeartbeats(stream, 50);
        scenario.scheduler.runFor(2 * TIMEOUT_MS);
        sendHeartbeats(stream, 1);

        assertRecordedAlarmCount(attachWatchdog(), 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silenceBeforeAChangeOfTheGatewayCountsUnlessTheOldOneWasPaused(boolean isPaused) {
        SenderHistory gateway = openGateway();
        SendStream stream = gateway.getStream(NAME);
        sendHeartbeats(stream, 50);
        if (isPaused) {
            gateway.client.process().pause();
        }
        scenario.scheduler.runFor(2 * TIMEOUT_MS);

        Cancellable request = stream.sendRequest(openGateway().client);
        scenario.waitUntilAnswered(stream);
        request.cancel();

        gateway.client.process().resume();
        assertRecordedAlarmCount(attachWatchdog(), isPaused ? 0 : 1);
    }

    /** A new leader does not know up to which time its predecessor had all requests. */
    @Test
    @ExpectedToFail(value = "N433", withExceptions = AssertionError.class)
    void silenceOfAPlainHttpDeviceThatEndsRightAfterAFailoverIsReplayed() {
        SendStream stream = openGateway().getStream(NAME);
        sendHeartbeats(stream, 50);
        scenario.scheduler.runFor(4 * TIMEOUT_MS);
        scenario.getMachine(0).kill();
        scenario.sendMessages(stream, 1);

        assertRecordedAlarmCount(attachWatchdog(), 1);
    }

    @Test
    void silenceBeforeACrashOfAllNodesIsReplayed() {
        SendStream stream = scenario.openStream(NAME);
        stream.sender.client.kill();
        timeoutMs = 20_000;
        scenario.scheduler.runFor(timeoutMs + 3000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scenario.cluster.startMachines();
        scenario.openStream(NAME);

        assertRecordedAlarmCount(attachWatchdog(), 1);
    }

    private SenderHistory openGateway() {
        SimulatedClient client = scenario.cluster.addClient(Role.OPERATOR);
        client.router().getSendContext().reporter.isGateway = true;
        SenderHistory gateway = scenario.history.openSender(client, null);
        scenario.cluster.waitUntil("the sender is open", gateway::isOpen);

        return gateway;
    }

    private void sendHeartbeats(SendStream stream, int count) {
        for (int index = 0; index < count; index++) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(100);
        }
    }

    private void recordDeadRig() {
        scenario.sendMessages(scenario.openStream(NAME), 1000);
        scenario.scheduler.runFor(4 * TIMEOUT_MS);
    }

    private GroupHistory attachWatchdog() {
        scenario.cluster.await(scenario.operator.attachGroup(
                RIG, List.of(HandlerRuntime.defineGroup(WATCHDOG, "version 1")), ReplayOptions.FROM_START));
        return scenario.history.findMailbox(NAME).getGroup(WATCHDOG);
    }

    private void assertRecordedAlarmCount(GroupHistory watchdog, int expectedCount) {
        if (!watchdog.removed) {
            scenario.cluster.await(scenario.operator.getBriefcase(NAME, WATCHDOG));
        }
        assertThat(listAlarms(watchdog))
                .hasSize(expectedCount)
                .allMatch(run -> run.getRecordedEffects().size() == 1);
        scenario.finishAndCheck();
    }

    private static List<Run> listAlarms(GroupHistory watchdog) {
        return watchdog.runs.stream()
                .filter(run -> run.getInvocation().handler() == Handler.TIMER)
                .toList();
    }
}
