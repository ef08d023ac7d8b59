package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with supplied times feeds a rig, which sends to a summary with another sender. Then the gateway stops. */
class SuspendedSenderTest {
    private final TimerScenario test = new TimerScenario("rig", "summary");
    private final SendStream console = test.openStream("console", "summary");
    private SendStream gateway = test.openStream("gateway", "rig");

    SuspendedSenderTest() {
        test.scenario.sendMessages(console, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "summary"})
    void suspensionStopsItsWatchdogAndDelaysNoOtherSender(String watchdogMailbox) {
        sendReading(0, watchdogMailbox);
        suspendGateway();
        for (int minute = 0; minute < 12; minute++) {
            test.scheduler.runFor(60_000);
            SentMessage message = console.sendMessage(20);
            test.scheduler.runFor(200);
            assertThat(message.acceptance).isNotNull();
            if (minute == 5) {
                test.scenario.moveMailbox("rig", test.scenario.getMachine(2));
            }
        }
        assertThat(test.alarms).isEmpty();
        gateway = test.openStream("gateway", "rig");
        sendReading(0, watchdogMailbox);
        test.scheduler.runFor(5000);
        gateway.promiseTime(0, Kind.SILENT);
        test.scheduler.runFor(500);
        assertThat(test.alarms).hasSize(1);
    }

    /** The gateway restarts 30 s before it reaches the cluster, and {@code firstGapMs} before its device's next reading. */
    @ParameterizedTest
    @CsvSource({"1000, 1", "3000, 2"})
    void silencesAfterAnOfflineRestartCount(int firstGapMs, int expectedCount) {
        sendReading(0, "rig");
        suspendGateway();
        test.scenario.startTraffic(console, 100_000);
        test.scheduler.runFor(60_000);
        gateway = test.openStream("gateway", "rig");
        test.scheduler.runFor(100);
        gateway.promiseTime(30_000, Kind.BLOCKED);
        test.scheduler.runFor(100);
        for (int ageMs : new int[] {30_000, 29_000, 25_000, 24_000}) {
            test.markHeartbeat(gateway.sendBufferedMessage(ageMs - firstGapMs + 100), List.of());
        }
        test.scheduler.runFor(1000);
        assertThat(test.alarms)
                .extracting(Invocation::uncertainty)
                .hasSize(expectedCount)
                .containsOnly(Uncertainty.NONE);
    }

    /** The device is silent for 20 s after the gateway's restart. It returns before the gateway reaches the cluster, or never. */
    @ParameterizedTest
    @CsvSource({"rig, true", "summary, true", "rig, false", "summary, false"})
    void silenceAfterAnOfflineRestartRaisesOneTimelyAlarm(String watchdogMailbox, boolean returns) {
        long lastReadingMs = gateway.sender.client.router().getLoop().getWallClockMs();
        sendReading(0, watchdogMailbox);
        suspendGateway();
        test.scenario.startTraffic(console, 100_000);
        test.scheduler.runFor(30_000);
        gateway = test.openStream("gateway", "rig");
        test.scheduler.runFor(100);
        gateway.promiseTime(20_000, Kind.BLOCKED);
        test.scheduler.runFor(20);
        if (returns) {
            sendReading(0, watchdogMailbox);
        }
        for (int count = 0; count < (returns ? 2 : 10); count++) {
            gateway.promiseTime(0, Kind.SILENT);
            test.scheduler.runFor(500);
        }
        assertThat(test.alarms)
                .singleElement()
                .satisfies(alarm -> assertThat(alarm.nowMs() - lastReadingMs).isBetween(11_500L, 13_000L));
    }

    @Test
    void statusNamesTheSenderAtTheRootOfAWait() {
        sendReading(0, "summary");
        gateway.sender.client.kill();
        test.scenario.startTraffic(console, 1_000_000);
        test.scheduler.runFor(25_000);
        assertThat(test.scenario
                        .cluster
                        .await(test.scenario.operator.getStatus())
                        .toString())
                .contains("waits for sender 'gateway', whose last sentAtMs or promise in mailbox 'rig'")
                .doesNotContain("mailbox upstream");
    }

    private void sendReading(int ageMs, String watchdogMailbox) {
        // The first one opens the channel to the summary in either case.
        test.markHeartbeat(
                gateway.sendBufferedMessage(ageMs),
                watchdogMailbox.equals("rig") ? TimerScenario.createPassivePath("summary") : List.of("summary"));
        if (watchdogMailbox.equals("rig")) {
            test.markHeartbeat(gateway.sendBufferedMessage(ageMs), List.of());
        }
        test.scheduler.runFor(200);
    }

    private void suspendGateway() {
        gateway.promiseTime(0, Kind.SUSPENDED);
        test.scheduler.runFor(100);
        gateway.sender.client.kill();
    }
}
