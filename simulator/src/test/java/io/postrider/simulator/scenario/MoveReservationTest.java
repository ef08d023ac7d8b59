package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A destination reserves the heap for a whole mailbox before its departure, and never refuses it afterwards. */
class MoveReservationTest {
    private static final int HEAP_BYTES = 1 << 20;

    private Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(HEAP_BYTES));
    private SimulatedCluster cluster = scenario.cluster;

    @Test
    void stageThatDoesNotFitTwiceIsRefusedBeforeTheDeparture() {
        SendStream camera = createStagingMailbox("rig", 0);
        stageMessages(camera, 40);

        scenario.assertFailure(
                scenario.startMove("rig", scenario.getMachine(1)), ErrorCode.LIMIT_EXCEEDED, "at its destination");

        scenario.sendMessages(camera, 1);
        assertThat(scenario.history.findMailbox("rig").state.epoch).isEqualTo(1);
    }

    @Test
    void stageThatWouldTakeLongToCopyIsRefusedBeforeTheDeparture() {
        scenario = new Scenario(1, Scenario.createSpec(3).withHeapBytes(HEAP_BYTES));
        cluster = scenario.cluster;
        SendStream camera = createStagingMailbox("rig", 0);
        stageMessages(camera, 5);
        scenario.moveMailbox("rig", scenario.getMachine(1));
        stageMessages(camera, 5);

        scenario.assertFailure(
                scenario.startMove("rig", scenario.getMachine(2)),
                ErrorCode.LIMIT_EXCEEDED,
                "wait for a slower sender");

        scenario.sendMessages(camera, 1);
    }

    @Test
    void stageThatOutgrowsItsReservationIsRefusedBeforeTheDeparture() {
        SendStream camera = createStagingMailbox("rig", 0);
        AtomicBoolean holdsReservation = new AtomicBoolean(true);
        List<Runnable> deliveries = new ArrayList<>();
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            boolean isHeld = holdsReservation.get()
                    && type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve;
            if (isHeld) {
                deliveries.add(delivery);
            }
            return !isHeld;
        });
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        cluster.waitUntil("the reservation is requested", () -> !deliveries.isEmpty());
        stageMessages(camera, 40);

        holdsReservation.set(false);
        deliveries.getFirst().run();

        scenario.assertFailure(move, ErrorCode.LIMIT_EXCEEDED, "at its destination");
    }

    @Test
    void concurrentArrivalsShareTheFreeHeap() {
        List<String> names = List.of("rig/0", "rig/1");
        for (int index = 0; index < names.size(); index++) {
            stageMessages(createStagingMailbox(names.get(index), index), 21);
        }

        // The sources keep their copies until the directory has the moves.
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> !(type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.UpdateLocations));

        names.forEach(name -> {
            var _ = scenario.startMove(name, scenario.getMachine(2));
        });
        scenario.scheduler.runFor(5000);

        assertThat(names)
                .filteredOn(name -> scenario.history.findMailbox(name).state.epoch > 1)
                .hasSize(1);
    }

    @Test
    void leadersThatReserveTheSameFreeHeapDoNotAllAcceptTheirMailboxes() {
        for (int index = 0; index < 3; index++) {
            stageMessages(createStagingMailbox("rig/" + index, index), 15);
        }
        List<Runnable> deliveries = new ArrayList<>();
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            Object request =
                    type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame).request() : null;
            if (request instanceof DataRequest.Reserve && deliveries.size() < 3) {
                deliveries.add(delivery);
                return false;
            }
            return !(request instanceof DirectoryRequest.UpdateLocations);
        });
        for (int index = 0; index < 3; index++) {
            var _ = scenario.startMove("rig/" + index, scenario.getMachine((index + 1) % 3));
        }
        cluster.waitUntil("the reservations are requested", () -> deliveries.size() == 3);

        deliveries.forEach(Runnable::run);
        scenario.scheduler.runFor(5000);

        assertThat(cluster.getNodes())
                .allMatch(node -> node.getPages().getHeapBudget().getUsedBytes() < HEAP_BYTES / 100 * 70);
    }

    /** Returns the stream of a live sender, whose messages wait for a buffered device. */
    private SendStream createStagingMailbox(String name, int machineIndex) {
        scenario.createMailbox(name, scenario.getMachine(machineIndex), "check");
        SendStream device = scenario.openSender("device").getStream(name);
        device.sendBufferedMessage(0);
        scenario.waitUntilAnswered(device);
        scenario.scheduler.runFor(1000);
        return scenario.openStream(name);
    }

    private void stageMessages(SendStream stream, int heapPercent) {
        for (int index = 0; index < heapPercent; index++) {
            stream.sendMessage(HEAP_BYTES / 100 - 200);
        }
        scenario.waitUntilAnswered(stream);
        scenario.scheduler.runFor(1000);
    }
}
