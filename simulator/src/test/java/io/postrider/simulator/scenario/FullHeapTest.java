package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many small items fill the heaps of all replicas together. */
class FullHeapTest {
    private static final int HEAP_BYTES = 1 << 20;
    private static final int MAILBOX_COUNT = 200;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(HEAP_BYTES));
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void smallBriefcasesPauseTheirGroupsUntilThereIsSpace() {
        List<MailboxHistory> rigs = fillHeapsWithBriefcases();

        assertThat(countHandled(rigs)).isBetween(1L, MAILBOX_COUNT - 1L);
        assertThat(rigs).allMatch(rig -> rig.state.findSuspendedGroup() == null);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("group 'check' is paused: it needs"));
        assertThat(getMaxUsedBytes()).isLessThan(HEAP_BYTES / 100 * 78);

        cluster.await(scenario.operator.deleteMailbox(Selector.of("rig/0*"), true));
        cluster.await(scenario.operator.waitUntilHandled(Selector.of("rig/*")));
        scenario.finishAndCheck();
    }

    @Test
    void pausedGroupsStayWithinTheHeapAfterAFailoverAndARestart() {
        List<MailboxHistory> rigs = fillHeapsWithBriefcases();

        scenario.getMachine(0).kill();
        scenario.scheduler.runFor(5000);
        cluster.getMachines().forEach(SimulatedMachine::kill);
        cluster.getMachines().forEach(SimulatedMachine::start);
        scenario.scheduler.runFor(15_000);

        assertThat(rigs).allMatch(rig -> rig.state.findSuspendedGroup() == null);
        assertThat(getMaxUsedBytes()).isBetween(HEAP_BYTES / 100 * 64L, HEAP_BYTES / 100 * 78L);
    }

    @Test
    void pausedGroupContinuesAfterAMoveToANodeWithSpace() {
        Scenario large = new Scenario(1, ClusterSpec.ofMachines(8).withHeapBytes(HEAP_BYTES));
        MailboxHistory rig = large.createMailbox("rig", large.getMachine(0), "check");
        SendStream stream = large.openStream("rig");
        large.waitUntilHandled("rig");
        large.getMachine(0).getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 10 * 8));
        large.cluster.getHandlers().setBehavior(run -> run.writeField(5000));
        large.sendMessages(stream, 1);
        large.scheduler.runFor(3000);
        assertThat(rig.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(1);

        large.cluster.await(large.startMove("rig", large.getMachine(4)));

        large.waitUntilHandled("rig");
    }

    @Test
    void arrivalThatFollowersHaveYetToReportRefusesNoOperation() {
        cluster.getHandlers().disableFormChanges();
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        cluster.getHandlers().setBehavior(run -> run.writeField(HEAP_BYTES / 9));
        scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        cluster.getHandlers().setBehavior(_ -> {});
        long freeBytes = HEAP_BYTES / 100 * 35 - getMaxUsedBytes();
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(freeBytes));

        // The source keeps its copy until the directory has the move, so the followers' next reports include both.
        AtomicBoolean dropsLocations = new AtomicBoolean();
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> !(dropsLocations.get()
                        && type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.UpdateLocations));

        for (int index = 1; index <= 6; index++) {
            scenario.scheduler.runFor(3000);
            dropsLocations.set(true);
            cluster.await(scenario.startMove("rig", scenario.getMachine(index % 3)));
            scenario.scheduler.runFor(50L * index);
            cluster.await(scenario.operator.attachGroup(
                    Selector.of("rig"), HandlerRuntime.defineGroup("group-" + index, "version 1")));
            dropsLocations.set(false);
        }

        assertThat(getMaxUsedBytes()).isLessThan(HEAP_BYTES / 100 * 68);
        scenario.finishAndCheck();
    }

    @Test
    void newSenderReachesALargeMailboxDuringAShortage() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        cluster.getHandlers().setBehavior(run -> run.writeField(HEAP_BYTES / 20));
        scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        cluster.getHandlers().setBehavior(_ -> {});
        long freeBytes = HEAP_BYTES / 100 * 68 - getMaxUsedBytes();
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(freeBytes));

        assertThat(scenario.openStream("rig").messages.getFirst().isSaved()).isTrue();
    }

    @Test
    void oneBulkCreationStopsAtTheLimit() {
        List<MailboxSpec> specs = IntStream.range(0, 3000)
                .mapToObj(index -> new MailboxSpec(
                        "rig/" + index, Target.ANY, List.of(HandlerRuntime.defineGroup("check", "version 1")), null))
                .toList();

        scenario.assertFailure(scenario.operator.createMailboxes(specs), ErrorCode.LIMIT_EXCEEDED, "of live data");

        assertThat(getMaxUsedBytes()).isBetween(HEAP_BYTES / 2L, HEAP_BYTES / 100 * 78L);
    }

    @Test
    void growingTimersStopMessagesAndExpireOnceTheSenderHasEnded() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SendStream stream = scenario.openStream("rig");
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * 55));
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer(
                        "deadline/" + run.getInvocation().message().offset(), 20_000, false));
            }
        });

        scenario.startTraffic(stream, 10_000);
        cluster.waitUntil("a send is refused", () -> scenario.countRefusals(Reason.BACKLOG_FULL) > 0);
        scenario.stopTraffic();

        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("its timers grow"))
                .noneMatch(reason -> reason.contains("paused"));
        // Until then, a refused message could still cancel a timer.
        stream.sender.client.kill();
        cluster.waitUntil(
                "every timer expires",
                () -> rig.getGroup("check").countRuns(Handler.TIMER)
                        == rig.getGroup("check").countRuns(Handler.MESSAGE) - 1);
    }

    @Test
    void timersThatFillTheHeapExpireWithAMarkAndLetTheirSenderContinue() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SendStream stream = scenario.openStream("rig");
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * 55));
        List<Uncertainty> expirations = new ArrayList<>();
        cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null) {
                run.emitEffect(new Effect.SetTimer("deadline/" + message.offset(), 20_000, false));
            } else if (run.getInvocation().handler() == Handler.TIMER) {
                expirations.add(run.getInvocation().uncertainty());
            }
        });
        scenario.startTraffic(stream, 10_000);
        cluster.waitUntil("a send is refused", () -> scenario.countRefusals(Reason.BACKLOG_FULL) > 0);
        scenario.stopTraffic();

        scenario.scheduler.runFor(25_000);
        assertThat(expirations).isEmpty();
        assertThat(stream.getUnansweredCount()).isPositive();
        scenario.scheduler.runFor(15_000);
        assertThat(expirations).first().isEqualTo(Uncertainty.OUTAGE);
        assertThat(stream.getUnansweredCount()).isZero();
        scenario.finishAndCheck();
        assertThat(rig.getGroup("check").countRuns(Handler.TIMER)).isEqualTo(stream.messages.size() - 1);
    }

    private List<MailboxHistory> fillHeapsWithBriefcases() {
        List<MailboxHistory> rigs = IntStream.range(0, MAILBOX_COUNT)
                .mapToObj(index ->
                        scenario.createMailbox("rig/%03d".formatted(index), scenario.getMachine(index % 3), "check"))
                .toList();
        List<SendStream> streams =
                rigs.stream().map(rig -> scenario.openStream(rig.state.name)).toList();
        cluster.await(scenario.operator.waitUntilHandled(Selector.of("rig/*")));
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.writeField(2500);
            }
        });
        streams.forEach(stream -> scenario.sendMessages(stream, 1));
        scenario.scheduler.runFor(5000);
        return rigs;
    }

    private static long countHandled(List<MailboxHistory> rigs) {
        return rigs.stream()
                .filter(rig -> rig.getGroup("check").countRuns(Handler.MESSAGE) == 2)
                .count();
    }

    private long getMaxUsedBytes() {
        return cluster.getNodes().stream()
                .mapToLong(node -> node.getPages().getHeapBudget().getUsedBytes())
                .max()
                .orElseThrow();
    }

    @Test
    void definitionsOfOneMailboxAreLimited() {
        Scenario large = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(64 << 20));
        large.createMailbox("rig", large.getMachine(0), "check");
        GroupCode code = HandlerRuntime.defineGroup("check", "version 1").code();
        List<GroupSpec> groups = IntStream.range(0, 5)
                .mapToObj(index -> new GroupSpec(
                        "group-" + index, code, Values.encode(Map.of("table", new byte[4_000_000])), null, 0))
                .toList();

        for (GroupSpec group : groups.subList(0, 4)) {
            large.cluster.await(large.operator.attachGroup(Selector.of("rig"), group));
        }

        large.assertFailure(
                large.operator.attachGroup(Selector.of("rig"), groups.getLast()),
                ErrorCode.LIMIT_EXCEEDED,
                "bytes of code and params");
    }
}
