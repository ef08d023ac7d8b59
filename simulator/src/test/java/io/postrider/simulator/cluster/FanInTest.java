package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.routing.TopologySnapshot;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Bursts in which every node, or many clients, need the few nodes that the whole cluster shares. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FanInTest {
    private static final int CLUSTER_SIZE = 100;
    private static final int FIRST_RELAY_SHARD = 32;

    private final ClusterFixture fixture = new ClusterFixture(1, 2, 1);
    private final SimulatedCluster cluster = fixture.cluster;

    @BeforeAll
    void startCluster() {
        IntStream.range(0, CLUSTER_SIZE / 10).forEach(index -> fixture.addSite("site-" + index, 5));
        fixture.setSeeds(cluster.getMachines().subList(0, 3));
        cluster.startMachines();
        fixture.waitUntilSettled();
    }

    @Test
    void massDeletionReachesTheDirectoryThroughRelaysAndSurvivesTheirLoss() {
        createMailboxes();
        assertThat(deleteMailboxesAndListCallers()).hasSize(CLUSTER_SIZE / FIRST_RELAY_SHARD);

        createMailboxes();
        SimulatedNetwork.FrameFilter outage = (source, _, type, frame, _) -> type != FrameType.REQUEST
                || source.getNodeId() == 0
                || RequestFrame.CODEC.decode(frame).shardId() != FIRST_RELAY_SHARD;
        cluster.getNetwork().addFilter(outage);
        long durationMs = fixture.measureSimulatedMs(
                () -> assertThat(deleteMailboxesAndListCallers()).hasSizeBetween(10, CLUSTER_SIZE / 2));
        cluster.getNetwork().removeFilter(outage);
        assertThat(durationMs).isLessThan(5000);
    }

    @Test
    void seedsRedirectABurstOfClientsToMirrors() {
        int clientCount = 1000;
        Map<Long, Integer> copyCounts = new HashMap<>();
        SimulatedNetwork.FrameFilter counter = (source, destination, type, frame, _) -> {
            if (type == FrameType.RESPONSE
                    && destination.getNodeId() == 0
                    && ResponseFrame.CODEC.decode(frame).response() instanceof ClusterResponse.TopologyChanges) {
                copyCounts.merge(source.getNodeId(), 1, Integer::sum);
            }
            return true;
        };
        cluster.getNetwork().addFilter(counter);
        List<CompletableFuture<Integer>> nodeCounts = IntStream.range(0, clientCount)
                .mapToObj(_ -> cluster.addClient(Role.DEVICE)
                        .operations()
                        .getTopology()
                        .thenApply(TopologySnapshot::getNodeCount))
                .toList();
        long durationMs = fixture.measureSimulatedMs(
                () -> assertThat(nodeCounts).map(fixture::await).containsOnly(CLUSTER_SIZE));
        cluster.getNetwork().removeFilter(counter);

        assertThat(durationMs).isLessThan(300);
        assertThat(copyCounts.values()).hasSizeGreaterThan(10).allMatch(count -> count < clientCount / 4);
    }

    private void createMailboxes() {
        fixture.await(fixture.getOperator()
                .createMailboxes(IntStream.range(0, 10 * CLUSTER_SIZE)
                        .mapToObj(index -> new MailboxSpec("rig/" + index, Target.ANY, List.of(), null))
                        .toList()));
        // Nodes fetch the topology within 5 s of their first mailbox.
        fixture.runFor(6000);
    }

    /** Returns the ids of the nodes that called the directory. */
    private Set<Long> deleteMailboxesAndListCallers() {
        Set<Long> callerIds = new HashSet<>();
        SimulatedNetwork.FrameFilter recorder = (source, _, type, bytes, _) -> {
            if (type == FrameType.REQUEST && source.getNodeId() != 0) {
                RequestFrame frame = RequestFrame.CODEC.decode(bytes);
                if (frame.request() instanceof DirectoryRequest && !ShardIds.isDataShard(frame.shardId())) {
                    callerIds.add(source.getNodeId());
                }
            }
            return true;
        };
        cluster.getNetwork().addFilter(recorder);
        fixture.await(fixture.getOperator().deleteMailbox(Selector.of("rig/*"), true));
        cluster.getNetwork().removeFilter(recorder);
        assertThat(fixture.await(fixture.getOperator().listNames("*", 10))).isEmpty();
        return callerIds;
    }
}
