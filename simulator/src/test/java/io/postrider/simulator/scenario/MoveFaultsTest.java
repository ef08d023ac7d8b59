package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.NetworkFaults;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Kinds of fault that other systems have had when state moves between machines. The checkers run throughout. */
class MoveFaultsTest {
    private static final String MAILBOX = "rig";
    private static final String STEPS = "io.postrider.simulator.scenario.Scenario#MOVE_STEPS";
    private static final long MAX_BACKLOG_BYTES = 64 << 10;

    private final Scenario scenario = new Scenario(
            1, Scenario.createSpec(5).withQueueLimits(MAX_BACKLOG_BYTES, Limits.DEFAULT.maxOutboxBytes(), 60));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedMachine source = scenario.getMachine(3);
    private final SimulatedMachine destination = scenario.getMachine(4);
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, source, "check");
    private final GroupHistory group = mailbox.getGroup("check");
    private final SendStream stream = scenario.openStream(MAILBOX);

    @AfterEach
    void checkThatEveryMessageIsHandled() {
        scenario.finishAndCheck();
        assertThat(scenario.history.messages).allMatch(message -> message.outcome == SentMessage.Outcome.ACKNOWLEDGED);
    }

    @Test
    void thirtyHopsUnderStaleRoutesLoseAndSwapNothing() {
        for (long periodMicros : List.of(500, 1000, 3000, 20_000, 100_000)) {
            scenario.startTraffic(scenario.openStream(MAILBOX), periodMicros);
        }
        for (int hop = 0; hop < 30; hop++) {
            scenario.moveMailbox(MAILBOX, scenario.getMachine(hop % 5));
        }
        scenario.waitUntilHandled(MAILBOX);
        assertThat(group.countRuns(Handler.ARRIVAL)).isEqualTo(30);
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_HERE)).isGreaterThanOrEqualTo(30);
    }

    @Test
    void moveByAHandlerIsRetriedAfterItsDestinationStalls() {
        CompletableFuture<Void> aborted = scenario.runAtStep("AbortMove", () -> {});
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> aborted.isDone()
                        || type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve));
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.MoveMailbox(MAILBOX, Target.ofMachine(destination.getName())));
            }
        });
        scenario.sendMessages(stream, 1);
        scenario.waitUntilHandled(MAILBOX);
        assertThat(aborted).isDone();
        assertThat(mailbox.state.epoch).isEqualTo(2);
        assertThat(mailbox.state.getDeadLetters()).isEmpty();
    }

    @Test
    void sendsToAClosingOwnerAreRedirected() {
        List<CompletableFuture<Void>> steps = Scenario.MOVE_STEPS.stream()
                .map(step -> scenario.runAtStep(step, () -> stream.sendMessage(20)))
                .toList();
        enlargeBriefcase();
        scenario.moveMailbox(MAILBOX, destination);
        steps.forEach(cluster::await);
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_HERE)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"100, false", "400, true"})
    void sendsThatOvertakeTheMailboxWaitBrieflyAtTheDestination(long delayMs, boolean isRefused) {
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CopyChunk chunk
                    && chunk.last()) {
                scenario.scheduler.scheduleMicros(1000 * delayMs, delivery);
                return false;
            }
            return true;
        });
        scenario.startTraffic(stream, 1000);
        scenario.moveMailbox(MAILBOX, destination);
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_HERE)).isPositive();
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_ARRIVED) > 0).isEqualTo(isRefused);
    }

    @Test
    void busyMailboxIsDrainedBeforeItDepartsOverASlowLink() {
        List<Long> eventCountsAtDeparture = new ArrayList<>();
        CompletableFuture<Void> _ =
                scenario.runAtStep("Depart", () -> eventCountsAtDeparture.add(mailbox.state.inbox.getEventCount()));
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CopyChunk) {
                scenario.scheduler.scheduleMicros(80_000, delivery);
                return false;
            }
            return true;
        });
        enlargeBriefcase();
        scenario.startTraffic(stream, 100);
        scenario.scheduler.runFor(20);
        scenario.moveMailbox(MAILBOX, destination);
        assertThat(eventCountsAtDeparture).containsExactly(0L);
    }

    @Test
    void newRouteDoesNotOvertakeDelayedOldRoute() {
        List<Runnable> delayedFrames = new ArrayList<>();
        long sourceNodeId = source.getNodes().getFirst().getInfo().id();
        SimulatedNetwork.FrameFilter filter = (from, to, _, _, delivery) -> from != stream.sender.client.endpoint()
                || to.getNodeId() != sourceNodeId
                || !delayedFrames.add(delivery);
        cluster.getNetwork().addFilter(filter);
        SentMessage delayed = stream.sendMessage(20);
        scenario.moveMailbox(MAILBOX, destination);
        assertThat(delayedFrames).isNotEmpty();
        assertThat(delayed.acceptance).isNull();

        cluster.getNetwork().removeFilter(filter);
        scenario.sendMessages(stream, 3);
        scenario.moveMailbox(MAILBOX, source);
        delayedFrames.reversed().forEach(Runnable::run);
        scenario.sendMessages(stream, 1);
        assertThat(stream.acceptedCount).isEqualTo(6);
    }

    @Test
    void reorderedBurstAfterCreateKeepsItsOrder() {
        SenderHistory sender = scenario.openSender(null);
        cluster.await(scenario.startCreation("new", source, "check"));
        cluster.getNetwork().setFaults(new NetworkFaults(0, 0, 0.5, 0, 0, 0));
        scenario.startTraffic(sender.getStream("new"), 2000);
        scenario.scheduler.runFor(1000);
        assertThat(scenario.countRefusals(DataResponse.Reason.SEQUENCE_GAP)).isPositive();
    }

    @Test
    void stalledMoveLeavesMessagesWithTheSender() {
        int sourceShardId = mailbox.shardId;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CopyChunk);
        cluster.getNetwork().addFilter(filter);
        CompletableFuture<?> move = scenario.startMove(MAILBOX, destination);
        cluster.waitUntil("the mailbox has departed", () -> mailbox.phase == MailboxHistory.Phase.DEPARTED);
        for (int second = 0; second < 30; second++) {
            for (int index = 0; index < 200; index++) {
                stream.sendMessage(20);
            }
            scenario.scheduler.runFor(1000);
        }
        assertThat(stream.getUnansweredCount()).isEqualTo(6000);
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_ARRIVED)).isBetween(1L, 100L);
        assertThat(scenario.history.getShadows())
                .allMatch(shadow -> shadow.getState().store.getLiveBytes() < 1000);
        assertThat(cluster.await(scenario.operator.getStatus()).reports())
                .anyMatch(report -> report.shardId() == sourceShardId
                        && report.problems().stream()
                                .anyMatch(problem -> problem.kind() == ShardReport.Problem.Kind.STALLED_MOVE));
        cluster.getNetwork().removeFilter(filter);
        cluster.await(move);
    }

    @ParameterizedTest
    @FieldSource(STEPS)
    void lastMessageIsNotStrandedUntilARetry(String step) {
        enlargeBriefcase();
        CompletableFuture<?> reached = scenario.runAtStep(step, () -> stream.sendMessage(20));
        CompletableFuture<?> move = scenario.startMove(MAILBOX, destination);
        cluster.await(reached);
        scenario.scheduler.runFor(100);
        assertThat(move).isCompleted();
        assertThat(cluster.getHandlers().getRuns())
                .anyMatch(run -> run.getInvocation().message() != null
                        && stream.messages
                                .getLast()
                                .isAcceptedAs(run.getInvocation().message()));
    }

    @ParameterizedTest
    @FieldSource(STEPS)
    void moveSurvivesTheDeathOfAFollower(String step) {
        enlargeBriefcase();
        SimulatedMachine follower = cluster.groupReplicasByShard().get(mailbox.shardId).stream()
                .map(replica -> replica.getNode().getMachine())
                .filter(machine -> machine != source && machine != destination)
                .findFirst()
                .orElseThrow();
        CompletableFuture<?> reached = scenario.runAtStep(step, follower::destroy);
        scenario.moveMailbox(MAILBOX, destination);
        cluster.await(reached);
        scenario.sendMessages(stream, 3);
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isSameAs(destination);
    }

    @Test
    void hangingHandlerDelaysItsMoveByOneTimeoutAndNoOtherMailbox() {
        scenario.createMailbox("other", source, "check");
        SendStream other = scenario.openStream("other");
        GroupCode code = HandlerRuntime.defineGroup("stuck", "endless loop").code();
        cluster.await(
                scenario.operator.attachGroup(Selector.of(MAILBOX), new GroupSpec("stuck", code, null, null, 4500)));
        List<Run> hangingRuns = new ArrayList<>();
        cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.message() != null
                    && invocation.definition().name().equals("stuck")
                    && invocation.node().machine().equals(source.getName())) {
                run.setDurationMs(3_000_000);
                hangingRuns.add(run);
            }
        });
        scenario.sendMessages(stream, 1);
        cluster.waitUntil("the handler hangs on an isolated worker", () -> hangingRuns.size() == 2);
        CompletableFuture<?> move = scenario.startMove(MAILBOX, destination);

        scenario.scheduler.runFor(100);
        scenario.sendMessages(other, 1);
        scenario.waitUntilHandled("other");
        assertThat(cluster.await(scenario.operator.describeMailbox(MAILBOX))
                        .orElseThrow()
                        .description()
                        .movePhase())
                .isNotNull();
        scenario.scheduler.runFor(4000);
        assertThat(move).isNotDone();
        scenario.scheduler.runFor(1000);
        assertThat(move).isCompleted();
    }

    @Test
    void mailboxStaysUsableWhenTheDestinationCannotRunItsCode() {
        cluster.getHandlers().setBehavior(new HandlerBehavior() {
            @Override
            public void executeRun(Run run) {}

            @Override
            public String findCompileError(NodeInfo node, GroupDefinition definition) {
                return node.machine().equals(destination.getName()) ? "unsupported syntax" : null;
            }
        });
        scenario.startTraffic(stream, 1000);
        assertThatThrownBy(() -> scenario.moveMailbox(MAILBOX, destination)).hasMessageContaining("unsupported syntax");
        assertThat(mailbox.locations).hasSize(1);
        scenario.moveMailbox(MAILBOX, scenario.getMachine(0));
    }

    @Test
    void oldestRouteFindsTheOwnerAfterAllFormerHostsAreGone() {
        scenario.moveMailbox(MAILBOX, destination);
        scenario.moveMailbox(MAILBOX, scenario.getMachine(0));
        for (SimulatedMachine formerHost : List.of(source, destination)) {
            formerHost.destroy();
            cluster.waitUntilReplicated();
        }
        scenario.sendMessages(stream, 1);
        assertThat(stream.acceptedCount).isEqualTo(2);
    }

    @Test
    void returningMailboxUsesTheBriefcaseFromElsewhere() {
        scenario.moveMailbox(MAILBOX, destination);
        scenario.sendMessages(stream, 1);
        scenario.waitUntilHandled(MAILBOX);
        scenario.moveMailbox(MAILBOX, source);
        scenario.waitUntilHandled(MAILBOX);
        Run arrival = scenario.history.findProducer(cluster.await(scenario.operator.getBriefcase(MAILBOX, "check")));
        assertThat(arrival.getInvocation().node().machine()).isEqualTo(source.getName());
        assertThat(arrival.getParent().getInvocation().node().machine()).isEqualTo(destination.getName());
    }

    @ParameterizedTest
    @FieldSource(STEPS)
    void timersThatFallDueAroundAMoveAndACrashExpireOnce(String step) {
        int timerCount = 40;
        enlargeBriefcase();
        cluster.getHandlers().setBehavior(run -> {
            for (int delayMs = 1; delayMs <= timerCount && run.getInvocation().message() != null; delayMs++) {
                run.emitEffect(new Effect.SetTimer("timer-" + delayMs, delayMs, false));
            }
        });
        scenario.sendMessages(stream, 1);
        CompletableFuture<?> reached = scenario.runAtStep(step, () -> {
            assertThat(group.countRuns(Handler.TIMER)).isLessThan(timerCount);
            scenario.getLeaderMachine(mailbox.shardId).cutPower();
        });
        scenario.moveMailbox(MAILBOX, destination);
        cluster.await(reached);
        scenario.finishAndCheck();
        assertThat(group.countRuns(Handler.TIMER)).isEqualTo(timerCount);
    }

    /** Makes the next move copy the briefcase before it departs. */
    private void enlargeBriefcase() {
        cluster.getHandlers().setBehavior(run -> run.writeField(1500));
        scenario.sendMessages(stream, 1);
        scenario.waitUntilHandled(MAILBOX);
        cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
    }
}
