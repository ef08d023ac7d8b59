package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All durations are in simulated time. */
class MovePacingTest {
    private static final int MAILBOX_COUNT = 60;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private int reservationCount;

    @BeforeEach
    void countReservations() {
        scenario.cluster.getNetwork().setLatencyNanos(500_000);
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            reservationCount += isReservation(type, frame) ? 1 : 0;
            return true;
        });
    }

    @Test
    void bulkMoveStartsFewMovesAtOnce() {
        createMailboxes(MAILBOX_COUNT);
        var moves = scenario.startMove("rig/*", scenario.getMachine(1));
        scenario.cluster.await(scenario.runAtStep("ReserveMailbox", () -> {}));
        assertThat(reservationCount).isBetween(1, MAILBOX_COUNT / 3);
        assertThat(scenario.cluster.await(moves)).hasSize(MAILBOX_COUNT);
        scenario.finishAndCheck();
    }

    @Test
    void bulkMoveOfBusyMailboxesStartsFewMovesAtOnce() {
        createMailboxes(MAILBOX_COUNT / 2);
        for (int index = 0; index < MAILBOX_COUNT / 2; index++) {
            SendStream stream = scenario.openStream("rig/" + index);
            scenario.sendMessages(stream, 2500);
            scenario.waitUntilAnswered(stream);
        }
        scenario.waitUntilHandled("rig/*");
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> !isReservation(type, frame);
        scenario.cluster.getNetwork().addFilter(filter);

        var moves = scenario.startMove("rig/*", scenario.getMachine(1));
        scenario.scheduler.runFor(500);

        assertThat(reservationCount).isBetween(1, MAILBOX_COUNT / 3);
        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.await(moves);
    }

    @Test
    void singleMoveOvertakesABulkMove() {
        scenario.createMailbox("single", scenario.getMachine(0), "check");
        createMailboxes(10 * MAILBOX_COUNT);
        BandwidthLimit link = new BandwidthLimit(scenario, scenario.getMachine(1), 200);
        var moves = scenario.startMove("rig/*", scenario.getMachine(1));
        scenario.scheduler.runFor(500);

        scenario.moveMailbox("single", scenario.getMachine(1));

        assertThat(reservationCount).isLessThan(5 * MAILBOX_COUNT);
        link.removeLimit();
        scenario.cluster.await(moves);
        scenario.finishAndCheck();
    }

    @Test
    void queuedMovesFailTogetherIfTheDestinationDoesNotAnswer() {
        createMailboxes(10 * MAILBOX_COUNT);
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> !isReservation(type, frame);
        scenario.cluster.getNetwork().addFilter(filter);

        var moves = scenario.startMove("rig/*", scenario.getMachine(1));

        // The call makes four attempts of 15 s.
        assertThat(scenario.scheduler.runUntil(moves::isDone, 90_000)).isTrue();
        scenario.assertFailure(moves, ErrorCode.MOVE_ABORTED, "did not answer");
        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.finishAndCheck();
    }

    private void createMailboxes(int count) {
        for (int index = 0; index < count; index++) {
            scenario.createMailbox("rig/" + index, scenario.getMachine(0), "check");
        }
    }

    private static boolean isReservation(FrameType type, Slice frame) {
        return type == FrameType.REQUEST && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve;
    }
}
