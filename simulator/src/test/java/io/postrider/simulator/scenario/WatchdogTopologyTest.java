package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Watchdogs behind relays with several sources, and in cycles. {@code -Dwatchdog.seedCount} extends the random cases. */
class WatchdogTopologyTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final WatchdogOracle oracle = new WatchdogOracle(scenario);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void silenceBehindAHubRaisesOnlyItsOwnAlarm(int hubMachineIndex) {
        createMailboxes("a", "b", "monitor");
        scenario.createMailbox("hub", scenario.getMachine(hubMachineIndex), "group");
        WatchdogOracle.Device silent = oracle.startDevice("a", "hub", "monitor");
        WatchdogOracle.Device delayed = oracle.startDevice("b", "hub", "monitor");
        scheduler.runFor(3050);
        scenario.cluster.getNetwork().isolateHost(delayed.sender.client.host());
        silent.startSilence(2000);
        scheduler.runFor(4000);
        scenario.cluster.getNetwork().healPartitions();
        scheduler.runFor(10_000);
        assertThat(delayed.countAlarms()).isZero();
        assertThat(silent.countAlarms()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig decoder rig", "rig rig", "rig decoder rig monitor", "rig rig monitor"})
    void delayOnAReplyPathRaisesNoAlarm(String path) {
        createMailboxes("rig", "decoder", "monitor");
        WatchdogOracle.Device device = oracle.startDevice(path.split(" "));
        scheduler.runFor(3000);
        oracle.setSenderHook("loader", run -> run.setDurationMs(15));
        scenario.sendMessages(scenario.openSender("loader").getStream("rig"), 200);
        scheduler.runFor(10_000);
        assertThat(device.countAlarms()).isZero();
        device.startSilence(1400);
        scheduler.runFor(5000);
        assertThat(device.countAlarms()).isOne();
    }

    @Test
    void timersInALargeRingExpireOnTime() {
        int count = 150;
        createMailboxes(IntStream.range(0, count).mapToObj(String::valueOf).toArray(String[]::new));
        Map<String, Long> expirationTimesMs = new HashMap<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            String name = run.getInvocation().mailbox();
            if (message == null) {
                expirationTimesMs.put(name, run.getStartMs());
            } else if (message.sender().equals("gateway")) {
                scenario.history.emitMessage(run, String.valueOf((Integer.parseInt(name) + 1) % count), 0);
                if (message.sequence() == 3) {
                    run.emitEffect(new Effect.SetTimer("deadline", name.equals("0") ? 1000 : 4000, false));
                }
            }
        });
        SenderHistory gateway = scenario.openSender("gateway");
        for (int index = 0; index < count; index++) {
            scenario.startTraffic(gateway.getStream(String.valueOf(index)), 1_000_000);
        }
        scheduler.runFor(4500);
        assertThat(expirationTimesMs).hasSize(1);
        scheduler.runFor(3000);
        assertThat(expirationTimesMs).hasSize(count);
    }

    /** Each reading ends a silence, which every mailbox of the ring must order after those of its neighbours. */
    @Test
    void silencesInARingDoNotWaitForEachOther() {
        int count = 60;
        createMailboxes(IntStream.range(0, count).mapToObj(String::valueOf).toArray(String[]::new));
        Map<String, Long> expirationTimesMs = new HashMap<>();
        LongSummaryStatistics periodsMs = new LongSummaryStatistics();
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            String name = run.getInvocation().mailbox();
            if (run.getInvocation().timerName().equals("check")) {
                periodsMs.accept(run.getStartMs() - expirationTimesMs.put(name, run.getStartMs()));
            } else if (message != null && message.sender().equals("gateway")) {
                int step = message.sequence() % 2 == 0 ? 1 : count - 1;
                scenario.history.emitMessage(run, String.valueOf((Integer.parseInt(name) + step) % count), 0);
                if (message.sequence() == 1) {
                    expirationTimesMs.put(name, run.getStartMs());
                    run.emitEffect(new Effect.SetTimer("check", 1000, true));
                } else if (message.sequence() == 4) {
                    run.emitEffect(new Effect.SetTimer("deadline", 1000, false));
                }
            }
        });
        SenderHistory gateway = scenario.openSender("gateway");
        for (int reading = 0; reading < 20; reading++) {
            for (int index = 0; index < count; index++) {
                gateway.getStream(String.valueOf(index)).sendMessage(20);
                scheduler.runFor(3);
            }
            scheduler.runFor(1000);
        }
        assertThat(periodsMs.getCount()).isGreaterThan(10L * count);
        // A deadlock would last until the deferrals end after 10 s.
        assertThat(periodsMs.getMax()).isLessThan(9000);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40})
    void moveEffectsAndTimersCatchUpAfterADelay(int messagesPerMove) {
        createMailboxes("router", "monitor");
        Map<Handler, Run> lastRuns = new EnumMap<>(Handler.class);
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (run.getInvocation().mailbox().equals("monitor")) {
                lastRuns.put(run.getInvocation().handler(), run);
                if (message != null && message.sequence() == 1) {
                    run.emitEffect(new Effect.SetTimer("check", 500, true));
                }
            } else if (message != null) {
                if (message.sequence() % messagesPerMove == 0) {
                    int machineIndex = 1 + (int) (message.sequence() / messagesPerMove % 2);
                    run.emitEffect(new Effect.MoveMailbox(
                            "monitor",
                            Target.ofMachine(scenario.getMachine(machineIndex).getName())));
                }
                scenario.history.emitMessage(run, "monitor", 0);
            }
        });
        scenario.startTraffic(scenario.openStream("router"), 100_000);
        scheduler.runFor(5000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scheduler.runFor(15_000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::resume);
        scheduler.runFor(30_000);
        assertThat(lastRuns.get(Handler.MESSAGE).getInvocation().message().sequence())
                .isGreaterThan(480);
        assertThat(scheduler.getNowMs() - lastRuns.get(Handler.TIMER).getStartMs())
                .isLessThan(2000);
    }

    @Test
    void firstMessageInACycleWithSlowLinksDoesNotWaitForItself() {
        assertFirstMessageIsAccepted(20_000_000, 6000);
    }

    @Test
    @ExpectedToFail(value = "N128", withExceptions = AssertionError.class)
    void firstMessageInACycleWithDistantLinksIsAcceptedAsSoon() {
        assertFirstMessageIsAccepted(60_000_000, 6000);
    }

    private void assertFirstMessageIsAccepted(long latencyNanos, long maxWaitMs) {
        createMailboxes("a", "b", "c");
        scenario.cluster.getNetwork().setLatencyNanos(latencyNanos);
        oracle.startDevice("a", "b", "c");
        oracle.startDevice("b", "c", "a");
        oracle.startDevice("c", "a", "b");
        scheduler.runFor(30_000);
        SentMessage message = scenario.openSender(null).getStream("a").sendMessage(20);
        scheduler.runFor(maxWaitMs);
        assertThat(message.acceptance).isNotNull();
    }

    private void createMailboxes(String... names) {
        for (int index = 0; index < names.length; index++) {
            scenario.createMailbox(names[index], scenario.getMachine(index % 3), "group");
        }
    }
}
