package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchSizeTest {
    /** A node copies the params of a batch into one request. */
    @Test
    void failoverLoadsDistinctParamsInBoundedBatches() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
        List<MailboxHistory> mailboxes = IntStream.range(0, 60)
                .mapToObj(index -> scenario.createMailbox("rig/" + index, scenario.getMachine(0), "check"))
                .toList();
        for (MailboxHistory mailbox : mailboxes) {
            scenario.cluster.await(scenario.operator.setParams(
                    Selector.of(mailbox.state.name),
                    "check",
                    name -> Values.encode(name + "x".repeat(400_000)),
                    false));
        }
        scenario.waitUntilHandled("rig/*");

        scenario.getMachine(0).kill();
        scenario.scheduler.runFor(10_000);
        scenario.waitUntilHandled("rig/*");

        assertThat(scenario.cluster.getHandlers().getLargestBatchParamsBytes()).isBetween(1L << 20, 8L << 20);
    }
}
