package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A creation depends on the heap of the mailbox's future owner, whichever node keeps its name. */
class CreationShortageTest {
    /** Enough for every machine to keep some of the names. */
    private static final int NAME_COUNT = 50;

    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private final SimulatedMachine shortMachine = fixture.getMachine(0);

    @Test
    void ownerWithAShortageGetsNoNewMailboxUntilItEnds() {
        shortMachine.getNodes().forEach(node -> node.setLiveHeapBytes(1L << 50));
        for (int index = 0; index < NAME_COUNT; index++) {
            CompletableFuture<?> creation = createMailbox(index);
            fixture.cluster.waitUntil("the call ends", creation::isDone);
            assertThat(creation).isCompletedExceptionally();
            assertThat(creation.exceptionNow()).isInstanceOfSatisfying(PostriderException.class, failure -> {
                assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
                assertThat(failure.getOutcome()).isEqualTo(PostriderException.Outcome.NOT_APPLIED);
            });
            assertThat(fixture.await(fixture.getOperator().describeMailbox("rig/" + index)))
                    .isEmpty();
        }

        shortMachine.getNodes().forEach(node -> node.setLiveHeapBytes(0));
        fixture.runFor(5000);
        for (int index = 0; index < NAME_COUNT; index++) {
            fixture.await(createMailbox(index));
            assertThat(fixture.await(fixture.getOperator().describeMailbox("rig/" + index)))
                    .isPresent();
        }
    }

    @Test
    void creationsStopWithinASecond() {
        IntStream.range(0, NAME_COUNT).mapToObj(this::createMailbox).toList().forEach(fixture::await);
        shortMachine.getNodes().forEach(node -> node.setLiveHeapBytes(1L << 50));
        fixture.runFor(1000);

        for (CompletableFuture<?> creation : IntStream.range(NAME_COUNT, 2 * NAME_COUNT)
                .mapToObj(this::createMailbox)
                .toList()) {
            fixture.cluster.waitUntil("the call ends", creation::isDone);
            assertThat(creation.exceptionNow()).hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        }
    }

    @Test
    void ownerThatStopsAnsweringDuringAShortageGetsNoNewMailbox() {
        ClusterFixture large = ClusterFixture.startMachines(1, 6);
        large.getMachine(0).getNodes().forEach(node -> node.setLiveHeapBytes(1L << 50));
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < NAME_COUNT; index++) {
                CompletableFuture<?> creation =
                        large.getOperator().createMailbox("rig/" + index, Target.ofMachine("machine-0"));
                large.cluster.waitUntil("the call ends", creation::isDone);
                assertThat(creation).isCompletedExceptionally();
            }
            large.cluster
                    .getNetwork()
                    .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                            || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CheckHeapSpace));
        }
    }

    @Test
    void ownerWhoseFirstRefusalIsLateGetsNoNewMailbox() {
        ClusterFixture large = ClusterFixture.startMachines(1, 6);
        large.getMachine(0).getNodes().forEach(node -> node.setLiveHeapBytes(1L << 50));
        SimulatedNetwork.FrameFilter probeFilter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CheckHeapSpace);
        large.cluster.getNetwork().addFilter(probeFilter);
        var creations = IntStream.range(0, NAME_COUNT)
                .mapToObj(index -> large.getOperator().createMailbox("rig/" + index, Target.ofMachine("machine-0")))
                .toList();
        large.runFor(3000);
        large.cluster.getNetwork().removeFilter(probeFilter);
        large.cluster.waitUntil("the calls end", () -> creations.stream().allMatch(CompletableFuture::isDone));
        assertThat(creations.stream()
                        .filter(creation -> !creation.isCompletedExceptionally())
                        .count())
                .as("successful creations")
                .isZero();
    }

    private CompletableFuture<?> createMailbox(int index) {
        return fixture.getOperator().createMailbox("rig/" + index, Target.ofMachine("machine-0"));
    }
}
