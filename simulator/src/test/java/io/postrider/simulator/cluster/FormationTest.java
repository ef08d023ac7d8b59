package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.simulator.environment.NetworkFaults;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7})
    void nodesStartedInAnyOrderFormOneCluster(int seedCount) {
        for (long seed = 0; seed < 4; seed++) {
            ClusterFixture fixture = new ClusterFixture(seed, 1, 1);
            fixture.setSeeds(fixture.addSite("site-0", 7).subList(0, seedCount));
            fixture.cluster.getNetwork().setFaults(new NetworkFaults(0.05, 0.05, 0.1, 0.02, 0, 0.002));
            Scheduler scheduler = fixture.cluster.getScheduler();
            for (SimulatedMachine machine : fixture.cluster.getMachines()) {
                scheduler.scheduleMs(scheduler.getRandom().nextLong(1 + seed * 3000), machine::start);
            }
            assertThat(fixture.waitUntilSettled().isHealthy()).isTrue();
            fixture.runFor(10_000);
            assertThat(fixture.waitUntilSettled().nodes()).hasSize(7);
            fixture.cluster.getNetwork().setFaults(NetworkFaults.NONE);
            fixture.runFor(20_000);
            fixture.assertThreeReplicasPerShard();
        }
    }

    @Test
    void seedsFoundAClusterDespiteARoundTripOfFiveSeconds() {
        ClusterFixture fixture = new ClusterFixture(1, 1, 1);
        fixture.setSeeds(fixture.addSite("site-0", 3));
        fixture.cluster.getNetwork().addFilter((_, _, _, _, delivery) -> {
            fixture.cluster.getScheduler().scheduleMs(2500, delivery);
            return false;
        });
        fixture.cluster.startMachines();
        fixture.runFor(120_000);

        assertThat(fixture.cluster.groupReplicasByShard()).containsKey(ShardIds.CATALOG);
    }

    @Test
    void clusterFormsOnlyWithThreeMachines() {
        ClusterFixture fixture = new ClusterFixture(1, 2, 1);
        fixture.setSeeds(fixture.addSite("site-0", 3));
        fixture.getMachine(0).start();
        fixture.getMachine(1).start();
        fixture.runFor(20_000);
        assertThat(fixture.cluster.groupReplicasByShard()).isEmpty();
        assertThat(fixture.cluster.getNodes().getFirst().getRuntime().getWaitReason())
                .contains("3 machines");
        fixture.addSite("site-0", 1).getFirst().start();
        assertThat(fixture.waitUntilSettled().nodes()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void emptySeedAndNewMachinesJoinTheLivingCluster(int seedCount) {
        ClusterFixture fixture = new ClusterFixture(seedCount, 1, 1);
        List<SimulatedMachine> machines = fixture.addSite("site-0", 3);
        fixture.setSeeds(machines.subList(0, seedCount));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        fixture.createMailboxes(machines);

        machines.getFirst().installEmptyDisk();
        fixture.addSite("site-0", 2);
        fixture.cluster.startMachines();
        assertThat(fixture.waitUntilSettled().nodes()).hasSize(5).allMatch(NodeStatus::isUp);
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
    }

    @Test
    void emptySeedWithoutTheOtherSeedsFoundsNothing() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.cluster.getNetwork().isolateHost(fixture.getMachine(1).getHost());
        fixture.getMachine(0).installEmptyDisk();
        List<SimulatedMachine> newMachines = fixture.addSite("site-0", 3);
        fixture.cluster.startMachines();
        fixture.getMachine(1).kill();
        fixture.getMachine(2).pause();
        fixture.runFor(60_000);
        assertThat(newMachines)
                .allMatch(machine -> machine.getNodes().getFirst().getReplicas().isEmpty());
        fixture.cluster.removeFaults();
        assertThat(fixture.waitUntilSettled().nodes()).hasSize(6);
    }

    @Test
    void allAddressesChangeAcrossAPowerCut() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 6);
        fixture.createMailboxes(fixture.cluster.getMachines());
        fixture.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        fixture.cluster.getNodes().forEach(node -> node.changePort(9000));
        fixture.setSeeds(List.of(fixture.getMachine(4)));
        fixture.cluster.startMachines();
        fixture.cluster.waitUntilReplicated();
        fixture.runFor(10_000);

        ClusterClient operations = fixture.cluster.addClient(Role.OPERATOR).operations();
        assertThat(fixture.cluster.await(operations.listNodes()))
                .hasSize(6)
                .allMatch(node -> node.isUp() && node.info().port() == 9000);
        assertThat(fixture.cluster.await(operations.listMailboxes(Selector.of("*"))))
                .hasSize(6)
                .allMatch(mailbox -> mailbox.description().backlog() == 1);
    }

    @Test
    void nodeJoinsWhileItsNearestMachineIsDown() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 4);
        fixture.getMachine(0).destroy();
        List<SimulatedMachine> joined = fixture.addSite("site-0", 1);
        joined.getFirst().start();
        fixture.waitUntilSettled();
        fixture.createMailboxes(joined);
        fixture.assertThreeReplicasPerShard();
    }

    @Test
    void followersMoveToNearerMachinesAndSystemShardsSpread() {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        for (int index = 0; index < 3; index++) {
            List<SimulatedMachine> joined = fixture.addSite("site-1", 1);
            joined.getFirst().start();
            fixture.waitUntilSettled();
            fixture.createMailboxes(joined);
        }
        fixture.assertThreeReplicasPerShard();
        assertThat(fixture.await(fixture.getOperator().listMailboxes(Selector.of("*"))))
                .flatMap(MailboxInfo::replicas)
                .map(NodeInfo::site)
                .hasSize(9)
                .containsOnly("site-1");
        for (SimulatedNode node : fixture.cluster.getNodes()) {
            assertThat(node.getReplicas())
                    .filteredOn(replica -> !ShardIds.isDataShard(replica.getShardId()))
                    .hasSizeBetween(7, 8);
        }
        fixture.assertMessagesRetained();
    }

    @Test
    void siteFailureDomainSurvivesTheLossOfASite() {
        ClusterFixture fixture = new ClusterFixture(1, 1, 1);
        fixture.cluster.setFailureDomain(FailureDomain.SITE);
        List<SimulatedMachine> lostSite = fixture.addSite("site-0", 3);
        fixture.setSeeds(lostSite);
        List.of("site-1", "site-2", "site-3").forEach(site -> fixture.addSite(site, 2));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        fixture.createMailboxes(lostSite);
        lostSite.forEach(SimulatedMachine::destroy);
        fixture.assertMessagesRetained();
        fixture.cluster.waitUntilReplicated();
        fixture.await(fixture.getOperator()
                .abandonSite("site-0", names -> assertThat(names).isEmpty(), _ -> {}));
        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }
}
