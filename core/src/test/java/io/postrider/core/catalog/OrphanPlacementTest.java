package io.postrider.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Topology.NodeState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of three machines, and one machine in another region. */
class OrphanPlacementTest {
    private final CatalogFixture catalog = new CatalogFixture();
    private final List<NodeInfo> lab = catalog.createSite("europe", "lab", 3);

    OrphanPlacementTest() {
        catalog.initializeCatalog(lab, FailureDomain.MACHINE);
        catalog.startLeader();
        catalog.joinNodes(catalog.createSite("asia", "remote", 1));
        catalog.settleShards();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void drainedMachinesShardsAreLedAtItsSite(int index) {
        catalog.applyRequests(
                new ClusterRequest.DrainNodes(List.of(lab.get(index).id())));

        assertThat(catalog.listOwnedShardIds(lab.get(index)))
                .extracting(shardId ->
                        catalog.listDesired(catalog.state.findShard(shardId)).getFirst())
                .hasSize(2)
                .doesNotHaveDuplicates()
                .allMatch(leader -> leader.site().equals("lab"));
    }

    @Test
    void secondaryNodeLeavesAnOrphanToTheNextPrimaryNode() {
        List<Integer> shardIds = new ArrayList<>(catalog.listOwnedShardIds(lab.getFirst()));
        catalog.applyRequests(
                new ClusterRequest.DrainNodes(List.of(lab.getFirst().id())));
        NodeInfo primary = catalog.createNode("europe", "lab", "new");

        catalog.joinNodes(List.of(new NodeInfo(99, "other", 99, 2, "europe", "lab", "other", true)));
        catalog.joinNodes(List.of(primary));

        assertThat(catalog.listOwnedShardIds(primary)).isEqualTo(shardIds);
    }

    @Test
    void drainRetiresANodeWhoseAddressWasReused() {
        NodeInfo old = lab.getFirst();
        catalog.joinNodes(List.of(new NodeInfo(99, old.host(), old.port(), 2, "europe", "lab", "new")));
        catalog.settleShards();

        catalog.applyRequests(new ClusterRequest.DrainNodes(List.of(old.id())));
        catalog.joinNodes(List.of(new NodeInfo(old.id(), "other", 1, 2, "europe", "lab", old.machine())));

        assertThat(catalog.state.getNode(old.id()).entry().state()).isEqualTo(NodeState.RETIRED);
    }
}
