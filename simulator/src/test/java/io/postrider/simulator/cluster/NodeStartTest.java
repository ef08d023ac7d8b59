package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeStartTest {
    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private final SimulatedMachine machine = fixture.getMachine(2);

    @Test
    void nodeWithAnEmptyDiskServesOnlyAsAVoterOfAllItsShards() {
        fixture.createMailboxes(fixture.cluster.getMachines());
        machine.installEmptyDisk();
        machine.start();
        SimulatedNode node = machine.getNodes().getFirst();

        fixture.cluster.waitUntil("the node serves", node.getRuntime()::isServing);

        assertThat(node.getReplicas())
                .hasSize(fixture.cluster.groupReplicasByShard().size())
                .allMatch(replica ->
                        node.getInfo().isIn(replica.getReplica().getMembership().voters()));
    }

    @Test
    void nodeExitsIfItCannotReadItsMetadata() {
        machine.kill();
        machine.getDisks().getFirst().failNextOpen("cluster-");
        machine.start();
        fixture.runFor(500);

        assertThat(machine.getNodes().getFirst().isRunning()).isFalse();
        fixture.runFor(1000);
        fixture.waitUntilSettled();
    }

    @Test
    void statusReportsTheShardsOfAMachineThatWasLostWhileJoining() {
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();
        int shardCount = fixture.cluster.groupReplicasByShard().size();
        added.start();
        fixture.cluster.waitUntil(
                "a new shard has a replica",
                () -> fixture.cluster.groupReplicasByShard().size() > shardCount);
        added.destroy();
        fixture.runFor(60_000);

        assertThat(fixture.getStatus().reasons().toString()).contains("has not started", added.getName());

        fixture.await(fixture.getOperator().drain(Target.ofMachine(added.getName())));
        fixture.waitUntilSettled();
    }

    @Test
    @ExpectedToFail(value = "K31", withExceptions = AssertionError.class)
    void shardsContinueIfOneMachineIsLostAndAnotherReboots() {
        machine.destroy();
        fixture.getMachine(1).cutPower();
        fixture.getMachine(1).start();
        fixture.runFor(30_000);

        assertThat(fixture.cluster.findLeader(ShardIds.CATALOG)).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "K6", withExceptions = AssertionError.class)
    void emptySeedThatIsCutOffFormsNoSecondCluster() {
        List<SimulatedMachine> added = fixture.addSite("site-0", 2);
        fixture.setSeeds(List.of(machine));
        machine.installEmptyDisk();
        fixture.getMachine(0).pause();
        fixture.getMachine(1).pause();
        machine.start();
        added.forEach(SimulatedMachine::start);
        fixture.runFor(30_000);

        assertThat(machine.getNodes().getFirst().getReplicas()).isEmpty();
    }

    @Test
    void newNodeServesWhileAnotherVoterIsDown() {
        fixture.runFor(30_000);
        machine.kill();
        fixture.runFor(10_000);
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();

        added.start();
        fixture.runFor(30_000);

        assertThat(added.getNodes().getFirst().getRuntime().getWaitReason()).isEmpty();
    }

    @Test
    void replacedNodeWithItsDiskServesWhileAnotherSiteIsDown() {
        ClusterFixture sites = new ClusterFixture(1, 1, 1);
        sites.cluster.setFailureDomain(FailureDomain.SITE);
        List.of("site-0", "site-1", "site-2", "site-0").forEach(site -> sites.addSite(site, 1));
        sites.setSeeds(sites.cluster.getMachines().subList(0, 3));
        sites.cluster.startMachines();
        sites.waitUntilSettled();
        sites.getMachine(0).kill();
        sites.runFor(60_000);
        sites.getMachine(1).kill();
        sites.runFor(10_000);

        sites.getMachine(0).start();
        sites.runFor(20_000);

        assertThat(sites.getMachine(0).getNodes().getFirst().getRuntime().getWaitReason())
                .isEmpty();
    }
}
