package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackingTest extends LoadedSiteScenario {
    @Test
    void creationsAndMovesFillOneShard() {
        startCluster(1);
        createMailboxes("bulk", 20, LAB);
        createMailboxes("single", 1, LAB);
        createMailboxes("moved", 9, ORIGIN);
        moveMailboxes("moved-0", LAB);
        scenario.scheduler.runFor(1000);
        moveMailboxes("moved-*", LAB);
        assertThat(countByMachine("")).containsExactlyInAnyOrder(30L, 0L, 0L);
    }

    @Test
    void creationsWithoutATargetFillOneShardOfEachSite() {
        startCluster(1);
        IntStream.range(0, 24).forEach(index -> createMailboxes("rig" + index, 1, Target.ANY));
        assertThat(countByMachine("")).containsExactlyInAnyOrder(12L, 0L, 0L);
    }

    @Test
    void machinesWithSeveralCoresShareTheMailboxesEvenly() {
        startCluster(2);
        createMailboxes("rig", 30, LAB);
        createMailboxes("moved", 30, ORIGIN);
        moveMailboxes("moved-*", LAB);
        assertThat(countByMachine("")).containsOnly(20L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void mailboxesAvoidTheMachineWithClients(int machineIndex) {
        startCluster(1);
        createMailboxes("early", 2, getMachineTarget(machineIndex));
        clientMachine = labMachines.get(machineIndex);
        scenario.scheduler.runFor(2000);
        createMailboxes("rig", 20, LAB);
        assertThat(countByMachine("rig")).containsExactlyInAnyOrder(20L, 0L, 0L);
        assertThat(countByMachine("rig").get(machineIndex)).isZero();
    }

    @Test
    void busyShardGetsNoNewMailbox() {
        startCluster(1);
        createMailboxes("pinned", 2, getMachineTarget(0));
        startTraffic("pinned", 40);
        createMailboxes("rig", 5, LAB);
        createMailboxes("moved", 5, ORIGIN);
        moveMailboxes("moved-*", LAB);
        assertThat(countByMachine("")).containsExactlyInAnyOrder(2L, 10L, 0L);
    }

    @Test
    void shardBelowSaturationGetsNoCreation() {
        startCluster(1);
        createMailboxes("pinned", 2, getMachineTarget(0));
        startTraffic("pinned", 35);
        createMailboxes("rig", 5, LAB);
        assertThat(countByMachine("")).containsExactlyInAnyOrder(2L, 5L, 0L);
    }

    @Test
    void costlyMailboxJoinsAWarmShardThatHasRoom() {
        warmMessageCount = 100;
        startCluster(1);
        createMailboxes("rig", 10, getMachineTarget(0));
        startTraffic("rig", 2);
        createMailboxes("hot", 1, ORIGIN);
        startTraffic("hot", 25);
        scenario.scheduler.runFor(10_000);
        moveMailboxes("hot-0", LAB);
        assertThat(countByMachine("hot")).containsExactly(1L, 0L, 0L);
    }

    @Test
    void costlyMailboxGoesToTheLeastBusyMachine() {
        startCluster(1);
        basePercents.put(labMachines.get(1), 40);
        createMailboxes("rig", 10, getMachineTarget(0));
        startTraffic("rig", 3);
        createMailboxes("hot", 1, ORIGIN);
        createMailboxes("calm", 1, ORIGIN);
        startTraffic("calm", 4);
        startTraffic("hot", 25);
        scenario.scheduler.runFor(10_000);
        moveMailboxes("calm-0", LAB);
        for (int round = 0; round < 3; round++) {
            // The mailbox stays at its source too briefly to be measured there.
            moveMailboxes("hot-0", ORIGIN);
            moveMailboxes("hot-0", LAB);
            assertThat(countByMachine("hot")).containsExactly(0L, 0L, 1L);
        }
        assertThat(countByMachine("calm")).containsExactly(1L, 0L, 0L);
    }

    @Test
    void overloadedShardShedsMailboxesAndLaterGetsThemBack() {
        startCluster(1);
        createMailboxes("rig", 30, LAB);
        SimulatedMachine packedMachine = findMachine("rig-0");
        createMailboxes("pinned", 1, Target.ofMachine(packedMachine.getName()));
        basePercents.put(packedMachine, 37);
        startTraffic("", 1);
        createMailboxes("idle", 10, Target.ofMachine(packedMachine.getName()));
        scenario.scheduler.runFor(60_000);
        assertThat(labMachines).allMatch(machine -> computeLoadPercent(machine) <= 60);
        assertThat(countRelocations()).isBetween(15L, 20L);
        long shedCount = countRelocations();
        scenario.scheduler.runFor(120_000);
        assertThat(countRelocations()).isEqualTo(shedCount);

        basePercents.put(packedMachine, 0);
        scenario.scheduler.runFor(120_000);
        assertThat(countByMachine("rig")).containsExactlyInAnyOrder(30L, 0L, 0L);
    }

    @Test
    void loadOfSeveralMachinesSpreadsOverThem() {
        startCluster(1);
        createMailboxes("rig", 30, LAB);
        startTraffic("rig", 5);
        scenario.scheduler.runFor(2500);
        assertThat(labMachines).allMatch(machine -> computeLoadPercent(machine) <= 75);
        scenario.scheduler.runFor(50_000);
        assertThat(labMachines).allMatch(machine -> computeLoadPercent(machine) <= 75);
        assertThat(countRelocations()).isLessThanOrEqualTo(25);
    }

    @Test
    void mailboxesStayOnANamedMachine() {
        startCluster(1);
        createMailboxes("created", 2, getMachineTarget(0));
        createMailboxes("moved", 2, ORIGIN);
        createMailboxes("released", 1, getMachineTarget(0));
        moveMailboxes("moved-*", getMachineTarget(0));
        moveMailboxes("released-0", LAB);
        startTraffic("", 18);
        scenario.scheduler.runFor(60_000);
        assertThat(countByMachine("released").getFirst()).isZero();
        assertThat(countRelocations()).isOne();
    }

    @Test
    void vetoedMailboxDoesNotKeepOthersFromMoving() {
        startCluster(1);
        createMailboxes("rig", 10, LAB);
        scenario.cluster.await(scenario.operator.createMailbox(new MailboxSpec("vetoed", LAB, List.of(), "allowMove")));
        startTraffic("rig", 3);
        startTraffic("vetoed", 45);
        scenario.scheduler.runFor(60_000);
        assertThat(scenario.history.findMailbox("vetoed").state.epoch).isOne();
        assertThat(computeLoadPercent(findMachine("vetoed"))).isLessThanOrEqualTo(75);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Relocate", "ReserveMailbox", "Depart"})
    void sheddingSurvivesACrashOfTheSource(String step) {
        startCluster(1);
        createMailboxes("rig", 10, LAB);
        SimulatedMachine source = findMachine("rig-0");
        var crash = scenario.runAtStep(step, () -> scenario.scheduler.scheduleMicros(0, source::cutPower));
        startTraffic("rig", 9);
        scenario.cluster.await(crash);
        scenario.scheduler.runFor(3000);
        source.start();
        scenario.scheduler.runFor(60_000);
        assertThat(labMachines).allMatch(machine -> computeLoadPercent(machine) <= 75);
    }

    @Test
    void packedShardStaysTheDestinationDuringAFailover() {
        startCluster(1);
        createMailboxes("rig", 10, LAB);
        int shardId = scenario.history.findMailbox("rig-0").shardId;
        findMachine("rig-0").cutPower();
        scenario.scheduler.runFor(3000);
        createMailboxes("later", 5, LAB);
        assertThat(listMailboxes("")).allMatch(mailbox -> mailbox.shardId == shardId);
    }
}
