package io.postrider.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.Topology.NodeState;
import io.postrider.protocol.topology.TopologySnapshot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogUpdaterTest {
    private final CatalogFixture catalog = new CatalogFixture();
    private final List<NodeInfo> nodes = catalog.createSite("region", "site", 4);
    private final NodeInfo first = nodes.getFirst();

    @BeforeEach
    void startCluster() {
        catalog.initializeCatalog(nodes.subList(0, 3), FailureDomain.MACHINE);
        catalog.joinNodes(nodes);
        catalog.settleShards();
    }

    @Test
    void emptyDiskAtOldAddressAdoptsShardsUntilTheOldDiskReturns() {
        List<Integer> shardIds = catalog.listOwnedShardIds(first);
        NodeInfo successor = copyNode(first, 99, first.port());
        catalog.joinNodes(List.of(successor));
        assertThat(getState(first)).isEqualTo(NodeState.REPLACED);
        assertThat(catalog.listOwnedShardIds(successor)).isEqualTo(shardIds);

        catalog.joinNodes(List.of(first));
        assertThat(getState(successor)).isEqualTo(NodeState.REPLACED);
        assertThat(catalog.listOwnedShardIds(first)).isEqualTo(shardIds);
    }

    @Test
    void lateJoinDoesNotRestoreAnOldAddress() {
        ClusterRequest.Join earlier = catalog.createJoin(copyNode(first, first.id(), 100));
        catalog.applyRequests(earlier);
        catalog.joinNodes(List.of(copyNode(first, first.id(), 200)));
        catalog.applyRequests(earlier);
        assertThat(catalog.state.getNode(first.id()).getInfo().port()).isEqualTo(200);
    }

    @Test
    void changeWithTheLaterTicketWinsInEitherOrder() {
        for (boolean isReversed : List.of(false, true)) {
            List<ClusterRequest.PutController> changes = new ArrayList<>();
            for (String source : List.of("earlier", "later " + isReversed)) {
                catalog.applyRequests(new ClusterRequest.AllocateVersion());
                changes.add(new ClusterRequest.PutController("site", source, catalog.state.getVersion()));
            }
            (isReversed ? changes.reversed() : changes).forEach(catalog::applyRequests);
            assertThat(catalog.state.getControllers().controllers().getFirst().source())
                    .isEqualTo("later " + isReversed);
        }
    }

    @Test
    void lateControllerDoesNotUndoItsRemoval() {
        ClusterRequest.PutController earlier = new ClusterRequest.PutController("site", "{}", 0);
        catalog.applyRequests(earlier);
        catalog.applyRequests(new ClusterRequest.PutController("site", null, catalog.state.getControllerVersion(), 0));
        catalog.applyRequests(earlier);
        assertThat(catalog.state.getControllers().controllers())
                .singleElement()
                .matches(controller -> controller.source() == null);
    }

    @Test
    void drainRetiresTheNodeAndNeverLeavesTwoMachines() {
        catalog.applyRequests(
                new ClusterRequest.DrainNodes(List.of(first.id())),
                new ClusterRequest.DrainNodes(List.of(nodes.get(1).id())));
        assertThat(getState(first)).isEqualTo(NodeState.DRAINING);
        assertThat(getState(nodes.get(1))).isEqualTo(NodeState.ACTIVE);
        catalog.settleShards();
        catalog.joinNodes(List.of(first));
        assertThat(getState(first)).isEqualTo(NodeState.RETIRED);
    }

    @Test
    void incrementalChangesAddUpToTheWholeTopology() {
        TopologySnapshot cached = TopologySnapshot.EMPTY.merge(listChanges(catalog.state, 0));
        for (Runnable change : List.<Runnable>of(
                () -> catalog.joinNodes(catalog.createSite("region", "other", 2)),
                catalog::settleShards,
                () -> catalog.joinNodes(List.of(copyNode(first, first.id(), 100))),
                () -> catalog.joinNodes(List.of(copyNode(first, 99, 100))))) {
            change.run();
            cached = cached.merge(listChanges(catalog.state, cached.getVersion()));
            assertThat(cached.getNodes())
                    .containsExactlyInAnyOrderElementsOf(
                            listChanges(catalog.state, 0).nodes());
            assertThat(cached.getShards())
                    .containsExactlyInAnyOrderElementsOf(
                            listChanges(catalog.state, 0).shards());
        }
    }

    @Test
    void restoredReplicaContinuesIdentically() {
        catalog.applyRequests(
                new ClusterRequest.PutController("", "{}", 0), new ClusterRequest.DrainNodes(List.of(first.id())));
        CatalogFixture restored = new CatalogFixture();
        StateMachine.SnapshotSource source = catalog.state.beginSnapshot(64);
        StateMachine.SnapshotSink sink = restored.state.beginRestore();
        for (Slice chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
            sink.writeChunk(chunk);
        }
        nodes.addAll(catalog.createSite("region", "site", 3));
        catalog.joinNodes(nodes);
        restored.joinNodes(nodes);
        assertThat(listChanges(restored.state, 0)).isEqualTo(listChanges(catalog.state, 0));
        assertThat(nodes)
                .allSatisfy(node -> assertThat(CatalogViews.buildAssignment(restored.state, node.id()))
                        .isEqualTo(CatalogViews.buildAssignment(catalog.state, node.id())));
    }

    private NodeState getState(NodeInfo node) {
        return catalog.state.getNode(node.id()).entry().state();
    }

    private static Topology listChanges(CatalogState state, long afterVersion) {
        return CatalogViews.listChanges(state, afterVersion, Limits.DEFAULT);
    }

    private static NodeInfo copyNode(NodeInfo node, long nodeId, int port) {
        return new NodeInfo(nodeId, node.host(), port, node.loopCount(), node.region(), node.site(), node.machine());
    }
}
