package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import java.util.concurrent.CompletableFuture;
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
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve) {
                reservationCount++;
            }
            return true;
        });
    }

    @Test
    void bulkMoveStartsFewMovesAtOnce() {
        for (int index = 0; index < MAILBOX_COUNT; index++) {
            scenario.createMailbox("rig/" + index, scenario.getMachine(0), "check");
        }
        var moves = scenario.startMove("rig/*", scenario.getMachine(1));
        scenario.cluster.await(scenario.runAtStep("ReserveMailbox", () -> {}));
        assertThat(reservationCount).isBetween(1, MAILBOX_COUNT / 3);
        assertThat(scenario.cluster.await(moves)).hasSize(MAILBOX_COUNT);
        scenario.finishAndCheck();
    }

    @Test
    void moveDoesNotStartDuringPeak() {
        startRigTraffic();
        slowEntries();
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.scheduler.runFor(300);
        assertThat(reservationCount).isZero();
        scenario.cluster.await(move);
        scenario.finishAndCheck();
    }

    @Test
    void mailboxDoesNotDepartDuringPeak() {
        startRigTraffic();
        CompletableFuture<?> departure = scenario.runAtStep("Depart", () -> {});
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.cluster.waitUntil("the move starts", () -> reservationCount > 0);
        slowEntries();
        scenario.scheduler.runFor(400);
        assertThat(departure).isNotDone();
        scenario.scheduler.runFor(1000);
        assertThat(move).isCompleted();
        scenario.finishAndCheck();
    }

    private void startRigTraffic() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.startTraffic(scenario.openStream("rig"), 1000);
        scenario.scheduler.runFor(2500);
    }

    private void slowEntries() {
        scenario.cluster.getNetwork().setLatencyNanos(5_000_000);
    }
}
