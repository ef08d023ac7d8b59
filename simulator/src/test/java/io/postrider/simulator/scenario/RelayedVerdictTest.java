package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Relays change no verdict, and a suspended one holds nothing. */
class RelayedVerdictTest {
    private final TimerScenario test = new TimerScenario("relay", "hub", "second", "third", "fourth");

    @Test
    void suspendedRelayWithAFullBacklogDelaysNoOtherSender() {
        test.scenario.cluster.await(test.scenario.operator.setLimits(Map.of("maxBacklogBytes", 4000L)));
        SendStream camera = test.openStream("camera", "relay");
        test.sendHeartbeats(camera, 500, "hub");
        test.runHook = run -> {
            if (run.getInvocation().mailbox().equals("relay")
                    && run.getInvocation().message() != null) {
                run.throwError("invalid image");
            }
        };
        test.sendHeartbeats(camera, 10_000, "hub");
        assertThat(camera.getStallReason()).isNotNull();
        SentMessage message = test.openStream("console", "hub").sendMessage(20);
        test.scheduler.runFor(1000);
        assertThat(message.acceptance).isNotNull();
    }

    @Test
    void overdueTimerOfASuspendedGroupDelaysNoMove() {
        test.sendHeartbeats(test.openStream("device", "hub"), 100);
        test.scenario.waitUntilHandled("hub");
        test.runHook = run -> run.throwError("faulty");
        test.sendHeartbeats(test.openStream("other", "hub"), 100);
        test.scheduler.runFor(20_000);
        for (int index = 2; index <= 4; index++) {
            long startMs = test.scheduler.getNowMs();
            test.scenario.moveMailbox("hub", test.scenario.getMachine(index % 3));
            assertThat(test.scheduler.getNowMs() - startMs).isLessThan(1000);
        }
    }

    @Test
    void senderWithTheNameOfARelayDoesNotStandInForIt() {
        SendStream device = test.openStream("relay", "relay");
        test.scenario.startTraffic(device.sender.getStream("hub"), 100_000);
        test.sendHeartbeats(device, 1000, "hub");
        test.runHook = run -> run.setDurationMs(run.getInvocation().mailbox().equals("relay") ? 300 : 0);
        test.sendHeartbeats(device, 3000, "hub");
        test.runHook = _ -> {};
        test.sendHeartbeats(device, 8000, "hub");
        assertThat(test.alarms).isEmpty();
    }

    @Test
    void relaysPassOnAllOfALongBlock() {
        SendStream device = test.openStream("device", "relay");
        test.sendHeartbeats(device, 1000, "second", "third", "fourth", "hub");
        test.blockSender(device, 120_000);
        test.sendHeartbeats(device, 1000, "second", "third", "fourth", "hub");
        assertThat(test.alarms).isEmpty();
    }

    @Test
    void firstUploadThatARelayForwardsFromATimerRaisesItsAlarms() {
        test.scenario.startTraffic(test.openStream("console", "hub"), 100_000);
        test.runHook = run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.mailbox().equals("relay") && invocation.message() != null) {
                run.emitEffect(new Effect.SetTimer("debounce", 200, false));
            } else if (invocation.mailbox().equals("relay") && invocation.handler() == Handler.TIMER) {
                test.markHeartbeat(test.scenario.history.emitMessage(run, "hub", 0), List.of());
            }
        };
        test.scheduler.runFor(60_000);
        SendStream logger = test.openStream("logger", "relay");
        for (int ageSeconds : new int[] {40, 39, 31, 30, 22, 21, 20}) {
            logger.sendBufferedMessage(ageSeconds * 1000L);
        }
        test.scheduler.runFor(2000);
        assertThat(test.alarms)
                .filteredOn(alarm -> alarm.mailbox().equals("hub"))
                .extracting(Invocation::uncertainty)
                .containsExactly(Uncertainty.NONE, Uncertainty.NONE);
    }
}
