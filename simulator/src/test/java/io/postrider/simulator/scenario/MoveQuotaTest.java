package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap quotas that the outgoing moves and the large responses of a node share. */
class MoveQuotaTest {
    private static final int HEAP_BYTES = 8 << 20;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(HEAP_BYTES));

    @Test
    void oversizedMoveThatWaitsForHandlerDoesNotBlockSmallerMove() {
        createMailbox("large", 300_000);
        createMailbox("small", 100_000);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.setDurationMs(15_000);
            }
        });
        scenario.sendMessages(scenario.openStream("large"), 1);
        scenario.scheduler.runFor(700);
        CompletableFuture<?> largeMove = scenario.startMove("large", scenario.getMachine(1));
        scenario.scheduler.runFor(3000);

        CompletableFuture<?> smallMove = scenario.startMove("small", scenario.getMachine(2));
        scenario.scheduler.runFor(5000);

        assertThat(largeMove).isNotDone();
        assertThat(smallMove).isCompleted();
        scenario.cluster.await(largeMove);
    }

    @Test
    void moveThatWaitsForHandlerDoesNotBlockMoveOfTheSameSize() {
        List.of("slow", "idle").forEach(name -> createMailbox(name, 300_000));
        CompletableFuture<?> slowMove = startMoveDuringRun("slow");

        CompletableFuture<?> idleMove = scenario.startMove("idle", scenario.getMachine(2));
        scenario.scheduler.runFor(5000);

        assertThat(slowMove).isNotDone();
        assertThat(idleMove).isCompleted();
        assertThat(listReservedMailboxes()).singleElement().matches(copy -> !copy.hasGroups());
        scenario.cluster.await(slowMove);
        scenario.finishAndCheck();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void moveWhoseCopyWasDiscardedSurvivesAFailover(int machineIndex) {
        createMailbox("slow", 300_000);
        CompletableFuture<?> move = startMoveDuringRun("slow");
        scenario.scheduler.runFor(4000);

        scenario.getMachine(machineIndex).kill();
        scenario.scheduler.runFor(1000);
        scenario.getMachine(machineIndex).start();

        scenario.cluster.await(move);
        scenario.finishAndCheck();
    }

    @Test
    void moveThatWaitsForItsReservationDoesNotBlockMoveOfTheSameSize() {
        List.of("delayed", "idle").forEach(name -> createMailbox(name, 300_000));
        long endMs = scenario.scheduler.getNowMs() + 10_000;
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || scenario.scheduler.getNowMs() > endMs
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve reserve
                                && reserve.name().equals("delayed")));
        CompletableFuture<?> delayedMove = scenario.startMove("delayed", scenario.getMachine(1));
        scenario.scheduler.runFor(500);

        CompletableFuture<?> idleMove = scenario.startMove("idle", scenario.getMachine(2));
        scenario.scheduler.runFor(5000);

        assertThat(delayedMove).isNotDone();
        assertThat(idleMove).isCompleted();
        scenario.cluster.await(delayedMove);
        scenario.finishAndCheck();
    }

    @Test
    void moveThatIsQueuedForASilentDestinationDoesNotBlockMoveOfTheSameSize() {
        List.of("delayed", "idle").forEach(name -> createMailbox(name, 300_000));
        for (int index = 0; index < 20; index++) {
            scenario.createMailbox("small/" + index, scenario.getMachine(0));
        }
        long endMs = scenario.scheduler.getNowMs() + 10_000;
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || scenario.scheduler.getNowMs() > endMs
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve reserve
                                && !reserve.name().equals("idle")));
        CompletableFuture<?> smallMoves = scenario.startMove("small/*", scenario.getMachine(1));
        scenario.scheduler.runFor(200);
        CompletableFuture<?> delayedMove = scenario.startMove("delayed", scenario.getMachine(1));
        scenario.scheduler.runFor(300);
        CompletableFuture<?> idleMove = scenario.startMove("idle", scenario.getMachine(2));
        scenario.scheduler.runFor(5000);

        assertThat(delayedMove).isNotDone();
        assertThat(idleMove).isCompleted();
        scenario.cluster.await(CompletableFuture.allOf(smallMoves, delayedMove));
        scenario.finishAndCheck();
    }

    @Test
    void largeMailboxesOfABulkMoveAreCopiedOneAtATime() {
        List.of("large/1", "large/2", "large/3").forEach(name -> createMailbox(name, 300_000));
        MailboxHistory neighbor = scenario.createMailbox("neighbor", scenario.getMachine(1));
        Set<String> reservedNames = new HashSet<>();
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve reserve) {
                reservedNames.add(reserve.name());
            }
            return true;
        });
        List<String> namesAtFirstArrival = new ArrayList<>();
        CompletableFuture<Void> arrival =
                scenario.runAtStep("ApplyLastChunk", () -> namesAtFirstArrival.addAll(reservedNames));

        var locations = scenario.cluster.await(scenario.operator.moveMailbox(
                Selector.of("large/*"), Target.ofMachine(scenario.getMachine(1).getName())));

        assertThat(arrival).isDone();
        assertThat(namesAtFirstArrival).hasSize(1);
        assertThat(locations.values())
                .hasSize(3)
                .allMatch(located -> located.location().shardId() == neighbor.shardId);
    }

    @Test
    void largeResultWaitsUntilOtherResponsesAreSent() {
        createMailbox("large", 300_000);
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        HeapBudget budget =
                scenario.cluster.findLeader(rig.shardId).getNode().getPages().getHeapBudget();
        budget.addResponseBytes(HEAP_BYTES);

        CompletableFuture<?> description = scenario.operator.describeMailbox("large");
        scenario.cluster.await(scenario.operator.describeMailbox("rig"));
        scenario.scheduler.runFor(2000);
        assertThat(description).isNotDone();

        budget.addResponseBytes(-HEAP_BYTES);
        scenario.cluster.await(description);
        assertThat(budget.hasResponseSpace(HEAP_BYTES)).isTrue();
    }

    private CompletableFuture<?> startMoveDuringRun(String name) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.setDurationMs(15_000);
            }
        });
        scenario.openStream(name);
        scenario.scheduler.runFor(700);
        CompletableFuture<?> move = scenario.startMove(name, scenario.getMachine(1));
        scenario.scheduler.runFor(1000);
        return move;
    }

    private List<Mailbox> listReservedMailboxes() {
        return scenario.cluster.groupReplicasByShard().keySet().stream()
                .filter(ShardIds::isDataShard)
                .flatMap(shardId -> scenario.history.getShadow(shardId).getState().reservations.values().stream())
                .map(Reservation::mailbox)
                .toList();
    }

    private void createMailbox(String name, int paramsByteCount) {
        GroupSpec group = new GroupSpec(
                "check",
                HandlerRuntime.defineGroup("check", "version 1").code(),
                Values.encode(Map.of("table", new byte[paramsByteCount])),
                null,
                20_000);
        scenario.createMailbox(name, scenario.getMachine(0));
        scenario.cluster.await(scenario.operator.attachGroup(Selector.of(name), group));
        scenario.waitUntilHandled(name);
    }
}
