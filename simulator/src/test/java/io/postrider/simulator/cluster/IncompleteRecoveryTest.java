package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced recovery during which a shard has no running replica. */
class IncompleteRecoveryTest extends RecoveryTestBase {
    @Test
    @ExpectedToFail(value = "K2", withExceptions = AssertionError.class)
    void mailboxHasOneOwnerAfterItsShardReturns() {
        fixture.runFor(1000);
        SimulatedMachine staleMachine = getStaleMachine(sourceShardId);
        List<SimulatedMachine> lostMachines = listLostMachines(sourceShardId);
        List<SimulatedMachine> stoppedMachines = fixture.listReplicaMachines(destinationShardId);
        staleMachine.kill();
        moveMailbox(destinationShardId);
        lostMachines.forEach(SimulatedMachine::destroy);
        stoppedMachines.forEach(SimulatedMachine::kill);
        staleMachine.start();
        fixture.await(
                fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS).exceptionally(_ -> List.of()));

        stoppedMachines.forEach(SimulatedMachine::start);
        fixture.runFor(15_000);

        assertThat(countMailboxes()).isEqualTo(1);
    }
}
