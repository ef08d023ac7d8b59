package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device's messages are staged behind those of a delayed sender. They meet faults, operations and limits. */
class StagedMessageTest {
    private static final int TIMEOUT_MS = 8000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final List<Run> runs = new ArrayList<>();
    private final SendStream device;
    private final SendStream delayed;
    private boolean isDelaying;
    private int queryCount;
    private int queriedChannelCount;

    enum Fault {
        MOVE,
        FAILOVER,
        RESTART,
        FULL_DISK
    }

    StagedMessageTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
            }
        });
        device = scenario.openStream("rig");
        delayed = scenario.openStream("rig");
        scheduler.runFor(100);
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                runs.add(run);
            }
        });
        SimulatedNetwork network = scenario.cluster.getNetwork();
        network.addFilter((source, _, type, frame, _) -> {
            Object request =
                    type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame).request() : null;
            if (request instanceof DataRequest.QueryClient query) {
                queryCount++;
                queriedChannelCount += query.channels().size();
            }
            return !(isDelaying && source == delayed.sender.client.endpoint() && request instanceof DataRequest.Append);
        });
    }

    @ParameterizedTest
    @EnumSource
    void stagedMessagesSurviveAFault(Fault fault) {
        SentMessage staged = stageMessage();
        switch (fault) {
            case MOVE -> scenario.moveMailbox("rig", scenario.getMachine(1));
            case FAILOVER -> scenario.getMachine(0).cutPower();
            case RESTART -> scenario.cluster.getMachines().forEach(SimulatedMachine::kill);
            case FULL_DISK ->
                scenario.cluster
                        .getMachines()
                        .forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(0)));
        }
        scheduler.runFor(2000);
        assertThat(staged.acceptance).isNull();

        isDelaying = false;
        scenario.finishAndCheck();
        assertThat(staged.acceptance.readerOffset())
                .isGreaterThan(delayed.messages.getLast().acceptance.readerOffset());
    }

    @Test
    void newSubscriptionStartsAfterTheAcknowledgedMessages() {
        stageMessage();
        var subscription = scenario.operator.openSubscription("rig", "reader");
        scheduler.runFor(1000);
        assertThat(subscription).isNotDone();

        isDelaying = false;
        scenario.cluster.await(subscription);
        assertThat(device.messages.getLast().acceptance).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 300, 2500})
    void idleRelaysDelayAMessageToTheirHubOnlyForAQuery(int pauseMs) {
        MailboxHistory hub = scenario.createMailbox("hub", scenario.getMachine(1), "watchdog");
        SenderHistory sender = scenario.openSender(null);
        List<SendStream> streams = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            streams.add(sender.getStream(
                    scenario.createMailbox("relay/" + index, scenario.getMachine(index % 3), "relay").name));
        }
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals(hub.name)) {
                run.emitEffect(new Effect.SetTimer("silence", 30_000, false));
            } else if (run.getInvocation().message() != null) {
                scenario.history.emitMessage(run, hub.name, 0);
            }
        });
        for (int index = 0; index < 40; index++) {
            int expectedCount = index + 1;
            streams.get(index % streams.size()).sendMessage(20);
            assertThat(scheduler.runUntil(
                            () -> hub.events.stream()
                                            .filter(event -> event.message() != null)
                                            .count()
                                    == expectedCount,
                            150))
                    .as("message %d", index)
                    .isTrue();
            scheduler.runFor(pauseMs);
        }
    }

    @Test
    @ExpectedToFail(value = "N160", withExceptions = AssertionError.class)
    void silenceInTheFirstBacklogOfARelayRaisesAnAlarm() {
        MailboxHistory hub = scenario.createMailbox("hub", scenario.getMachine(1), "watchdog");
        scenario.createMailbox("relay", scenario.getMachine(2), "relay");
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && run.getInvocation().mailbox().equals(hub.name)) {
                run.emitEffect(new Effect.SetTimer("silence", 300, false));
            } else if (message != null) {
                run.setDurationMs(message.sequence() == 1 ? 900 : 1);
                scenario.history.emitMessage(run, hub.name, 0);
            }
        });
        SendStream stream = scenario.openStream("relay");
        for (int index = 0; index < 40; index++) {
            stream.sendMessage(20);
            scheduler.runFor(index == 1 ? 700 : 50);
        }
        assertThat(hub.getGroup("watchdog").countRuns(Handler.TIMER)).isOne();
    }

    @Test
    void mailboxWithRetentionSortsTheMessagesOfItsFirstGroup() {
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec("archive", target, List.of(), null).withRetention(Retention.ofBytes(1 << 20))));
        SendStream delayedStream = delayed.sender.getStream("archive");
        SendStream deviceStream = device.sender.getStream("archive");
        List.of(delayedStream, deviceStream).forEach(stream -> scenario.sendMessages(stream, 1));
        isDelaying = true;
        SentMessage earlier = delayedStream.sendMessage(20);
        scheduler.runFor(1000);
        SentMessage later = deviceStream.sendMessage(20);
        scheduler.runFor(1000);
        isDelaying = false;
        scenario.cluster.waitUntil("both have offsets", () -> earlier.acceptance != null && later.acceptance != null);

        assertThat(earlier.acceptance.readerOffset()).isLessThan(later.acceptance.readerOffset());
    }

    @Test
    void awaitedSenderPassesAFullBacklog() {
        scenario.cluster.await(scenario.operator.setLimits(Map.of("maxBacklogBytes", 2000L)));
        stageMessage();
        IntStream.range(0, 100).forEach(_ -> device.sendMessage(20));
        scheduler.runFor(1000);
        assertThat(device.getStallReason()).isNotNull();

        isDelaying = false;
        scenario.finishAndCheck();
        assertThat(device.messages).allMatch(message -> message.acceptance != null);
    }

    @Test
    void waitAndDetachFollowTheStagedMessages() {
        SentMessage staged = stageMessage();
        CompletableFuture<?> wait =
                scenario.operator.waitUntilHandled(Selector.of("rig"), new WaitOptions(false, false, true));
        CompletableFuture<?> detach = scenario.operator.detachGroup(Selector.of("rig"), "watchdog", false);
        scheduler.runFor(3000);
        assertThat(List.of(wait, detach)).noneMatch(CompletableFuture::isDone);

        isDelaying = false;
        scenario.cluster.await(CompletableFuture.allOf(wait, detach));
        assertThat(runs)
                .filteredOn(run -> run.getInvocation().message() != null)
                .hasSize(4);
        assertThat(staged.acceptance.record().isMarked()).isFalse();
    }

    @Test
    void detachThatHasWaitedReleasesTheStagedMessagesWithAMark() {
        SentMessage staged = stageMessage();
        scenario.cluster.await(scenario.operator.detachGroup(Selector.of("rig"), "watchdog", false));

        assertThat(runs).anyMatch(run -> run.getInvocation().message() != null);
        assertThat(staged.acceptance.record().isMarked()).isTrue();
    }

    @Test
    void deletionRunsTheStagedMessages() {
        SentMessage staged = stageMessage();
        CompletableFuture<Void> deletion = scenario.operator.deleteMailbox(Selector.of("rig"), false);
        scheduler.runFor(1000);
        isDelaying = false;
        scenario.cluster.await(deletion);

        assertThat(runs)
                .anyMatch(run -> run.getInvocation().message() != null
                        && staged.isAcceptedAs(run.getInvocation().message()));
    }

    @Test
    void statusAndDescriptionShowStagedMessages() {
        stageMessage();
        scenario.startTraffic(device, 1_000_000);
        scheduler.runFor(16_000);

        assertThat(scenario.cluster
                        .await(scenario.operator.describeMailbox("rig"))
                        .orElseThrow()
                        .description()
                        .backlog())
                .isGreaterThan(15);
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).toString())
                .contains("waits for the messages of a client");
    }

    @Test
    void nowNeverStepsBackWhileSendersComeAndGo() {
        scenario.startTraffic(device, 20_000);
        for (int count = 0; count < 10; count++) {
            SenderHistory other = scenario.openSender(null);
            scenario.startTraffic(other.getStream("rig"), 70_000);
            scheduler.runFor(300);
            scenario.cluster.getNetwork().isolateHost((count % 2 == 0 ? other : device.sender).client.host());
            scheduler.runFor(count < 8 ? 1900 : 12_000);
            scenario.cluster.getNetwork().healPartitions();
            scheduler.runFor(2000);
            other.getSession().close(() -> {});
        }
        scenario.waitUntilHandled("rig");

        assertThat(runs.stream().map(run -> run.getInvocation().nowMs()))
                .hasSizeGreaterThan(2000)
                .isSorted();
    }

    @Test
    void idleSenderOfManyMailboxesCostsFewQueriesAndAFrozenOneDelaysOnce() {
        List<SendStream> streams = IntStream.range(0, 50)
                .mapToObj(index -> {
                    scenario.createMailbox("rig/" + index, scenario.getMachine(0), "watchdog");
                    scenario.sendMessages(delayed.sender.getStream("rig/" + index), 1);
                    return device.sender.getStream("rig/" + index);
                })
                .toList();
        streams.forEach(stream -> scenario.startTraffic(stream, 100_000));
        scheduler.runFor(10_000);
        queryCount = 0;
        queriedChannelCount = 0;
        runs.clear();
        scheduler.runFor(10_000);
        assertThat(queriedChannelCount).isZero();
        assertThat(queryCount).isLessThan(110);
        assertThat(measureMaxDelayMs()).isLessThan(100);

        delayed.sender.client.process().pause();
        scheduler.runFor(10_000);
        assertThat(measureMaxDelayMs()).isBetween(1000L, 6000L);
        runs.clear();
        scenario.moveMailbox("rig/0", scenario.getMachine(1));
        scheduler.runFor(10_000);
        assertThat(measureMaxDelayMs()).isLessThan(100);
        assertThat(runs)
                .filteredOn(run -> run.getInvocation().handler() == Handler.TIMER)
                .noneMatch(run -> run.getInvocation().uncertainty() == Uncertainty.NONE);
    }

    private long measureMaxDelayMs() {
        return runs.stream()
                .filter(run -> run.getInvocation().message() != null)
                .mapToLong(run -> run.getStartMs()
                        - scenario.history.getSendTimeMs(scenario.history.identifyMessage(
                                run.getInvocation().message().body())))
                .max()
                .orElseThrow();
    }

    /** Returns an acknowledged message of the device that follows a delayed one of the other sender. */
    private SentMessage stageMessage() {
        isDelaying = true;
        delayed.sendMessage(20);
        scheduler.runFor(1000);
        SentMessage message = device.sendMessage(20);
        scheduler.runFor(50);
        assertThat(message.outcome).isEqualTo(SentMessage.Outcome.ACKNOWLEDGED);
        assertThat(message.acceptance).isNull();
        return message;
    }
}
