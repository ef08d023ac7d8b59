package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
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
}
