package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A data directory restarts on the machine of another voter. */
class SharedMachineTest {
    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);

    SharedMachineTest() {
        fixture.createMailboxes(fixture.cluster.getMachines());
        restartOnMachine(fixture.getMachine(1), "machine-0");
    }

    @Test
    void statusIsUnhealthyUntilTheNodeHasItsOwnMachine() {
        assertThat(fixture.getStatus().degradedShards())
                .isNotEmpty()
                .allMatch(shard -> shard.reason().contains("shares its failure domain"));

        restartOnMachine(fixture.getMachine(1), "machine-3");
        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }

    @Test
    void oneMachineAcknowledgesNothing() {
        AtomicLong acknowledgedSequence = new AtomicLong();
        fixture.getMachine(2).kill();
        SenderSession.createUnnamed(fixture.getClient().router().getSendContext(), "")
                .openChannel("machine-0", ClusterFixture.createListener(acknowledgedSequence::set))
                .send(Values.encode(1));
        fixture.runFor(15_000);
        assertThat(acknowledgedSequence).hasValue(0);

        fixture.getMachine(2).start();
        fixture.cluster.waitUntil("the message is acknowledged", () -> acknowledgedSequence.get() == 1);
    }

    @Test
    void newNodeOnTheVacatedMachineRepairsThePlacement() {
        restartOnMachine(fixture.addSite("site-0", 1).getFirst(), "machine-1");

        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }

    @Test
    @ExpectedToFail(value = "N2", withExceptions = AssertionError.class)
    void votersOnOneMachineReplaceALostThirdOne() {
        fixture.getMachine(2).destroy();
        fixture.addSite("site-0", 2).forEach(SimulatedMachine::start);

        fixture.runFor(90_000);

        assertThat(fixture.getStatus().degradedShards()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "N2", withExceptions = AssertionError.class)
    void onlyVoterAfterAForcedRecoveryAcknowledgesNothing() {
        fixture.getMachine(1).destroy();
        fixture.getMachine(2).destroy();
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        AtomicLong acknowledgedSequence = new AtomicLong();

        SenderSession.createUnnamed(fixture.getClient().router().getSendContext(), "")
                .openChannel("machine-0", ClusterFixture.createListener(acknowledgedSequence::set))
                .send(Values.encode(1));
        fixture.runFor(15_000);

        assertThat(acknowledgedSequence).hasValue(0);
    }

    @Test
    void statusExplainsWhyThreeVotersOnOneMachineStop() {
        restartOnMachine(fixture.getMachine(2), "machine-0");

        for (int pollIndex = 0; pollIndex < 5; pollIndex++) {
            fixture.runFor(130);
            assertThat(fixture.getStatus().degradedShards())
                    .isNotEmpty()
                    .allMatch(shard -> shard.reason().contains("in one failure domain"));
        }

        restartOnMachine(fixture.getMachine(2), "machine-2");
        fixture.assertMessagesRetained();
    }

    private void restartOnMachine(SimulatedMachine machine, String machineName) {
        SimulatedNode node = machine.getNodes().getFirst();
        node.kill();
        node.changeMachineName(machineName);
        node.start();
        fixture.runFor(15_000);
    }
}
