package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays a watchdog over messages without a send time. It must expire for a true silence only. */
final class ReplayedTimerTest {
    private static final String NAME = "rig";
    private static final String WATCHDOG = "watchdog";
    private static final Retention RETENTION = Retention.ofBytes(1L << 40);
    private static final int TIMEOUT_MS = 1000;
    private static final int PERIOD_MS = 200;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private Handler startingHandler = Handler.MESSAGE;

    @BeforeEach
    void setHandlers() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            Handler handler = run.getInvocation().handler();
            if (run.getInvocation().definition().name().equals(WATCHDOG)) {
                if (handler == Handler.MESSAGE || handler == startingHandler) {
                    run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
                }
            } else if (handler == Handler.MESSAGE) {
                scenario.history.emitMessage(run, NAME, 0);
            }
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"ATTACH", "MESSAGE"})
    void firstMessageOfARelayCausesNoFalseAlarm(Handler handler) {
        startingHandler = handler;
        createMailbox(true);
        scenario.createMailbox("relay", scenario.getMachine(1), "relay");
        SendStream stream = scenario.openStream("relay");
        sendHeartbeats(stream, 10);
        scenario.scheduler.runFor(2 * TIMEOUT_MS);
        sendHeartbeats(stream, 2);
        restartCluster();

        assertThat(replayWatchdog().getFirst().countsFromRun()).isTrue();
        assertThat(listAlarmIndexes()).containsExactly(11, 13);
    }

    /** After an outage, the shard's watermark and thus the event times of plain HTTP messages stand still for 2 s or more. */
    @Test
    void httpMessagesDuringAHoldOfTheWatermarkCauseNoFalseAlarm() {
        createMailbox(true);
        SenderHistory gateway = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), null);
        scenario.cluster.waitUntil("the sender is open", gateway::isOpen);
        gateway.client.router().getSendContext().reporter.isGateway = true;
        restartCluster();
        SendStream stream = gateway.getStream(NAME);
        sendHeartbeats(stream, 50);
        scenario.scheduler.runFor(2 * TIMEOUT_MS);
        sendHeartbeats(stream, 2);
        restartCluster();

        assertThat(replayWatchdog().getFirst().countsFromRun()).isTrue();
        assertThat(listAlarmIndexes()).containsExactly(50, 52);
    }

    /** Like those of formats 1 to 3, the messages of a mailbox without timers and retention have no event times. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogFromBeforeTheRetentionCausesNoFalseAlarm(boolean hasLaterOutage) {
        createMailbox(false);
        SendStream stream = scenario.openStream(NAME);
        sendHeartbeats(stream, 20);
        scenario.cluster.await(scenario.operator.setRetention(Selector.of(NAME), RETENTION));
        sendHeartbeats(stream, 2);
        if (hasLaterOutage) {
            restartCluster();
        }

        assertThat(replayWatchdog().getFirst().eventTimeMs()).isEqualTo(EventRecord.UNSTAMPED);
        assertThat(listAlarmIndexes()).containsExactly(23);
    }

    private void createMailbox(boolean hasRetention) {
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, List.of(), null, hasRetention ? RETENTION : null)));
    }

    private void sendHeartbeats(SendStream stream, int count) {
        for (int index = 0; index < count; index++) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(PERIOD_MS);
        }
    }

    /** The mailbox's clock stands still during the outage, so its offset from the wall clock changes. */
    private void restartCluster() {
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scenario.scheduler.runFor(20_000);
        scenario.cluster.startMachines();
        scenario.cluster.await(scenario.operator.describeMailbox(NAME));
    }

    /** Returns the replayed messages, once the silence after the last one has caused its alarm. */
    private List<ReceivedMessage> replayWatchdog() {
        int mask = Handler.ATTACH.getMask() | Handler.MESSAGE.getMask() | Handler.TIMER.getMask();
        GroupSpec group = HandlerRuntime.defineGroup(WATCHDOG, "version 1", mask, null);
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of(NAME), List.of(group), ReplayOptions.FROM_START));
        scenario.scheduler.runFor(30_000);
        scenario.finishAndCheck();
        return getWatchdog().runs.stream()
                .map(run -> run.getInvocation().message())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the number of messages that precede each alarm, including the one that {@link Scenario#openStream} sends. */
    private List<Integer> listAlarmIndexes() {
        List<Handler> handlers = getWatchdog().runs.stream()
                .map(run -> run.getInvocation().handler())
                .toList();
        return IntStream.range(0, handlers.size())
                .filter(index -> handlers.get(index) == Handler.TIMER)
                .mapToObj(index -> Collections.frequency(handlers.subList(0, index), Handler.MESSAGE))
                .toList();
    }

    private GroupHistory getWatchdog() {
        return scenario.history.findMailbox(NAME).getGroup(WATCHDOG);
    }
}
