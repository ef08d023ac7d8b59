package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.heap.SharedQuota;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OversizedMessageTest {
    @Test
    void messageAboveA32ndOfTheHeapIsRefused() {
        Limits limits = new Limits(16 << 20, 64, 256, 256 << 20, 1000, 1L << 30, 64L << 20, 60);
        Scenario scenario = new Scenario(
                1,
                new ClusterSpec(3, 1, 1, 3, limits, ClusterSpec.ofMachines(3).settings(), 1024, 192 << 20),
                Set.of());
        scenario.createMailbox("rig", scenario.getMachine(0));
        SendStream stream = scenario.openStream("rig");
        stream.sendMessage(5 << 20);
        scenario.waitUntilAnswered(stream);
        assertThat(stream.getFailure()).isNull();

        stream.sendMessage(7 << 20);
        scenario.scheduler.runFor(5000);

        assertThat(stream.getFailure()).isNotNull().hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    /** On a slow link, the repeat of a throttled upload takes as long again, and exceeds its caller's timeout. */
    @Test
    void uploadsThatEndTogetherAreNotThrottled() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(256 << 20));
        scenario.createMailbox("rig", scenario.getMachine(0));
        List<SendStream> streams =
                Stream.generate(() -> scenario.openStream("rig")).limit(8).toList();

        streams.forEach(stream -> stream.sendMessage(4_000_000));
        streams.forEach(scenario::waitUntilAnswered);

        assertThat(scenario.countRefusals(DataResponse.Reason.THROTTLED)).isZero();
    }

    @Test
    void endOfATermReleasesItsQueuedBatches() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(256 << 20));
        scenario.createMailbox("rig", scenario.getMachine(0));
        SimulatedNode leader = scenario.getMachine(0).getNodes().getFirst();
        SharedQuota quota = leader.getPages().getHeapBudget().queuedAppends;
        List<SendStream> streams =
                Stream.generate(() -> scenario.openStream("rig")).limit(8).toList();
        scenario.scheduler.runFor(1000);
        scenario.getMachine(1).kill();
        scenario.getMachine(2).kill();

        streams.forEach(stream -> stream.sendMessage(4_000_000));

        scenario.cluster.waitUntil("batches are queued", () -> quota.getUsedBytes() > 0);
        scenario.cluster.waitUntil("the batches are released", () -> quota.getUsedBytes() == 0);
    }
}
