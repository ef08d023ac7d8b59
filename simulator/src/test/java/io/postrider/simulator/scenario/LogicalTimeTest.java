package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.postrider.core.handler.Effect;
import io.postrider.core.state.Command;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.workload.RandomFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timers of a mailbox with one sender, judged by the times at which that sender has sent. {@code -Dwatchdog.seedCount} extends it. */
class LogicalTimeTest {
    private static final String SEED_SOURCE = "io.postrider.simulator.scenario.WatchdogTest#listSeeds";
    private static final Effect.SetTimer WATCHDOG = new Effect.SetTimer("silence", 5000, false);

    private Scenario scenario;
    private Scheduler scheduler;
    private final List<Command> commands = new ArrayList<>();
    private final List<Run> committedRuns = new ArrayList<>();
    private int queryCount;

    private void startCluster(long seed, String... mailboxes) {
        scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        scheduler = scenario.scheduler;
        for (String mailbox : mailboxes) {
            scenario.createMailbox(mailbox, scenario.getMachine(0), "group");
        }
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onCommandCommitted(int shardId, long term, Command command) {
                commands.add(command);
            }

            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                committedRuns.add(run);
            }
        });
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.QueryClient) {
                queryCount++;
            }
            return true;
        });
    }

    @ParameterizedTest
    @MethodSource(SEED_SOURCE)
    void faultsMovesAndBacklogsChangeNoVerdict(long seed) {
        startCluster(seed, "rig/0", "rig/1", "rig/2");
        WatchdogOracle oracle = new WatchdogOracle(scenario);
        List<WatchdogOracle.Device> devices =
                Stream.of("rig/0", "rig/1", "rig/2").map(oracle::startDevice).toList();
        scheduler.runFor(1000);
        RandomFaults faults = new RandomFaults(scenario.cluster);
        for (int count = 0; count < 12; count++) {
            var _ = scenario.startMove("rig/" + count % 3, scheduler.drawElement(scenario.cluster.getMachines()));
            faults.injectRandomFault();
            long durationMs = scheduler.drawChance(0.3) ? 300 : 0;
            oracle.runHook = run -> run.setDurationMs(durationMs);
            WatchdogOracle.Device device = scheduler.drawElement(devices);
            if (device.isSending) {
                device.startSilence(scheduler.drawLogUniform(700, 3000));
            }
            scheduler.runFor(scheduler.drawLogUniform(200, 4000));
        }
        faults.stop();
        oracle.runHook = _ -> {};
        scheduler.runFor(15_000);
        devices.forEach(device -> device.isSending = false);
        scenario.finishAndCheck();

        assertThat(oracle.listWrongVerdicts()).isEmpty();
        assertThat(listExpirations()).isNotEmpty();
    }

    @Test
    void silencesInsideAnOutageOfAllReplicasRaiseTheirAlarms() {
        startCluster(1, "rig");
        WatchdogOracle.Device device = new WatchdogOracle(scenario).startDevice("rig");
        scheduler.runFor(1000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        for (long silenceMs : new long[] {1050, 850, 2000}) {
            scheduler.runFor(1000);
            device.startSilence(silenceMs);
            scheduler.runFor(silenceMs);
        }
        scenario.cluster.removeFaults();
        scheduler.runFor(20_000);

        assertThat(device.countAlarms()).isEqualTo(2);
        assertThat(listExpirations()).allMatch(run -> run.getInvocation().uncertainty() == Uncertainty.NONE);
    }

    @Test
    void everyPeriodRunsInOrderWithDelayedMessages() {
        startCluster(1, "rig");
        setFirstTimer(new Effect.SetTimer("period", 500, true));
        SendStream stream = scenario.openSender(null).getStream("rig");
        scenario.startTraffic(stream, 110_000);
        scheduler.runFor(1000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scheduler.runFor(4000);
        scenario.cluster.removeFaults();
        scheduler.runFor(5200);

        assertThat(committedRuns.stream().map(run -> run.getInvocation().nowMs()))
                .isSorted();
        long startMs = committedRuns.getFirst().getInvocation().nowMs();
        assertThat(listExpirations().stream().map(run -> run.getInvocation().nowMs() - startMs))
                .containsExactlyElementsOf(LongStream.rangeClosed(1, 20)
                        .map(index -> 500 * index)
                        .boxed()
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void faultStretchesNoShortPeriod(boolean repeats, boolean failsOver) {
        startCluster(1, "rig");
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message == null ? !repeats && run.getInvocation().handler() == Handler.TIMER : message.offset() == 0) {
                run.emitEffect(new Effect.SetTimer("period", 20, repeats));
            }
        });
        scenario.startTraffic(scenario.openSender(null).getStream("rig"), 110_000);
        scheduler.runFor(1000);
        if (failsOver) {
            scenario.getMachine(0).cutPower();
        } else {
            scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        }
        scheduler.runFor(4000);
        scenario.cluster.removeFaults();
        scheduler.runFor(5200);

        long startMs = committedRuns.getFirst().getInvocation().nowMs();
        assertThat(listExpirations().stream().map(run -> run.getInvocation().nowMs() - startMs))
                .startsWith(LongStream.rangeClosed(1, 500)
                        .map(index -> 20 * index)
                        .boxed()
                        .toArray(Long[]::new));
    }

    @Test
    void batchesForOtherMailboxesReplaceQueries() {
        startCluster(1, "rig", "busy");
        setFirstTimer(new Effect.SetTimer("period", 1000, true));
        SenderHistory sender = scenario.openSender(null);
        scenario.startTraffic(sender.getStream("busy"), 20_000);
        scheduler.runFor(1000);
        sender.getStream("rig").sendMessage(20);
        scheduler.runFor(10_200);

        assertThat(listExpirations()).hasSize(10);
        assertThat(queryCount).isZero();
    }

    @Test
    void idleClientCostsOneQueryPerExpiration() {
        startCluster(1, "rig");
        setFirstTimer(new Effect.SetTimer("period", 1000, true));
        scenario.openStream("rig");
        scheduler.runFor(10_200);

        assertThat(listExpirations()).hasSize(10);
        assertThat(queryCount).isBetween(10, 12);
    }

    @Test
    void idleClientUnderCpuPressureDoesNotStallAnotherSender() {
        startCluster(1, "rig");
        scenario.createMailbox("other", scenario.getMachine(1), "group");
        setFirstTimer(new Effect.SetTimer("silence", 8000, true));
        SenderHistory idle = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), null);
        scenario.cluster.waitUntil("the sender is open", idle::isOpen);
        idle.client.host().setPressureDelayMs(120);
        for (String mailbox : List.of("rig", "other")) {
            scenario.sendMessages(idle.getStream(mailbox), 1);
            scenario.startTraffic(scenario.openStream(mailbox), 10_000);
            scheduler.runFor(1100);
        }

        for (int count = 0; count < 50; count++) {
            int runCount = scenario.cluster.getHandlers().getRuns().size();
            scheduler.runFor(100);
            assertThat(scenario.cluster.getHandlers().getRuns().size() - runCount)
                    .isGreaterThan(15);
        }
        assertThat(queryCount).isPositive();
    }

    @Test
    void lostBatchHoldsBackThePromisesOfItsStream() {
        startCluster(1, "rig", "busy");
        WatchdogOracle.Device device = new WatchdogOracle(scenario).startDevice("rig");
        SendStream busy = device.sender.getStream("busy");
        scenario.startTraffic(busy, 20_000);
        scheduler.runFor(1000);
        long rigId = scenario.history.findMailbox("rig").state.id;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append append)
                || LittleEndian.getLong(append.runs().array(), append.runs().offset()) != rigId;
        scenario.cluster.getNetwork().addFilter(filter);
        scheduler.runFor(5000);
        scenario.cluster.getNetwork().removeFilter(filter);
        scheduler.runFor(10_000);

        assertThat(device.countAlarms()).isZero();
    }

    @Test
    void timerOfASenderThatClosesIsNotEarlyAfterAnIdleConnection() {
        startCluster(1, "rig", "other");
        setFirstTimer(new Effect.SetTimer("deadline", 1000, false));
        SenderHistory sender = scenario.openStream("other").sender;
        scheduler.runFor(300_000);
        scenario.sendMessages(sender.getStream("rig"), 1);
        sender.getSession().close(() -> {});
        scheduler.runFor(950);
        assertThat(listExpirations()).isEmpty();

        scheduler.runFor(200);
        assertThat(listExpirations()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {30_000, 4_000_000})
    void idleMailboxFollowsItsClientAfterAnOutageOfAllReplicas(long outageMs) {
        startCluster(1, "rig");
        setFirstTimer(new Effect.SetTimer("period", 1000, true));
        scenario.openStream("rig");
        scheduler.runFor(2000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scheduler.runFor(outageMs);
        scenario.cluster.removeFaults();
        scheduler.runFor(15_000);

        Run first = committedRuns.getFirst();
        Run last = listExpirations().getLast();
        assertThat(last.getInvocation().nowMs() - first.getInvocation().nowMs())
                .isCloseTo(last.getStartMs() - first.getStartMs(), within(100L));
    }

    @Test
    void deviceThatAwaitsACallRaisesNoAlarm() {
        startCluster(1, "rig");
        setFirstTimer(new Effect.SetTimer("silence", 1000, false));
        SenderHistory device = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), null);
        scenario.cluster.waitUntil("the sender is open", device::isOpen);
        device.getStream("rig").sendMessage(20);
        scheduler.runFor(100);
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scheduler.scheduleMs(4000, scenario.cluster::removeFaults);
        scenario.cluster.await(device.client.operations().getBriefcase("rig", "group"));
        scheduler.runFor(700);
        assertThat(listExpirations()).isEmpty();

        scheduler.runFor(1000);
        assertThat(listExpirations()).hasSize(1);
    }

    @Test
    void silenceOfAClientWithASubscriptionRaisesItsAlarm() {
        startCluster(1, "rig", "replies");
        WatchdogOracle.Device device = new WatchdogOracle(scenario).startDevice("rig");
        scheduler.runFor(1000);
        scenario.cluster.await(device.sender.client.operations().openSubscription("replies", "reader"));
        scheduler.runFor(1000);
        device.startSilence(1300);
        scheduler.runFor(3000);

        assertThat(device.countAlarms()).isOne();
    }

    @Test
    void stuckChannelHidesNoSilenceOfAnother() {
        startCluster(1, "rig");
        int shardId = scenario.createMailbox("archive", scenario.getMachine(1)).shardId;
        WatchdogOracle.Device device = new WatchdogOracle(scenario).startDevice("rig");
        SendStream archive = device.sender.getStream("archive");
        scenario.sendMessages(archive, 1);
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || RequestFrame.CODEC.decode(frame).shardId() != shardId);
        archive.sendMessage(20);
        scheduler.runFor(1000);
        device.startSilence(1150);
        scheduler.runFor(2000);

        assertThat(device.countAlarms()).isOne();
    }

    enum OwnerChange {
        NONE,
        MOVE,
        FAILOVER
    }

    @ParameterizedTest
    @EnumSource
    void deviceThatAwaitsItsBacklogHasTheWholeDelayAfterwards(OwnerChange change) {
        sendAndAwaitBacklog(WATCHDOG);
        long waitEndNanos = scheduler.getNowNanos();
        changeOwner(change);
        scheduler.runFor(4800 - (scheduler.getNowNanos() - waitEndNanos) / 1_000_000);
        assertThat(listExpirations()).isEmpty();

        scheduler.runFor(300);
        assertThat(listExpirations()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void messageThatFollowsAnAwaitedBacklogResetsTheWatchdog(OwnerChange change) {
        SendStream stream = sendAndAwaitBacklog(WATCHDOG);
        changeOwner(change);
        scheduler.runFor(500);
        scenario.sendMessages(stream, 1);
        scheduler.runFor(4000);

        assertThat(listExpirations()).isEmpty();
    }

    @Test
    void repeatedMovesDoNotPostponeTheAlarmAfterAnAwaitedBacklog() {
        sendAndAwaitBacklog(WATCHDOG);
        for (int count = 1; count <= 6; count++) {
            scheduler.runFor(1000);
            scenario.moveMailbox("rig", scenario.getMachine(count % 3));
        }

        assertThat(listExpirations()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void shorterTimerDoesNotReleaseTheWatchdogAfterAnAwaitedBacklog(OwnerChange change) {
        sendAndAwaitBacklog(WATCHDOG, new Effect.SetTimer("debounce", 100, false));
        changeOwner(change);
        scheduler.runFor(1000);

        assertThat(listExpirations()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void awaitedMessageDoesNotRestartAnEarlierDeadline(OwnerChange change) {
        startCluster(1, "rig");
        setFirstTimer(new Effect.SetTimer("deadline", 20_000, false));
        SendStream stream = openDeviceStream();
        scenario.sendMessages(stream, 1);
        scheduler.runFor(15_000);
        sendAndAwaitMessages(stream, 1);
        changeOwner(change);
        scheduler.runFor(6000);

        assertThat(listExpirations()).hasSize(1);
    }

    @Test
    void deviceThatAwaitsItsListenerBesideAnotherDeviceRaisesNoAlarm() {
        startCluster(1, "rig");
        scenario.createMailbox("other", scenario.getMachine(1), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(
                        message.sequence() < 3
                                ? new Effect.SetTimer("silence", 500, false)
                                : new Effect.CancelTimer("silence"));
            }
        });
        SendStream stream = openDeviceStream();
        scenario.startTraffic(stream.sender.getStream("other"), 20_000);
        scenario.sendMessages(stream, 1);
        scenario.getMachine(0).pause();
        scenario.sendMessages(stream, 1);
        scenario.sendMessages(stream, 1);
        scheduler.runFor(1000);

        assertThat(listExpirations()).isEmpty();
    }

    @Test
    void tickOfAnotherGroupDoesNotReleaseTheWatchdogOfAnAwaitedBacklog() {
        startCluster(1);
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog", "periodic");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                boolean isWatchdog = run.getInvocation().definition().name().equals("watchdog");
                run.setDurationMs(isWatchdog ? 300 : 0);
                run.emitEffect(isWatchdog ? WATCHDOG : new Effect.SetTimer("period", 1000, true));
            }
        });
        sendAndAwaitMessages(openDeviceStream(), 50);
        scheduler.runFor(1000);

        assertThat(listExpirations())
                .noneMatch(run -> run.getInvocation().timerName().equals(WATCHDOG.name()));
    }

    /** Sends a backlog of 9 s whose runs each set {@code timers}, and returns when it has been handled. */
    private SendStream sendAndAwaitBacklog(Effect.SetTimer... timers) {
        startCluster(1, "rig");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.setDurationMs(15);
                Stream.of(timers).forEach(run::emitEffect);
            }
        });
        SendStream stream = openDeviceStream();
        sendAndAwaitMessages(stream, 600);
        return stream;
    }

    private SendStream openDeviceStream() {
        SenderHistory device = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), null);
        scenario.cluster.waitUntil("the sender is open", device::isOpen);
        return device.getStream("rig");
    }

    private void sendAndAwaitMessages(SendStream stream, int messageCount) {
        scenario.sendMessages(stream, messageCount);
        scenario.cluster.await(stream.sender
                .client
                .operations()
                .waitUntilHandled(Selector.of("rig"), new WaitOptions(false, false, true)));
    }

    private void changeOwner(OwnerChange change) {
        if (change == OwnerChange.MOVE) {
            scenario.moveMailbox("rig", scenario.getMachine(1));
        } else if (change == OwnerChange.FAILOVER) {
            scenario.getMachine(0).cutPower();
            scheduler.runFor(3000);
        }
    }

    @Test
    void pauseOfAClientThatAwaitsAnAcknowledgementIsASilence() {
        startCluster(1, "rig");
        WatchdogOracle.Device device = new WatchdogOracle(scenario).startDevice("rig");
        device.sender.assumeAcknowledgementWaits();
        scheduler.runFor(1000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scheduler.runFor(150);
        device.startSilence(2000);
        device.sender.client.process().pause();
        scheduler.runFor(1990);
        device.sender.client.process().resume();
        scenario.cluster.removeFaults();
        scheduler.runFor(5000);

        assertThat(device.countAlarms()).isOne();
    }

    @Test
    void deadlineThatIsSetAfterAnOutageKeepsItsDelay() {
        startCluster(1, "rig");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.FAILOVER) {
                run.emitEffect(new Effect.SetTimer("deadline", 8000, false));
            }
        });
        scenario.startTraffic(scenario.openSender(null).getStream("rig"), 100_000);
        scheduler.runFor(1000);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scheduler.runFor(20_000);
        scenario.cluster.removeFaults();
        scheduler.runFor(7900);
        assertThat(listExpirations()).isEmpty();

        scheduler.runFor(30_000);
        assertThat(listExpirations()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 10})
    void timerWhoseRunsOutlastItsDelayDoesNotStarveMessages(long delayMs) {
        startCluster(1, "rig");
        scenario.cluster.getHandlers().setBehavior(run -> {
            boolean isExpiration = run.getInvocation().handler() == Handler.TIMER;
            run.setDurationMs(isExpiration ? 150 : 0);
            if (isExpiration || run.getInvocation().message().sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("chain", delayMs, false));
            }
        });
        scenario.startTraffic(scenario.openSender(null).getStream("rig"), 100_000);
        scheduler.runFor(30_000);

        assertThat(committedRuns.size() - listExpirations().size()).isGreaterThan(280);
    }

    @ParameterizedTest
    @MethodSource(SEED_SOURCE)
    void secondSenderThatComesAndGoesChangesNoVerdict(long seed) {
        startCluster(seed, "rig");
        WatchdogOracle oracle = new WatchdogOracle(scenario);
        WatchdogOracle.Device device = oracle.startDevice("rig");
        for (int count = 0; count < 10; count++) {
            scheduler.runFor(500);
            long silenceMs = scheduler.drawElement(List.of(700L, 1300L));
            device.startSilence(silenceMs);
            scheduler.runFor(scheduler.getRandom().nextLong(silenceMs + 200));
            SendStream other = scenario.openStream("rig");
            scheduler.runFor(1500);
            device.startSilence(silenceMs);
            scheduler.runFor(scheduler.getRandom().nextLong(silenceMs + 200));
            other.sender.getSession().close(() -> {});
            scheduler.runFor(1500);
        }
        scenario.waitUntilHandled("rig");

        assertThat(oracle.listWrongVerdicts()).isEmpty();
    }

    @Test
    void expirationThatFailsBeforeAMessageIsSkippedInsteadOfThatMessage() {
        startCluster(1, "rig");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                run.throwError("faulty timer");
            } else if (run.getInvocation().message().sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("faulty", 100, false));
            }
        });
        SendStream stream = scenario.openSender(null).getStream("rig");
        stream.sendMessage(20);
        scheduler.runFor(50);
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scheduler.runFor(100);
        stream.sendMessage(20);
        scenario.cluster.removeFaults();
        scheduler.runFor(2000);
        scenario.cluster.await(scenario.operator.resumeGroup(Selector.of("rig"), "group", true));
        scenario.waitUntilHandled("rig");

        assertThat(scenario.history.findMailbox("rig").state.getDeadLetters())
                .extracting(DeadLetter::subject)
                .containsExactly("onTimer faulty");

        assertThat(committedRuns).hasSize(2);
    }

    private void setFirstTimer(Effect.SetTimer timer) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null
                    && message.sequence() == 1
                    && run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(timer);
            }
        });
    }

    private List<Run> listExpirations() {
        return committedRuns.stream()
                .filter(run -> run.getInvocation().handler() == Handler.TIMER)
                .toList();
    }
}
