package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Work that frees no space leaves the second half of the reserve to the calls that do. */
class DiskReserveTest {
    private static final int FREE_BYTES = 100 << 10;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final MailboxHistory backlog = scenario.createMailbox("backlog", scenario.getMachine(0));

    @Test
    void timersWaitForSpace() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.ATTACH) {
                run.emitEffect(new Effect.SetTimer("poll", 50, true));
            }
            run.writeField(2000);
        });
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        fillDisks();

        scenario.scheduler.runFor(60_000);

        long runCount = rig.getGroup("check").countRuns(Handler.TIMER);
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of(backlog.state.name), true));
        scenario.cluster.removeFaults();
        scenario.cluster.waitUntil(
                "the timer resumes", () -> rig.getGroup("check").countRuns(Handler.TIMER) > runCount);
    }

    @Test
    void setParamsWaitsForSpace() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        fillDisks();

        CompletableFuture<?> change =
                scenario.operator.setParams(Selector.of("rig"), "check", _ -> Values.encode(Map.of("limit", 1)), false);
        scenario.scheduler.runFor(5000);

        assertThat(change).isNotCompleted();
    }

    /** No snapshot of the backlog fits afterwards. */
    private void fillDisks() {
        var stream = scenario.openStream("backlog");
        for (int index = 0; index < 20; index++) {
            stream.sendIncompressibleMessage(20_000);
        }
        scenario.waitUntilAnswered(stream);
        List<SimulatedDisk> disks = scenario.cluster.getMachines().stream()
                .flatMap(machine -> machine.getDisks().stream())
                .toList();
        // With some seeds, the nodes have spare files, and free enough of them to end the shortage.
        do {
            disks.forEach(disk -> disk.limitFreeBytes(FREE_BYTES));
            scenario.scheduler.runFor(6000);
        } while (disks.stream().anyMatch(disk -> disk.getFreeBytes() > FREE_BYTES * 3 / 2));
    }
}
