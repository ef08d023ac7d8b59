package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device resets the watchdog of a hub through a relay with another sender. A mark covers exactly the time of its cause. */
class MarkIntervalTest {
    private final TimerScenario test = new TimerScenario("relay", "hub");
    private final SendStream console = test.openStream("console", "relay");
    private final SendStream device = test.openStream("device", "relay");

    MarkIntervalTest() {
        test.scenario.startTraffic(console, 100_000);
    }

    @Test
    void attachThatReleasesTheStageOfARelayMarksTheAlarmDownstream() {
        for (int count = 0; count < 3; count++) {
            test.markHeartbeat(device.sendBufferedMessage(0), List.of("hub"));
            test.scheduler.runFor(500);
        }
        test.scenario.cluster.await(
                test.scenario.operator.attachGroup(Selector.of("relay"), HandlerRuntime.defineGroup("other", "1")));
        test.scheduler.runFor(1000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.OUTAGE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingHubKeepsTheMarkOfABlockUpstream(boolean movesHub) {
        test.sendHeartbeats(device, 1000, "hub");
        test.scenario.startTraffic(test.openStream("direct", "hub"), 100_000);
        SendStream logger = test.startLag("hub");
        test.sendHeartbeats(device, 500, "hub");
        test.blockSender(device, 4000);
        test.sendHeartbeats(device, 4000, "hub");
        if (movesHub) {
            test.scenario.moveMailbox("hub", test.scenario.getMachine(2));
        }
        logger.promiseTime(0, Kind.FINAL);
        test.scheduler.runFor(3000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.BLOCKED_CLIENT, Uncertainty.NONE);
    }

    @Test
    void hubThatHasNotAskedGetsTheMarkWithTheNextMessage() {
        test.sendHeartbeats(device, 1000, "hub");
        test.scenario.cluster.getNetwork().isolateHost(device.sender.client.host());
        // The relay gives up on the device, while the hub's group has a backlog.
        test.runHook = run -> run.setDurationMs(
                run.getInvocation().mailbox().equals("hub")
                                && run.getInvocation().message() != null
                                && run.getInvocation().message().sender().equals("relay")
                        ? 900
                        : 0);
        SendStream other = test.openStream("other", "relay");
        test.sendHeartbeats(other, 1500, "hub");
        test.scheduler.runFor(12_000);
        test.scenario.cluster.getNetwork().healPartitions();
        test.scheduler.runFor(3000);
        test.sendHeartbeats(device, 100, "hub");
        test.scheduler.runFor(8000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.CLIENT_TIMEOUT, Uncertainty.NONE);
    }

    @Test
    void alarmsBeforeAndAfterABlockHaveNoMark() {
        SendStream direct = test.openStream("direct", "hub");
        SendStream blocked = test.openStream("blocked", "hub");
        test.scenario.sendMessages(blocked, 1);
        SendStream logger = test.startLag("hub");
        test.sendHeartbeats(direct, 100);
        test.scheduler.runFor(3000);
        test.blockSender(blocked, 1000);
        test.scheduler.runFor(1000);
        test.sendHeartbeats(direct, 100);
        test.scheduler.runFor(500);
        logger.promiseTime(0, Kind.FINAL);
        test.scheduler.runFor(3000);
        assertThat(test.listMarks()).containsExactly(Uncertainty.NONE, Uncertainty.NONE);
    }
}
