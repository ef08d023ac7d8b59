package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import org.junit.jupiter.api.Test;

class PreemptionTest {
    @Test
    void groupThatOnlySkipsAnEventCommitsAlthoughItsTaskIsDeferred() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"),
                HandlerRuntime.defineGroup("messages", "version 1", Handler.MESSAGE.getMask(), null)));
        scenario.waitUntilHandled("rig");
        scenario.cluster.getHandlers().setFaults(new EngineFaults(1, 1, 0, 100));

        scenario.moveMailbox("rig", scenario.getMachine(1));
        scenario.scheduler.runFor(5000);

        assertThat(mailbox.getGroup("messages").state.cursor).isPositive().isEqualTo(mailbox.events.size());
    }

    /** A task of all 500 messages would finish in one of 10^11 attempts. */
    @Test
    void longBacklogCommitsAlthoughEachLongTaskIsPreempted() {
        Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
        scenario.sendMessages(scenario.openStream("rig"), 499);
        scenario.cluster.getHandlers().setFaults(new EngineFaults(0, 0, 0.05, 20_000));

        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 1")));
        scenario.waitUntilHandled("rig");

        assertThat(mailbox.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(500);
    }
}
