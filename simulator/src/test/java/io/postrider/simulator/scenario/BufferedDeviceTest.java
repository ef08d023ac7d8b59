package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import io.postrider.simulator.workload.RandomFaults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A device supplies the times of its readings, which reset a watchdog of 8 s. A live console may send to the same mailbox. */
class BufferedDeviceTest {
    private static final int TIMEOUT_MS = 8000;
    private static final int MINUTE_MS = 60_000;

    private Scenario scenario;
    private Scheduler scheduler;
    private long lastSequence;
    private int relayDelayMs;
    private final List<Alarm> alarms = new ArrayList<>();

    private final Map<SentMessage, Long> relayedSequences = new HashMap<>();

    private record Alarm(long afterSequence, Uncertainty uncertainty) {}

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "4, true"})
    void tenMinutesOfBufferedReadingsRaiseTheAlarmsOfLiveOnes(long seed, boolean hasConsole) {
        SendStream stream = startDevice(seed, hasConsole, 15 * MINUTE_MS);
        long timeMs = scheduler.getNowMs();
        stream.sendBufferedMessage(0);
        scenario.waitUntilAnswered(stream);
        stream.sender.client.kill();
        scheduler.runFor(11 * MINUTE_MS);
        assertThat(alarms).isEmpty();

        stream = scenario.openSender("device").getStream("rig");
        RandomFaults faults = new RandomFaults(scenario.cluster);
        List<Alarm> expected = new ArrayList<>();
        long sequence = 1;
        for (long endMs = timeMs + 10 * MINUTE_MS; timeMs < endMs; sequence++) {
            long gapMs = scheduler.drawElement(List.of(1000L, 1000L, 1000L, 7000L, 9000L));
            if (gapMs > TIMEOUT_MS) {
                expected.add(new Alarm(sequence, Uncertainty.NONE));
            }
            timeMs += gapMs;
            stream.sendBufferedMessage(scheduler.getNowMs() - timeMs);
            if (scheduler.drawChance(0.05)) {
                var _ = scenario.startMove("rig", scheduler.drawElement(scenario.cluster.getMachines()));
                faults.injectRandomFault();
                scheduler.runFor(scheduler.drawLogUniform(100, 3000));
            }
        }
        faults.stop();
        scenario.waitUntilAnswered(stream);
        stream.promiseTime(0, Kind.SILENT);
        expected.add(new Alarm(sequence, Uncertainty.NONE));
        scheduler.runFor(20_000);

        assertThat(alarms).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, 20000", "true, 20000", "false, 900000"})
    void deviceThatNeverReturnsRaisesOneMarkedAlarmAfterMaxLag(boolean hasConsole, int maxLagMs) {
        SendStream stream = startDevice(1, hasConsole, maxLagMs);
        stream.sendBufferedMessage(0);
        scenario.waitUntilAnswered(stream);
        stream.sender.client.kill();
        scheduler.runFor(maxLagMs - 5000);
        scenario.moveMailbox("rig", scenario.getMachine(1));
        assertThat(alarms).isEmpty();

        scheduler.runFor(6000);
        assertThat(alarms).containsExactly(new Alarm(1, Uncertainty.OUTAGE));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "4, true"})
    void blockedTimeDoesNotCountAsSilence(long seed, boolean hasConsole) {
        SendStream stream = startDevice(seed, hasConsole, 15 * MINUTE_MS);
        long timeMs = scheduler.getNowMs();
        stream.sendBufferedMessage(0);
        scheduler.runFor(11 * MINUTE_MS);

        List<Long> expectedSequences = new ArrayList<>();
        for (long sequence = 1; sequence <= 12; sequence++) {
            scenario.waitUntilAnswered(stream);
            long silenceMs = scheduler.drawElement(List.of(3000L, 5000L, 9000L));
            if (2 * silenceMs > TIMEOUT_MS) {
                expectedSequences.add(sequence);
            }
            timeMs += silenceMs;
            stream.promiseTime(scheduler.getNowMs() - timeMs, Kind.SILENT);
            scheduler.runFor(1000);
            timeMs += 20_000;
            for (int attempt = 0; attempt < 2; attempt++) {
                stream.promiseTime(scheduler.getNowMs() - timeMs, Kind.BLOCKED);
                scenario.moveMailbox("rig", scheduler.drawElement(scenario.cluster.getMachines()));
                scheduler.runFor(1000);
            }
            timeMs += silenceMs;
            stream.sendBufferedMessage(scheduler.getNowMs() - timeMs);
        }
        scheduler.runFor(20_000);

        assertThat(alarms).extracting(Alarm::afterSequence).isEqualTo(expectedSequences);
    }

    @Test
    void timersDoNotWaitAfterAFinalPromise() {
        SendStream stream = startDevice(1, false, 15 * MINUTE_MS);
        stream.sendBufferedMessage(0);
        scenario.waitUntilAnswered(stream);
        stream.promiseTime(0, Kind.FINAL);
        scheduler.runFor(TIMEOUT_MS - 1000);
        assertThat(alarms).isEmpty();

        scheduler.runFor(2000);
        assertThat(alarms).containsExactly(new Alarm(1, Uncertainty.NONE));
    }

    /** {@code livePath} names the mailbox to which a live console sends, or none. */
    @ParameterizedTest
    @CsvSource({"1, none", "1, relay/1", "1, rig", "2, none", "2, relay/1", "2, relay/2", "3, rig"})
    void firstUploadThroughRelaysRaisesTheAlarmsOfLiveReadings(int relayCount, String livePath) {
        SenderHistory device = startDevice(1, false, 15 * MINUTE_MS).sender;
        createRelays(relayCount);
        if (!livePath.equals("none")) {
            scenario.startTraffic(scenario.openSender("console").getStream(livePath), 500_000);
        }
        scheduler.runFor(2 * MINUTE_MS);

        SendStream stream = device.getStream("relay/" + relayCount);
        for (int ageSeconds : new int[] {60, 55, 50, 40, 35, 30, 20, 15, 10, 5}) {
            stream.sendBufferedMessage(ageSeconds * 1000L);
            scheduler.runFor(20);
        }
        scheduler.runFor(MINUTE_MS);

        assertThat(alarms).containsExactly(new Alarm(3, Uncertainty.NONE), new Alarm(6, Uncertainty.NONE));
        // The last timer is a minute overdue.
        ClusterStatus status = scenario.cluster.await(scenario.operator.getStatus());
        assertThat(status.reasons()).anyMatch(reason -> reason.contains("a timer is overdue"));
        assertThat(status.reasons().stream().anyMatch(reason -> reason.contains("has waiting messages")))
                .isEqualTo(!livePath.equals("none"));
        stream.promiseTime(0, Kind.FINAL);
        scheduler.runFor(5000);
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).reasons())
                .isEmpty();
    }

    /** A slow relay sends the readings from before and after the block in one run. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void blockInAFirstUploadThroughRelaysIsNoSilence(int relayCount, boolean isRelayDelayed) {
        SenderHistory device = startDevice(1, false, 15 * MINUTE_MS).sender;
        createRelays(relayCount);
        scheduler.runFor(2 * MINUTE_MS);
        relayDelayMs = isRelayDelayed ? 500 : 0;

        SendStream stream = device.getStream("relay/" + relayCount);
        stream.sendBufferedMessage(60_000);
        stream.sendBufferedMessage(55_000);
        scenario.waitUntilAnswered(stream);
        stream.promiseTime(35_000, Kind.BLOCKED);
        scheduler.runFor(50);
        for (int ageSeconds : new int[] {34, 30, 20, 15}) {
            stream.sendBufferedMessage(ageSeconds * 1000L);
        }
        scheduler.runFor(MINUTE_MS);

        assertThat(alarms).extracting(Alarm::afterSequence).containsExactly(4L);
    }

    @Test
    void moveDoesNotWaitForTheDevice() {
        SendStream stream = startDevice(1, false, 15 * MINUTE_MS);
        stream.sendBufferedMessage(0);
        scheduler.runFor(MINUTE_MS);
        for (int index = 1; index <= 3; index++) {
            long startMs = scheduler.getNowMs();
            scenario.moveMailbox("rig", scenario.getMachine(index % 3));
            assertThat(scheduler.getNowMs() - startMs).isLessThan(1000);
        }
    }

    private SendStream startDevice(long seed, boolean hasConsole, int maxLagMs) {
        scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        scheduler = scenario.scheduler;
        scenario.createMailbox("rig", scenario.getMachine(0));
        scenario.cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"), HandlerRuntime.defineGroup("watchdog", "").withMaxLagMs(maxLagMs)));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (isReading(run)) {
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
            }
        });
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                if (isReading(run) && group.mailbox.name.equals("rig")) {
                    lastSequence = findReadingSequence(run);
                } else if (run.getInvocation().handler() == Handler.TIMER) {
                    alarms.add(new Alarm(lastSequence, run.getInvocation().uncertainty()));
                }
            }
        });
        if (hasConsole) {
            scenario.startTraffic(scenario.openSender("console").getStream("rig"), 2_000_000);
        }
        return scenario.openSender("device").getStream("rig");
    }

    private void createRelays(int relayCount) {
        for (int index = 1; index <= relayCount; index++) {
            scenario.createMailbox("relay/" + index, scenario.getMachine(index / 2), "relay");
        }
        scenario.cluster.getHandlers().setBehavior(run -> {
            String mailbox = run.getInvocation().mailbox();
            if (run.getInvocation().message() != null && !mailbox.equals("rig")) {
                int index = Integer.parseInt(mailbox.substring("relay/".length()));
                SentMessage next = scenario.history.emitMessage(run, index == 1 ? "rig" : "relay/" + (index - 1), 0);
                if (isReading(run)) {
                    relayedSequences.put(next, findReadingSequence(run));
                    if (relayDelayMs > 0 && findReadingSequence(run) == 1) {
                        run.setDurationMs(relayDelayMs);
                    }
                }
            } else if (isReading(run)) {
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
            }
        });
    }

    private boolean isReading(Run run) {
        return findReadingSequence(run) != 0;
    }

    /** Returns 0 unless the run's message is a reading, or was relayed for one. */
    private long findReadingSequence(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message == null) {
            return 0;
        }
        return message.sender().equals("device")
                ? message.sequence()
                : relayedSequences.getOrDefault(scenario.history.identifyMessage(message.body()), 0L);
    }
}
