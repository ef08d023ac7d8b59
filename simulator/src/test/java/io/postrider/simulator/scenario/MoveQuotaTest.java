package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The heap quota that the outgoing moves of a node share. */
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
