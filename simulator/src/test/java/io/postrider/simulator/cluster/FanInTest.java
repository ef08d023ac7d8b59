package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.routing.access.Router;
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
    void clientsLookUpThroughRelaysAndSurviveTheirLoss() {
        createMailboxes();
        assertThat(lookUpAndCountDirectCallers(60)).isZero();

        SimulatedNetwork.FrameFilter outage = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest)
                || RequestFrame.CODEC.decode(frame).shardId() != FIRST_RELAY_SHARD;
        cluster.getNetwork().addFilter(outage);
        long durationMs = fixture.measureSimulatedMs(
                () -> assertThat(lookUpAndCountDirectCallers(60)).isBetween(1, 40));
        cluster.getNetwork().removeFilter(outage);
        assertThat(durationMs).isLessThan(2000);
        deleteMailboxesAndListCallers();
    }

    @Test
    void relayDoesNotMergeALookupThatTheDirectoryWouldRefuse() {
        List<String> names =
                IntStream.range(0, 20).mapToObj(index -> "rig/" + index).toList();
        Router router = cluster.addClient(Role.DEVICE).router();
        CompletableFuture<Response> mixed = new CompletableFuture<>();
        CompletableFuture<Response> valid = new CompletableFuture<>();
        router.getLoop().execute(() -> {
            router.callShard(FIRST_RELAY_SHARD, new DirectoryRequest.LookUp(names), mixed::complete);
            router.callShard(FIRST_RELAY_SHARD, new DirectoryRequest.LookUp(names.subList(0, 1)), valid::complete);
        });
        assertThat(fixture.await(mixed)).isInstanceOf(Failure.class);
        assertThat(fixture.await(valid)).isInstanceOf(DirectoryResponse.Locations.class);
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

    @Test
    void directoryBoundsItsConcurrentInstallsAndPassesSilentShards() {
        Set<Integer> calledShardIds = new HashSet<>();
        SimulatedNetwork.FrameFilter outage = (_, _, type, bytes, _) -> {
            RequestFrame frame = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(bytes) : null;
            if (frame != null
                    && frame.request() instanceof DataRequest.Install install
                    && install.directoryShardId() == 1) {
                calledShardIds.add(frame.shardId());
                return false;
            }
            return true;
        };
        cluster.getNetwork().addFilter(outage);
        CompletableFuture<Void> creation = startCreation();
        cluster.waitUntil("the first install is sent", () -> !calledShardIds.isEmpty());
        fixture.runFor(200);
        assertThat(calledShardIds).hasSize(32);
        fixture.runFor(200);
        assertThat(calledShardIds).hasSize(64);
        cluster.getNetwork().removeFilter(outage);
        fixture.await(creation);
        deleteMailboxesAndListCallers();
    }

    @Test
    void nodesCallSilentSeedsRarelyAndJoinOnceTheyAnswer() {
        ClusterFixture small = new ClusterFixture(1, 1, 1);
        small.setSeeds(small.addSite("site-0", 4).subList(0, 3));
        long nodeId = ClusterFixture.getInfo(small.getMachine(3)).id();
        Set<Long> callIds = new HashSet<>();
        SimulatedNetwork.FrameFilter outage = (source, _, type, frame, _) -> {
            if (source.getNodeId() == nodeId && type == FrameType.REQUEST) {
                callIds.add(RequestFrame.CODEC.decode(frame).callId());
            }
            return source.getNodeId() != nodeId;
        };
        small.cluster.getNetwork().addFilter(outage);
        small.cluster.startMachines();
        small.runFor(10_000);
        assertThat(callIds).hasSizeBetween(2, 4);
        small.cluster.getNetwork().removeFilter(outage);
        assertThat(small.waitUntilSettled().nodes()).hasSize(4);
    }

    private CompletableFuture<Void> startCreation() {
        return fixture.getOperator()
                .createMailboxes(IntStream.range(0, 10 * CLUSTER_SIZE)
                        .mapToObj(index -> new MailboxSpec("rig/" + (index * index), Target.ANY, List.of(), null))
                        .toList());
    }

    private void createMailboxes() {
        fixture.await(startCreation());
        // Nodes fetch the topology within 5 s of their first mailbox.
        fixture.runFor(6000);
    }

    /** Lets new clients find one mailbox each, and returns how many of them called the directory. */
    private int lookUpAndCountDirectCallers(int clientCount) {
        Set<Object> callers = new HashSet<>();
        SimulatedNetwork.FrameFilter recorder = (source, _, type, bytes, _) -> {
            RequestFrame frame = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(bytes) : null;
            if (frame != null
                    && source.getNodeId() == 0
                    && frame.request() instanceof DirectoryRequest.LookUp lookUp
                    && !lookUp.names().isEmpty()
                    && !ShardIds.isDataShard(frame.shardId())) {
                callers.add(source);
            }
            return true;
        };
        cluster.getNetwork().addFilter(recorder);
        IntStream.range(0, clientCount)
                .mapToObj(index -> {
                    ClusterClient client = cluster.addClient(Role.OPERATOR).operations();
                    return client.getTopology().thenCompose(_ -> client.describeMailbox("rig/" + (index * index)));
                })
                .toList()
                .forEach(description -> assertThat(fixture.await(description)).isPresent());
        cluster.getNetwork().removeFilter(recorder);
        return callers.size();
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
