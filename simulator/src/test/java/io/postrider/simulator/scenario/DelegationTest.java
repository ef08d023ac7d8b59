package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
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
        neighbor.setLoad(new MachineLoad(35, 0));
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
        // The leadership took 45 points, with which this would be 60% busy.
        applyLoad(owner, new MachineLoad(15, 10));
        scenario.scheduler.runFor(60_000);
        assertThat(locateMailbox()).isEqualTo(neighbor.getName());
        applyLoad(owner, new MachineLoad(10, 5));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @ParameterizedTest
    @CsvSource({"55, 50, 10", "70, 40, 25", "90, 35, 0", "90, 60, 70"})
    void ownerKeepsLeadingIfADelegateWouldGainLittle(int busyPercent, int foreignPercent, int neighborPercent) {
        applyLoad(neighbor, new MachineLoad(neighborPercent, 0));
        applyLoad(owner, new MachineLoad(busyPercent, foreignPercent));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void overloadedDelegateReturnsTheLeadership() {
        delegateLeadership();
        applyLoad(owner, new MachineLoad(45, 35));
        applyLoad(neighbor, new MachineLoad(100, 70));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void ownerLeavesBeforeSaturationIfTheNeighborIsIdle() {
        applyLoad(neighbor, new MachineLoad(10, 0));
        applyLoad(owner, new MachineLoad(70, 45));
        assertThat(locateMailbox()).isEqualTo(neighbor.getName());
    }

    @ParameterizedTest
    @CsvSource({"1, true", "4, false"})
    void slowOneCoreOwnerLeavesForAnIdleNeighbor(int coreCount, boolean isTransferExpected) {
        scenario.cluster.setCoresPerMachine(coreCount);
        applyLoad(neighbor, new MachineLoad(20, 0));
        applyLoad(owner, new MachineLoad(80, 30));
        assertThat(locateMailbox()).isEqualTo((isTransferExpected ? neighbor : owner).getName());
    }

    @Test
    void neighborThatItsHostSlowsGetsNoLeadership() {
        applyLoad(neighbor, new MachineLoad(35, 0, 20, 1, false, false));
        applyLoad(owner, FULL_LOAD);
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void ownerThatItsHostSlowsDoesNotReturnAfterAFailover() {
        applyLoad(owner, new MachineLoad(30, 0, 20, 1, false, false));
        applyLoad(neighbor, new MachineLoad(40, 15));
        SimulatedMachine third = addLabMachine();
        third.setLoad(new MachineLoad(40, 15));
        scenario.scheduler.runFor(20_000);
        owner.cutPower();
        scenario.scheduler.runFor(1000);
        owner.start();
        scenario.scheduler.runFor(30_000);
        assertThat(locateMailbox()).isIn(neighbor.getName(), third.getName());
        applyLoad(owner, new MachineLoad(30, 0));
        assertThat(locateMailbox()).isEqualTo(owner.getName());
    }

    @Test
    void senderConnectsToTheSuccessorBeforeItLeads() {
        int shardId = scenario.history.findMailbox("rig").shardId;
        long successorId = neighbor.getNodes().getFirst().getInfo().id();
        scenario.startTraffic(scenario.openStream("rig"), 1000);
        scenario.scheduler.runFor(5000);
        List<Long> calledIds = new ArrayList<>();
        scenario.cluster.getNetwork().addFilter((source, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && source.getNodeId() == 0
                    && RequestFrame.CODEC.decode(frame).shardId() == shardId) {
                calledIds.add(destination.getNodeId());
            }
            return true;
        });
        long term = scenario.cluster.findLeader(shardId).getLeaderTerm();
        owner.setLoad(FULL_LOAD);
        scenario.cluster.waitUntil(
                "the transfer starts",
                () -> scenario.cluster.findLeader(shardId) == null
                        || scenario.cluster.findLeader(shardId).getLeaderTerm() != term);
        assertThat(calledIds).contains(successorId);

        scenario.scheduler.runFor(1000);
        assertThat(calledIds)
                .containsOnly(successorId, owner.getNodes().getFirst().getInfo().id());
    }

    @Test
    void shardWithoutTrafficReturnsToItsBusyOwner() {
        delegateLeadership();
        scenario.stopTraffic();
        scenario.scheduler.runFor(60_000);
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
