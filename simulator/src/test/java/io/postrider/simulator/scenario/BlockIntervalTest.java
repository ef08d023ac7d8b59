package io.postrider.simulator.scenario;

import static io.postrider.simulator.scenario.TimerScenario.TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocked time postpones only the timers that were not due at its start, also in a mailbox that lags. */
class BlockIntervalTest {
    private final TimerScenario test = new TimerScenario("rig");
    private final SendStream device = test.openStream("gateway-a", "rig");

    @Test
    void laterBlockHidesNoSilenceBeforeTheSuccessor() {
        SendStream logger = test.startLag("rig");
        test.sendHeartbeats(device, 1000);
        test.scenario.cluster.await(device.handOver("gateway-b"));
        test.scheduler.runFor(4000);
        SendStream successor = test.openStream("gateway-b", "rig");
        test.sendHeartbeats(successor, 1500);
        test.scenario.startTraffic(successor, 100_000);
        test.blockSender(device, 4000);
        test.scheduler.runFor(1000);
        logger.promiseTime(4500, Kind.SILENT);
        test.scheduler.runFor(1000);
        assertThat(test.alarms).hasSize(1);
    }

    @Test
    void groupWithABacklogRunsTheTimerAtItsTimeBeforeTheBlock() {
        long[] firstMs = {0};
        test.runHook = run -> {
            if (firstMs[0] == 0 && run.getInvocation().message() != null) {
                firstMs[0] = run.getInvocation().nowMs();
            }
        };
        test.sendHeartbeats(device, 100);
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        test.scheduler.runFor(2500);
        test.blockSender(device, 1500);
        test.sendHeartbeats(device, 100);
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::resume);
        test.sendHeartbeats(device, 3000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.NONE);
        assertThat(test.alarms.getFirst().nowMs() - firstMs[0]).isBetween(TIMEOUT_MS - 20L, TIMEOUT_MS + 20L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockOfTheRemainingSenderHidesNoSilenceOfAClosedOne(boolean isNamed) {
        test.scenario.sendMessages(device, 1);
        SendStream closing = test.openStream(isNamed ? "device" : null, "rig");
        test.runHook = run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("debounce", 200, false));
            }
        };
        test.sendHeartbeats(closing, 500);
        test.scenario.waitUntilHandled("rig");
        closing.sender.getSession().close(() -> {});
        test.scheduler.runFor(300);
        test.blockSender(device, 3000);
        assertThat(test.alarms).extracting(Invocation::timerName).contains("silence");
    }

    @Test
    void waitForHandlersDoesNotWaitForALaterBlock() {
        test.sendHeartbeats(device, 500);
        test.startLag("rig");
        test.blockSender(device, 3000);
        device.sender.getSession().close(() -> {});
        test.scheduler.runFor(500);
        long startMs = test.scheduler.getNowMs();
        test.scenario.waitUntilHandled("rig");
        assertThat(test.scheduler.getNowMs() - startMs).isLessThan(500);
    }

    @Test
    void waitForHandlersCoversAStagedMessageThatAStepOfTheClockHasMoved() {
        SendStream logger = test.startLag("rig");
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::kill);
        test.scheduler.runFor(20_000);
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::start);
        test.scenario.waitUntilSettled();
        SentMessage staged = test.scenario.openStream("rig").messages.getFirst();
        CompletableFuture<?> wait =
                test.scenario.operator.waitUntilHandled(Selector.of("rig"), new WaitOptions(false, false, true));
        test.scheduler.runFor(500);
        logger.sendBufferedMessage(15_000);
        test.scheduler.runFor(3000);
        assertThat(staged.acceptance).isNull();
        assertThat(wait).isNotDone();
        logger.promiseTime(0, Kind.SILENT);
        test.scenario.cluster.await(wait);
    }
}
