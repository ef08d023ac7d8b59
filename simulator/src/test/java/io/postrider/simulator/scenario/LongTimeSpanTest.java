package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long watchdogs, long outages and uploads of a long past give the verdicts and periods of short ones. */
class LongTimeSpanTest {
    private static final int MINUTE_MS = 60_000;

    private final TimerScenario test = new TimerScenario("rig");

    @Test
    void blockedTimeDoesNotCountForALongWatchdog() {
        test.runHook = run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 25 * MINUTE_MS, false));
            }
        };
        SendStream device = test.openStream("device", "rig");
        test.scenario.sendMessages(device, 1);
        test.scheduler.runFor(25 * MINUTE_MS - 10_000);
        test.blockSender(device, 25_000);
        test.scenario.sendMessages(device, 1);
        assertThat(test.alarms).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"120, false", "20, true"})
    void uploadAfterALongOutageRaisesTheAlarmOfItsSilence(int outageMinutes, boolean hasNewSender) {
        replaceGroup(HandlerRuntime.defineGroup("main", "2").withMaxLagMs(24 * 60 * MINUTE_MS));
        SendStream logger = test.openStream("logger", "rig");
        test.markHeartbeat(logger.sendBufferedMessage(0), List.of());
        test.scheduler.runFor(500);
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::kill);
        logger.sender.client.kill();
        test.scheduler.runFor(outageMinutes * (long) MINUTE_MS);
        test.scenario.cluster.getMachines().forEach(SimulatedMachine::start);
        test.scenario.waitUntilSettled();
        if (hasNewSender) {
            test.scenario.openStream("rig");
        }
        test.markHeartbeat(
                test.openStream("logger", "rig").sendBufferedMessage((outageMinutes - 3L) * MINUTE_MS), List.of());
        test.scheduler.runFor(1000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.NONE);
    }

    @Test
    void moveToANodeWhoseClockIsAheadChangesNoVerdictOfABufferedDevice() {
        test.scenario.getMachine(1).getHost().setWallClockOffsetMs(3000);
        test.scenario.startTraffic(test.openStream("console", "rig"), 100_000);
        SendStream logger = test.openStream("logger", "rig");
        test.markHeartbeat(logger.sendBufferedMessage(0), List.of());
        test.scheduler.runFor(500);
        test.scenario.moveMailbox("rig", test.scenario.getMachine(1));
        test.scheduler.runFor(3500);
        test.markHeartbeat(logger.sendBufferedMessage(0), List.of());
        test.scheduler.runFor(1000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.NONE);
    }

    @Test
    void skippedPeriodCostsNoOtherPeriod() {
        replaceGroup(HandlerRuntime.defineGroup("main", "2", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER));
        long[] failingMs = {0};
        test.runHook = run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.message() != null && invocation.message().sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("window", 1000, true));
                failingMs[0] = invocation.nowMs() + 2000;
            } else if (invocation.handler() == Handler.TIMER && Math.abs(invocation.nowMs() - failingMs[0]) < 500) {
                run.throwError("empty window");
            }
        };
        test.scheduler.runFor(MINUTE_MS);
        SendStream logger = test.openStream("logger", "rig");
        logger.sendBufferedMessage(30_000);
        logger.sendBufferedMessage(10_500);
        test.scheduler.runFor(2000);
        assertThat(test.alarms).hasSize(18);
    }

    @Test
    void slowStartOfAnUploadDropsNoPeriod() {
        test.runHook = run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().message().sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("sample", 20, true));
            }
        };
        test.scheduler.runFor(MINUTE_MS);
        SendStream logger = test.openStream("logger", "rig");
        long startMs = test.scheduler.getNowMs() - 50_000;
        for (int index = 0; index <= 100; index++) {
            logger.sendBufferedMessage(test.scheduler.getNowMs() - (startMs + 50L * index));
            test.scheduler.runFor(index < 10 ? 150 : 0);
        }
        test.scheduler.runFor(2000);
        assertThat(test.alarms).hasSize(249);
    }

    private void replaceGroup(GroupSpec group) {
        test.scenario.cluster.await(test.scenario.operator.replaceGroup(Selector.of("rig"), group, false));
    }
}
