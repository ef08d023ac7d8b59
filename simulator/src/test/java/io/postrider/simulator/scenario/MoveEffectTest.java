package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A handler moves its mailbox to a machine that cannot accept it yet. */
class MoveEffectTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    @ExpectedToFail(value = "K57", withExceptions = AssertionError.class)
    void moveToAFullDiskWaitsForFreeSpace() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SimulatedMachine destination = scenario.getMachine(1);
        scenario.createMailbox("filler", destination, "check");
        destination.getDisks().forEach(disk -> disk.limitFreeBytes(0));
        scenario.startTraffic(scenario.openSender(null).getStream("filler"), 5000);
        scenario.cluster.waitUntil(
                "a send is refused", () -> scenario.countRefusals(DataResponse.Reason.DISK_FULL) > 0);
        scenario.stopTraffic();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(new Effect.MoveMailbox("rig", Target.ofMachine(destination.getName())));
            }
        });

        scenario.openStream("rig");
        scenario.scheduler.runFor(20_000);

        assertThat(rig.locations).hasSize(1);
        assertThat(rig.state.getDeadLetters()).isEmpty();
    }
}
