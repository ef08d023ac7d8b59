package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairTest {
    @Test
    void machinesAreLostInTurnUntilThreeRemain() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 11);
        fixture.createMailboxes(fixture.cluster.getMachines());
        for (int index = 0; index < 8; index++) {
            fixture.getMachine(index).destroy();
            fixture.sendToMailboxes();
            fixture.waitUntilSettled();
        }
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
    }

    @Test
    void machineIsLostWhileReplicasMoveBetweenNodesOfOneMachine() {
        for (long seed = 0; seed < 6; seed++) {
            ClusterFixture fixture = new ClusterFixture(seed, 2, 1);
            List<SimulatedMachine> machines = fixture.addSite("site-0", 3);
            fixture.setSeeds(machines);
            machines.forEach(machine -> machine.getNodes().getFirst().start());
            fixture.waitUntilSettled();
            machines.getLast().destroy();
            fixture.addSite("site-0", 1);
            fixture.cluster.startMachines();
            fixture.waitUntilSettled();
            fixture.assertThreeReplicasPerShard();
        }
    }

    @Test
    void replicaIsKeptIfNoOtherMachineIsFree() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.getMachine(2).kill();
        fixture.runFor(90_000);
        ClusterStatus status = fixture.getStatus();
        assertThat(status.nodes()).map(NodeStatus::state).containsExactly("up", "up", "down");
        assertThat(status.nodes().getLast().process().dataDirectory()).isNotEmpty();
        assertThat(status.degradedShards())
                .hasSize(15)
                .allMatch(shard -> shard.hasLeader() && shard.reason().endsWith("machine-2 is down"));
    }

    @Test
    void previousLeaderIsNotReplacedIfItsLinksReturnLast() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        fixture.runFor(30_000);
        int shardId = ShardIds.FIRST_DATA_SHARD;
        SimulatedMachine leader = fixture.cluster.findLeader(shardId).getNode().getMachine();
        long version =
                fixture.cluster.findLeader(shardId).getReplica().getMembership().version();
        SimulatedNetwork network = fixture.cluster.getNetwork();
        fixture.cluster.getMachines().forEach(machine -> network.isolateHosts(List.of(machine.getHost())));
        fixture.runFor(20_000);

        network.healPartitions();
        network.isolateHosts(List.of(leader.getHost()));
        fixture.cluster.waitUntil("the shard has a leader", () -> fixture.cluster.findLeader(shardId) != null);
        fixture.runFor(500);
        network.healPartitions();
        fixture.runFor(5000);

        fixture.waitUntilSettled();
        assertThat(fixture.cluster
                        .findLeader(shardId)
                        .getReplica()
                        .getMembership()
                        .version())
                .isEqualTo(version);
    }

    @Test
    void returnedNodeGetsItsShardsBack() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.getMachine(1).cutPower();
        assertThat(fixture.measureSimulatedMs(fixture::waitUntilSettled)).isBetween(30_000L, 45_000L);
        fixture.sendToMailboxes();
        fixture.getMachine(1).start();
        assertThat(fixture.waitUntilSettled().nodes()).allMatch(node -> node.isUp() && node.mailboxCount() == 1);
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
    }

    @Test
    void secondMachineIsLostEightSecondsAfterTheFirst() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.runFor(30_000);

        fixture.getMachine(3).destroy();
        fixture.runFor(8000);
        fixture.getMachine(4).cutPower();
        fixture.assertMessagesRetained();

        fixture.waitUntilSettled();
        fixture.getMachine(4).start();
        assertThat(fixture.measureSimulatedMs(() -> fixture.await(
                        fixture.getOperator().moveMailbox(Selector.of("machine-0"), Target.ofMachine("machine-4")))))
                .as("a move to the replaced node")
                .isLessThan(3000);
    }

    @Test
    void machinesThatStartAtDifferentTimesAreNotReplaced() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        fixture.assertThreeReplicasPerShard();
        List<Long> initialVersions = listMembershipVersions(fixture);

        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        for (SimulatedMachine machine : fixture.cluster.getMachines()) {
            machine.start();
            fixture.runFor(6000);
        }

        fixture.waitUntilSettled();
        assertThat(listMembershipVersions(fixture)).isEqualTo(initialVersions);
    }

    @Test
    void moveToARestartedNodeDoesNotWaitForAWarmUpOfQuietShards() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        for (int index = 0; index < 4; index++) {
            fixture.await(fixture.getOperator().createMailbox("resident/" + index, Target.ofMachine("machine-1")));
        }
        fixture.createMailboxes(List.of(fixture.getMachine(0)));
        fixture.getMachine(1).kill();
        fixture.runFor(8000);
        fixture.getMachine(1).start();
        assertThat(fixture.measureSimulatedMs(() -> fixture.await(
                        fixture.getOperator().moveMailbox(Selector.of("machine-0"), Target.ofMachine("machine-1")))))
                .isLessThan(1500);
    }

    @Test
    void emptyDisksTakeOverTheShardsOfTheirPredecessors() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        for (SimulatedMachine machine : fixture.cluster.getMachines()) {
            machine.installEmptyDisk();
            machine.start();
            assertThat(fixture.measureSimulatedMs(fixture::waitUntilSettled)).isLessThan(20_000);
        }
        assertThat(fixture.waitUntilSettled().nodes())
                .hasSize(3)
                .allMatch(node -> node.isUp() && node.mailboxCount() == 1);
        assertThat(fixture.cluster.groupReplicasByShard()).hasSize(15);
        fixture.assertMessagesRetained();
    }

    @Test
    void terminatingNodeHandsOverEveryShard() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        SimulatedNode node = fixture.cluster.getNodes().getFirst();
        node.terminate(() -> {});
        assertThat(fixture.measureSimulatedMs(
                        () -> fixture.cluster.waitUntil("the node exits", () -> !node.isRunning())))
                .isLessThan(500);
        assertThat(fixture.cluster.groupReplicasByShard().keySet())
                .hasSize(15)
                .allMatch(shardId -> fixture.cluster.findLeader(shardId) != null);
    }

    @Test
    void plannedRestartReplacesNoReplica() {
        ClusterFixture fixture = startWarmCluster();
        List<Long> versions = listMembershipVersions(fixture);
        fixture.getMachine(1).getNodes().getFirst().terminate(() -> {});
        fixture.runFor(50_000);
        fixture.sendToMailboxes();
        fixture.getMachine(1).start();
        fixture.waitUntilSettled();
        assertThat(listMembershipVersions(fixture)).isEqualTo(versions);

        fixture.runFor(2000);
        fixture.getMachine(1).destroy();
        assertThat(fixture.measureSimulatedMs(fixture::waitUntilSettled))
                .as("the repair after a later crash")
                .isLessThan(15_000);
        fixture.assertMessagesRetained();
    }

    @Test
    void stoppedMachineIsReplacedAfterAMinute() {
        ClusterFixture fixture = startWarmCluster();
        fixture.getMachine(1).getNodes().getFirst().terminate(() -> {});
        fixture.runFor(1000);
        assertThat(fixture.measureSimulatedMs(fixture::waitUntilSettled)).isBetween(55_000L, 70_000L);
        fixture.assertMessagesRetained();
    }

    @Test
    void drainEndsTheWaitForAStoppedMachine() {
        ClusterFixture fixture = startWarmCluster();
        fixture.getMachine(1).getNodes().getFirst().terminate(() -> {});
        fixture.runFor(1000);
        assertThat(fixture.measureSimulatedMs(
                        () -> fixture.await(fixture.getOperator().drain(Target.ofMachine("machine-1")))))
                .isLessThan(15_000);
        fixture.assertMessagesRetained();
    }

    @Test
    void replacedReplicaKeepsItsDataWhenItReturns() {
        ClusterFixture fixture = startWarmCluster();
        fixture.getMachine(1).cutPower();
        fixture.runFor(3000);
        fixture.waitUntilSettled();
        fixture.sendToMailboxes();
        fixture.getMachine(1).start();
        SimulatedNode node = fixture.getMachine(1).getNodes().getFirst();
        fixture.runFor(1);
        var storedReplicas = List.copyOf(node.getReplicas());
        fixture.waitUntilSettled();
        assertThat(node.getReplicas()).isNotEmpty().containsExactlyInAnyOrderElementsOf(storedReplicas);
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
    }

    /** The nodes have run for long enough to replace a replica. */
    private static ClusterFixture startWarmCluster() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 4);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.runFor(30_000);
        return fixture;
    }

    private static List<Long> listMembershipVersions(ClusterFixture fixture) {
        return fixture.cluster.groupReplicasByShard().keySet().stream()
                .map(shardId -> fixture.cluster
                        .findLeader(shardId)
                        .getReplica()
                        .getMembership()
                        .version())
                .toList();
    }

    @Test
    void drainEmptiesLiveAndLostMachines() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.await(fixture.getOperator().drain(Target.ofMachine("machine-0")));
        fixture.getMachine(0).destroy();
        fixture.getMachine(1).destroy();
        fixture.await(fixture.getOperator().drain(Target.ofMachine("machine-1")));
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().drain(Target.ofMachine("machine-2"))))
                .hasMessageContaining("add a machine");
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().drain(Target.ofMachine("absent"))))
                .hasMessageContaining("no node matches");
        assertThat(fixture.waitUntilSettled().nodes())
                .map(NodeStatus::state)
                .containsExactly("retired", "retired", "up", "up", "up");

        fixture.addSite("site-0", 2).forEach(SimulatedMachine::start);
        assertThat(fixture.waitUntilSettled().reports())
                .as("the new machines adopt the orphaned shards")
                .hasSize(10);
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
    }

    @Test
    void trustingDisksRevivesShardsAfterALossAndAReboot() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        assertThat(fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS)))
                .isEmpty();
        fixture.getMachine(0).destroy();
        fixture.getMachine(1).cutPower();
        fixture.getMachine(1).start();
        fixture.runFor(20_000);
        assertThat(fixture.getStatus().degradedShards())
                .hasSize(15)
                .allMatch(shard -> !shard.hasLeader() && shard.reason().contains("machine-0 is down"));
        assertThat(fixture.await(fixture.getOperator().recover(RecoveryMode.TRUST_DISKS)))
                .hasSize(15);
        fixture.assertMessagesRetained();
    }

    @Test
    void forcedDeleteFreesTheNameOfAMailboxThatARecoveryLost() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 5);
        fixture.createMailboxes(List.of(fixture.getMachine(4)));
        int shardId = fixture.describeMailbox("machine-4").location().shardId();
        List<SimulatedMachine> lostMachines = new ArrayList<>(fixture.listReplicaMachines(shardId));
        SimulatedMachine staleMachine = lostMachines.removeFirst();
        assertThat(lostMachines).contains(fixture.getMachine(4));
        fixture.runFor(1000);
        staleMachine.kill();
        for (int index = 0; index < 16; index++) {
            fixture.await(fixture.getOperator().createMailbox("lost/" + index, Target.ofMachine("machine-4")));
        }
        fixture.runFor(1000);
        lostMachines.forEach(SimulatedMachine::destroy);
        staleMachine.start();
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        assertThat(fixture.await(fixture.getOperator().listNames("lost/*", 16))).isNotEmpty();
        fixture.assertMessagesRetained();

        fixture.getClient()
                .router()
                .callShard(
                        ShardIds.getDirectoryShard("machine-4"),
                        new DirectoryRequest.ReleaseLostName("machine-4"),
                        _ -> {});
        fixture.await(fixture.getOperator().deleteMailbox(Selector.of("lost/*"), true));

        assertThat(fixture.await(fixture.getOperator().listNames("*", 16))).containsExactly("machine-4");
    }

    @Test
    void acceptingDataLossContinuesFromOneMachine() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.runFor(1000);
        fixture.getMachine(0).destroy();
        fixture.getMachine(1).destroy();
        assertThat(fixture.await(fixture.getOperator().recover(RecoveryMode.TRUST_DISKS)))
                .isEmpty();
        assertThat(fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS)))
                .hasSize(15);
        fixture.addSite("site-0", 2).forEach(SimulatedMachine::start);
        fixture.waitUntilSettled();
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
    }
}
