package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ReplaySettings;
import io.postrider.core.context.ShardSettings;
import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.ReplayDescription;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.server.node.config.HistorySettings;
import io.postrider.simulator.check.ReplayChecker;
import io.postrider.simulator.check.RetentionChecker;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replays through moves, faults, gaps and deletions. The checkers compare each twin with the live one, and judge every effect. */
final class GroupReplayTest {
    private static final String NAME = "rig";
    private static final Selector RIG = Selector.of(NAME);
    private static final String COPY = ReplayChecker.TWIN + "-copy";
    private static final int HANDLER_MASK =
            Handler.ATTACH.getMask() | Handler.MESSAGE.getMask() | Handler.TIMER.getMask();
    private static final long BACKLOG_BYTES = 32 << 10;
    private static final ReplaySettings SMALL_WINDOWS = new ReplaySettings(1024, 4096, 30, 200);

    private Scenario scenario;
    private SendStream stream;
    private MailboxHistory mailbox;

    @Test
    void replayEqualsItsLiveTwinThroughMovesCrashesAndAPowerLoss() {
        startCluster(Retention.ofBytes(1L << 40));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().message().sequence() > 1) {
                run.emitEffect(new Effect.SetTimer("silence", 300, false));
                run.setDurationMs(run.getInvocation().definition().name().equals(COPY) ? 2 : 0);
            }
            run.emitEffect(new Effect.Log("run " + run.getId()));
        });
        for (int hop = 1; hop <= 12; hop++) {
            sendAndHandle(200);
            scenario.scheduler.runFor(hop * 60L);
            scenario.moveMailbox(NAME, scenario.getMachine(hop % 3));
        }
        scenario.startTraffic(stream, 20_000);
        attachCopy(ReplayOptions.FROM_START);

        waitForProgress();
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        waitForProgress();
        SimulatedMachine leader = scenario.getLeaderMachine(mailbox.shardId);
        leader.cutPower();
        waitForProgress();
        leader.start();
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scenario.cluster.startMachines();
        assertThat(getCopy().state.isReplaying()).isTrue();

        scenario.waitUntilHandled(NAME);
        scenario.finishAndCheck();
        assertThat(getCopy().countRuns(Handler.TIMER))
                .isGreaterThan(5)
                .isEqualTo(mailbox.getGroup(ReplayChecker.TWIN).countRuns(Handler.TIMER));
    }

    @Test
    void replayedRunsSeeTheLocationsOfTheLiveOnes() {
        startCluster(Retention.ofBytes(1L << 40));
        for (int hop = 1; hop <= 4; hop++) {
            sendAndHandle(30);
            scenario.moveMailbox(NAME, scenario.getMachine(hop % 3));
        }
        sendAndHandle(30);
        SimulatedMachine leader = scenario.getLeaderMachine(mailbox.shardId);
        leader.cutPower();
        scenario.scheduler.runFor(3000);
        sendAndHandle(30);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scenario.cluster.startMachines();
        scenario.waitUntilSettled();
        attachCopy(ReplayOptions.FROM_START);
        scenario.waitUntilHandled(NAME);

        List<Long> liveIds = listLocationIds(mailbox.getGroup(ReplayChecker.TWIN));
        assertThat(liveIds.subList(125, liveIds.size()).stream().distinct()).hasSize(2);
        assertThat(listLocationIds(getCopy())).isEqualTo(liveIds);
    }

    @Test
    void replaySeesTheLocationsOfEventsThatMovedWithTheInbox() {
        assertCarriedLocations(4, 30);
    }

    @Test
    @ExpectedToFail(value = "N491", withExceptions = AssertionError.class)
    void replaySeesTheLocationsOfEventsThatMoved60TimesWithTheInbox() {
        assertCarriedLocations(60, 1);
    }

    @Test
    @ExpectedToFail(value = "N489", withExceptions = AssertionError.class)
    void replacementOfASuspendedShadowSeesTheLocationsOfTheLiveRuns() {
        startCluster(Retention.ofBytes(1L << 40));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().definition().name().equals("shadow")) {
                run.throwError("bad code");
            }
        });
        scenario.cluster.await(
                scenario.operator.attachGroup(RIG, List.of(defineGroup("shadow", "version 1")), ReplayOptions.SHADOW));
        for (int hop = 1; hop <= 2; hop++) {
            scenario.sendMessages(stream, 5);
            scenario.scheduler.runFor(3000);
            scenario.moveMailbox(NAME, scenario.getMachine(hop));
        }
        scenario.cluster.getHandlers().setBehavior(_ -> {});

        scenario.cluster.await(
                scenario.operator.replaceGroup(RIG, defineGroup("shadow", "version 2"), ReplayOptions.FROM_START));
        scenario.waitUntilHandled(NAME);

        assertThat(listLocationIds(mailbox.getGroup("shadow")))
                .isEqualTo(listLocationIds(mailbox.getGroup(ReplayChecker.TWIN)));
    }

    @Test
    void arrivalsThatAreStoredForTheHistoryAreNoBacklog() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, List.of(), null, Retention.ofBytes(1L << 40))));
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        scenario.moveMailbox(NAME, scenario.getMachine(2));
        scenario.scheduler.runFor(1000);

        assertThat(describeMailbox().backlog()).isZero();
        assertThat(describeMailbox().oldestUnhandledAgeMs()).isZero();
        scenario.sendMessages(scenario.openSender(null).getStream(NAME), 1);
        assertThat(describeMailbox().backlog()).isOne();
    }

    private void assertCarriedLocations(int moveCount, int messagesPerMove) {
        startCluster(Retention.ofBytes(1L << 40));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().definition().name().equals("faulty")) {
                run.throwError("bad code");
            }
        });
        scenario.cluster.await(scenario.operator.attachGroup(RIG, List.of(defineGroup("faulty", "version 1"))));
        for (int hop = 1; hop <= moveCount; hop++) {
            scenario.sendMessages(stream, messagesPerMove);
            scenario.assertFailure(scenario.operator.waitUntilHandled(RIG), ErrorCode.GROUP_SUSPENDED, "bad code");
            scenario.moveMailbox(NAME, scenario.getMachine(hop % 3));
        }
        scenario.cluster.await(scenario.operator.detachGroup(RIG, "faulty", true));

        attachCopy(ReplayOptions.FROM_START);
        scenario.waitUntilHandled(NAME);

        assertThat(listLocationIds(getCopy())).isEqualTo(listLocationIds(mailbox.getGroup(ReplayChecker.TWIN)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void arrivalsOfAMailboxWithoutGroupsRunOnlyInAReplay(boolean isReplay) {
        scenario = new Scenario(1, Scenario.createSpec(3));
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, List.of(), null, Retention.ofBytes(1L << 40))));
        scenario.openStream(NAME);
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        scenario.moveMailbox(NAME, scenario.getMachine(2));
        List<GroupSpec> groups = List.of(HandlerRuntime.defineGroup("check", "version 1"));

        scenario.cluster.await(
                isReplay
                        ? scenario.operator.attachGroup(RIG, groups, ReplayOptions.FROM_START)
                        : scenario.operator.attachGroup(RIG, groups));

        scenario.finishAndCheck();
        assertThat(scenario.history.findMailbox(NAME).getGroup("check").countRuns(Handler.ARRIVAL))
                .isEqualTo(isReplay ? 2 : 0);
    }

    /** The history has no tick during the silence, and a live group would run at most 10,000 periods before one event. */
    @Test
    void everyPeriodOfALongSilenceIsReplayed() {
        startCluster(Retention.ofBytes(1L << 40));
        scenario.scheduler.runFor(30_000);
        sendAndHandle(1);
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null) {
                run.emitEffect(
                        message.sequence() == 1
                                ? new Effect.SetTimer("period", 2, true)
                                : new Effect.CancelTimer("period"));
            }
        });
        scenario.cluster.await(scenario.operator.attachGroup(
                RIG, List.of(defineGroup("periods", "version 1")), ReplayOptions.FROM_START));
        scenario.waitUntilHandled(NAME);

        GroupHistory group = mailbox.getGroup("periods");
        List<Long> timesMs = group.runs.stream()
                .map(run -> run.getInvocation().message())
                .filter(Objects::nonNull)
                .map(ReceivedMessage::eventTimeMs)
                .toList();
        assertThat(group.countRuns(Handler.TIMER))
                .isGreaterThan(10_000)
                .isEqualTo((timesMs.get(1) - timesMs.get(0) - 1) / 2);
    }

    @Test
    void unreachableRangeIsNamedAndAwaitedWithoutBlockingSenders() {
        startCluster(Retention.ofBytes(1L << 40));
        int formerShardId = mailbox.shardId;
        sendAndHandle(5);
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || RequestFrame.decodeFrame(frame, Role.NODE).shardId() != formerShardId;
        scenario.cluster.getNetwork().addFilter(filter);
        attachCopy(ReplayOptions.FROM_START.withForce(true));
        CompletableFuture<EncodedValue> briefcase = scenario.operator.getBriefcase(NAME, COPY);
        scenario.sendMessages(stream, 2000);
        scenario.scheduler.runFor(10_000);

        assertThat(describeReplay().gaps())
                .singleElement()
                .matches(gap -> gap.reason() == HistoryGap.Reason.UNREACHABLE
                        && gap.offsets().fromOffset() == 0);
        assertThat(briefcase).isNotDone();
        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.await(briefcase);
        assertThat(describeReplay().gaps()).isEmpty();
        scenario.finishAndCheck();
    }

    @Test
    void rangeThatFullDisksHaveEvictedSuspendsTheReplayUntilItIsSkipped() {
        startCluster(Retention.ofBytes(1L << 40));
        scenario.cluster
                .getMachines()
                .forEach(machine ->
                        machine.getDisks().getFirst().limitFreeBytes(2 * ReplicationSettings.TINY.reserveBytes()));
        for (int round = 0; round < 200; round++) {
            sendAndHandle(100);
            scenario.scheduler.runFor(100);
        }
        scenario.cluster.getCoverage().count(RetentionChecker.EVICTING_FAULT);
        scenario.cluster.removeFaults();
        List<HistoryGap> gaps = scenario.cluster
                .await(scenario.operator.readMessages(NAME, HistoryQuery.ALL))
                .gaps();
        attachCopy(ReplayOptions.FROM_START);

        scenario.assertFailure(
                scenario.operator.getBriefcase(NAME, COPY),
                ErrorCode.GROUP_SUSPENDED,
                "the offsets 0 to " + (gaps.getFirst().offsets().beforeOffset() - 1) + " of 'rig' are lost");
        scenario.cluster.await(scenario.operator.resumeGroup(RIG, COPY, true));
        scenario.waitUntilHandled(NAME);
        assertThat(describeReplay().gaps()).isEqualTo(gaps);
        scenario.finishAndCheck();
    }

    @Test
    void failingReplacementBlocksNoSenderAndNamesTheRangeThatExpiresMeanwhile() {
        startCluster(Retention.ofBytes(2 * BACKLOG_BYTES));
        sendAndHandle(20);
        GroupSpec replacement = defineGroup(ReplayChecker.TWIN, "version 2");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (Arrays.equals(
                            run.getInvocation().definition().code().content(),
                            replacement.code().content())
                    && run.getInvocation().message() != null) {
                run.throwError("bad reading");
            }
        });
        scenario.cluster.await(scenario.operator.replaceGroup(RIG, replacement, ReplayOptions.FROM_START));
        scenario.assertFailure(scenario.operator.waitUntilHandled(RIG), ErrorCode.GROUP_SUSPENDED, "bad reading");
        scenario.sendMessages(stream, 3000);

        scenario.cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        scenario.cluster.await(scenario.operator.resumeGroup(RIG, ReplayChecker.TWIN, false));
        scenario.assertFailure(scenario.operator.waitUntilHandled(RIG), ErrorCode.GROUP_SUSPENDED, "are not retained");
        assertThat(mailbox.state.groups).hasSize(2);
        scenario.cluster.await(scenario.operator.resumeGroup(RIG, ReplayChecker.TWIN, true));
        scenario.waitUntilHandled(NAME);
        assertThat(mailbox.state.groups).singleElement().matches(group -> group.replay != null);
        scenario.finishAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionDuringAReplayLeavesNothing(boolean force) {
        startCluster(Retention.ofBytes(1L << 40));
        sendAndHandle(2000);
        scenario.cluster.await(scenario.operator.replaceGroup(
                RIG, defineGroup(ReplayChecker.TWIN, "version 2"), ReplayOptions.FROM_START));
        attachCopy(ReplayOptions.FROM_START);
        GroupHistory copy = getCopy();
        assertThat(copy.state.isReplaying()).isTrue();

        scenario.cluster.await(scenario.operator.deleteMailbox(RIG, force));
        scenario.finishAndCheck();
        assertThat(copy.countRuns(Handler.MESSAGE) == 2001).isEqualTo(!force);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detachDuringAReplayCountsTheRestOfTheHistory(boolean force) {
        startCluster(Retention.ofBytes(1L << 40));
        sendAndHandle(2000);
        attachCopy(ReplayOptions.FROM_START);
        waitForProgress();
        GroupHistory copy = getCopy();

        long unhandledCount = scenario.cluster
                .await(scenario.operator.detachGroup(RIG, COPY, force))
                .get(NAME)
                .unhandledCount();
        scenario.finishAndCheck();
        assertThat(unhandledCount > 0).isEqualTo(force);
        assertThat(unhandledCount).isEqualTo(2001 - copy.countRuns(Handler.MESSAGE));
    }

    private void startCluster(Retention retention) {
        ShardSettings shard = Scenario.createSpec(3).settings().shard().withReplay(SMALL_WINDOWS);
        scenario = new Scenario(
                1,
                ClusterSpec.ofMachines(3)
                        .withShardSettings(shard)
                        .withQueueLimits(BACKLOG_BYTES, BACKLOG_BYTES, 60)
                        .withHistorySettings(new HistorySettings(2048, 256, 8, 64 << 10, 1024, 1000, 60_000, 10_000)));
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, List.of(defineGroup(ReplayChecker.TWIN, "version 1")), null, retention)));
        mailbox = scenario.history.findMailbox(NAME);
        stream = scenario.openStream(NAME);
        scenario.waitUntilHandled(NAME);
    }

    private static GroupSpec defineGroup(String name, String source) {
        return HandlerRuntime.defineGroup(name, source, HANDLER_MASK, null);
    }

    private static List<Long> listLocationIds(GroupHistory group) {
        return group.runs.stream()
                .map(Run::getInvocation)
                .filter(invocation -> invocation.message() != null)
                .map(invocation -> invocation.location().id())
                .toList();
    }

    private void sendAndHandle(int count) {
        scenario.sendMessages(stream, count);
        scenario.waitUntilHandled(NAME);
    }

    private void attachCopy(ReplayOptions options) {
        scenario.cluster.await(scenario.operator.attachGroup(RIG, List.of(defineGroup(COPY, "version 1")), options));
    }

    private GroupHistory getCopy() {
        return mailbox.getGroup(COPY);
    }

    private void waitForProgress() {
        long cursor = getCopy().state.cursor;
        scenario.cluster.waitUntil("the replay advances", () -> getCopy().state.cursor > cursor + 50);
    }

    private ReplayDescription describeReplay() {
        return describeMailbox().groups().getLast().replay();
    }

    private MailboxDescription describeMailbox() {
        return scenario.cluster
                .await(scenario.operator.describeMailbox(NAME))
                .orElseThrow()
                .description();
    }
}
