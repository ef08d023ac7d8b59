package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The site "lab" has two machines, and the mailbox "rig" was created there while it had only the first. */
class DelegationTest {
    private static final Target LAB = Target.ofSite("lab");
    private static final MachineLoad FULL_LOAD = new MachineLoad(90, 60);

    private Scenario scenario;
    private SimulatedMachine owner;
    private SimulatedMachine neighbor;

    @BeforeEach
    void startCluster() {
        ClusterSpec defaults = Scenario.createSpec(3);
        scenario = new Scenario(
                1, new ClusterSpec(3, 1, 1, 3, defaults.limits(), defaults.settings(), defaults.pageBytes()));
        owner = addLabMachine();
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec("rig", LAB, List.of(HandlerRuntime.defineGroup("group", "version 1")), null)));
        neighbor = addLabMachine();
        neighbor.setLoad(new MachineLoad(40, 0));
        scenario.startTraffic(scenario.openStream("rig"), 50_000);
    }

    @AfterEach
    void checkHistory() {
        scenario.finishAndCheck();
    }

    @Test
    void neighborLeadsUntilTheOwnerHasHeadroom() {
        delegateLeadership();
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).settled())
                .isTrue();
        scenario.scheduler.runFor(90_000);
        assertThat(locateMailbox()).isEqualTo(neighbor.getName());
        // The leadership took 30 points, with which this would be above 65%.
        applyLoad(owner, new MachineLoad(40, 30));
        scenario.scheduler.runFor(60_000);
        assertThat(locateMailbox()).isEqualTo(neighbor.getName());
        applyLoad(owner, new MachineLoad(35, 25));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @ParameterizedTest
    @CsvSource({"70, 60, 20", "90, 40, 10", "90, 60, 70"})
    void ownerKeepsLeadingIfADelegateWouldGainLittle(int busyPercent, int foreignPercent, int neighborPercent) {
        applyLoad(neighbor, new MachineLoad(neighborPercent, 0));
        applyLoad(owner, new MachineLoad(busyPercent, foreignPercent));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void overloadedDelegateReturnsTheLeadership() {
        delegateLeadership();
        applyLoad(neighbor, new MachineLoad(100, 0));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void leadershipReturnsToTheSiteWhenTheDelegateFails() {
        delegateLeadership();
        neighbor.cutPower();
        scenario.scheduler.runFor(10_000);
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void moveToTheMachineEndsTheDelegationForGood() {
        delegateLeadership();
        scenario.moveMailbox("rig", owner);
        applyLoad(owner, FULL_LOAD);
        scenario.scheduler.runFor(90_000);
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void mailboxThatWasCreatedOnTheMachineStaysThere() {
        scenario.createMailbox("pinned", owner);
        applyLoad(owner, FULL_LOAD);
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void idleShardStaysOnABusyMachine() {
        scenario.stopTraffic();
        scenario.scheduler.runFor(25_000);
        applyLoad(owner, FULL_LOAD);
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void successorOnABusyMachinePassesTheLeadershipOn() {
        SimulatedMachine third = addLabMachine();
        owner.cutPower();
        scenario.scheduler.runFor(3000);
        SimulatedMachine successor = locateMailbox().equals(neighbor.getName()) ? neighbor : third;
        applyLoad(successor, FULL_LOAD);
        scenario.scheduler.runFor(5000);
        assertThat(locateMailbox()).isEqualTo((successor == third ? neighbor : third).getName());
    }

    @Test
    void alternatingLoadChangesTheLeaderOnlyAFewTimes() {
        int shardId = scenario.history.findMailbox("rig").shardId;
        long firstTerm = scenario.cluster.findLeader(shardId).getLeaderTerm();
        for (int cycle = 0; cycle < 30; cycle++) {
            applyLoad(owner, FULL_LOAD);
            applyLoad(owner, MachineLoad.IDLE);
        }
        assertThat(scenario.cluster.findLeader(shardId).getLeaderTerm() - firstTerm)
                .isBetween(2L, 8L);
    }

    private void delegateLeadership() {
        assertThat(locateMailbox()).isEqualTo(owner.getName());
        applyLoad(owner, FULL_LOAD);
        assertThat(locateMailbox()).isEqualTo(neighbor.getName());
        applyLoad(owner, new MachineLoad(55, 45));
    }

    private void applyLoad(SimulatedMachine machine, MachineLoad load) {
        machine.setLoad(load);
        scenario.scheduler.runFor(5000);
    }

    private String locateMailbox() {
        return scenario.cluster
                .await(scenario.operator.describeMailbox("rig"))
                .orElseThrow()
                .description()
                .node()
                .machine();
    }

    private SimulatedMachine addLabMachine() {
        SimulatedMachine machine = scenario.cluster.addMachine("region-0", "lab");
        machine.start();
        scenario.waitUntilSettled();
        scenario.scheduler.runFor(3000);
        return machine;
    }
}
