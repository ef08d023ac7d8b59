package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogOutageTest {
    private final ClusterFixture fixture = new ClusterFixture(1, 1, 1);

    /** Nodes of the larger cluster do not mirror the topology. */
    @ParameterizedTest
    @ValueSource(ints = {45, 66})
    void sendsMovesFailoverRestartAndRepairContinueWithoutTheCatalog(int otherMachineCount) {
        List<SimulatedMachine> site = startRemoteSite(otherMachineCount);
        fixture.await(fixture.getOperator().setController(ControllerScope.ofSite("remote"), "allowAttach"));
        fixture.runFor(10_000);
        List<SimulatedMachine> catalogMachines = fixture.listReplicaMachines(ShardIds.CATALOG);
        List<Integer> shardsWithoutQuorum = fixture.cluster.groupReplicasByShard().keySet().stream()
                .filter(shardId -> fixture.listReplicaMachines(shardId).stream()
                                .filter(catalogMachines::contains)
                                .count()
                        > fixture.listReplicaMachines(shardId).size() / 2)
                .toList();
        catalogMachines.forEach(SimulatedMachine::pause);

        site.forEach(SimulatedMachine::cutPower);
        site.forEach(SimulatedMachine::start);
        fixture.sendToMailboxes();
        Selector mailbox = Selector.of(site.get(0).getName());
        assertThatThrownBy(() -> fixture.await(
                        fixture.getOperator().attachGroup(mailbox, HandlerRuntime.defineGroup("limits", "1"))))
                .hasMessageContaining("allowAttach");
        fixture.await(fixture.getOperator()
                .moveMailbox(mailbox, Target.ofMachine(site.get(4).getName())));
        for (SimulatedMachine lost : site.subList(1, 3)) {
            lost.destroy();
            fixture.runFor(45_000);
            fixture.sendToMailboxes();
        }
        ClusterStatus status = fixture.getStatus();
        assertThat(status.degradedShards())
                .map(ClusterStatus.DegradedShard::shardId)
                .isEqualTo(shardsWithoutQuorum);
        assertThat(status.reasons())
                .hasSameSizeAs(shardsWithoutQuorum)
                .first()
                .asString()
                .startsWith("the catalog has no leader");

        catalogMachines.forEach(SimulatedMachine::resume);
        fixture.waitUntilSettled();
        fixture.assertMessagesRetained();
    }

    @Test
    void cutOffSiteServesItsOwnDevicesAndCatchesUp() {
        List<SimulatedMachine> site = startRemoteSite(27);
        List<Host> siteHosts =
                new ArrayList<>(site.stream().map(SimulatedMachine::getHost).toList());
        siteHosts.add(fixture.getClient().host());
        for (Host outside : fixture.cluster.getNetwork().getHosts()) {
            if (!siteHosts.contains(outside)) {
                siteHosts.forEach(outside::blockFramesTo);
                siteHosts.forEach(inside -> inside.blockFramesTo(outside));
            }
        }
        site.get(1).kill();
        fixture.runFor(60_000);
        fixture.sendToMailboxes();
        String mailbox = site.get(0).getName();
        fixture.await(fixture.getOperator()
                .moveMailbox(Selector.of(mailbox), Target.ofMachine(site.get(3).getName())));
        fixture.sendToMailboxes();

        fixture.cluster.removeFaults();
        fixture.waitUntilSettled();
        fixture.assertThreeReplicasPerShard();
        fixture.assertMessagesRetained();
        ClusterClient newClient = fixture.cluster.addClient(Role.OPERATOR).operations();
        assertThat(fixture.cluster
                        .await(newClient.describeMailbox(mailbox))
                        .orElseThrow()
                        .description()
                        .node())
                .isEqualTo(ClusterFixture.getInfo(site.get(3)));
    }

    /** Above 64 nodes, the catalog no longer sends each node the topology. The site grows by {@code addedCount} machines. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void everyNodeOfALargeClusterKnowsTheShardsOfItsSite(int addedCount) {
        IntStream.range(0, 22).forEach(index -> fixture.addSite("site-" + index, 3));
        fixture.setSeeds(fixture.cluster.getMachines().subList(0, 3));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        List<SimulatedMachine> site = new ArrayList<>();
        for (int machineCount : new int[] {3, addedCount}) {
            site.addAll(fixture.addSite("remote", machineCount));
            fixture.cluster.startMachines();
            fixture.waitUntilSettled();
            fixture.runFor(10_000);
        }
        fixture.createMailboxes(List.of(site.getLast()));
        fixture.runFor(60_000);

        for (SimulatedMachine seed : site) {
            fixture.setSeeds(List.of(seed));
            SimulatedClient client = fixture.cluster.addClient(Role.OPERATOR);
            fixture.cluster.getNetwork().healPartitions();
            fixture.cluster
                    .getNetwork()
                    .isolateHosts(Stream.concat(site.stream().map(SimulatedMachine::getHost), Stream.of(client.host()))
                            .toList());
            assertThat(fixture.cluster.await(
                            client.operations().describeMailbox(site.getLast().getName())))
                    .isPresent();
        }
    }

    /** Returns a site that joined last and has no replica of the catalog. */
    private List<SimulatedMachine> startRemoteSite(int otherMachineCount) {
        fixture.setSeeds(fixture.addSite("central", otherMachineCount).subList(0, 3));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        List<SimulatedMachine> site = fixture.addSite("remote", 5);
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        fixture.createMailboxes(site);
        return site;
    }
}
