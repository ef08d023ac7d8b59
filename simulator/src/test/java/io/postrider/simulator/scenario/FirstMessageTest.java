package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A channel's first message counts from its send time, which neither its arrival nor the wall clocks prove. */
class FirstMessageTest {
    private final TimerScenario test = new TimerScenario("rig", "other");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedFirstMessageOfARestartedDeviceRaisesNoAlarm(boolean hasOnlyReadSequence) {
        test.sendHeartbeats(test.openStream("device", "rig"), 500);
        SenderHistory restarted = test.scenario.openSender("device");
        if (hasOnlyReadSequence) {
            CompletableFuture<Void> result = new CompletableFuture<>();
            restarted.getSession().getLastSequence("rig", (_, _) -> result.complete(null));
            test.scenario.cluster.await(result);
        } else {
            restarted.getStream("rig");
        }
        test.scheduler.runFor(1000);
        pauseNodes(3000);
        test.sendHeartbeats(restarted.getStream("rig"), 6000);
        assertThat(test.alarms).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 3000})
    void delayedFirstMessageHidesNoSilence(int pauseMs) {
        test.scenario.startTraffic(test.openStream("console", "rig"), 100_000);
        SendStream device = test.openStream("device", "rig");
        test.scheduler.runFor(500);
        test.scenario.stopTraffic();
        pauseNodes(pauseMs);
        test.sendHeartbeats(device, 100);
        test.scheduler.runFor(2400);
        test.sendHeartbeats(device, 4000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.NONE);
    }

    @Test
    void nodeWhoseClockIsAheadDoesNotBackdateAFirstMessage() {
        test.scenario.getMachine(0).getHost().setWallClockOffsetMs(5000);
        test.scheduler.runFor(3000);
        SenderHistory sender = test.scenario.openSender(null);
        test.scenario.sendMessages(sender.getStream("other"), 1);
        SendStream stream = sender.getStream("rig");
        test.markHeartbeat(stream.sendMessage(20), List.of());
        test.scenario.waitUntilAnswered(stream);
        sender.getSession().close(() -> {});
        test.scheduler.runFor(1000);
        assertThat(test.alarms).isEmpty();
    }

    private void pauseNodes(int durationMs) {
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        test.scheduler.scheduleMs(
                durationMs, () -> test.scenario.cluster.getMachines().forEach(SimulatedMachine::resume));
    }
}
