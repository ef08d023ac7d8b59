package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.protocol.topology.Topology;
import io.postrider.server.node.NodeRuntime;
import io.postrider.server.node.placement.CandidateSearch;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operator calls while the catalog, or the nodes' copy of it, lacks a recent change. */
class StaleCatalogTest {
    private final ClusterFixture fixture = new ClusterFixture(1, 1, 1);
    private final SimulatedCluster cluster = fixture.cluster;

    @Test
    void drainWaitsForAVoterWhosePromotionWasNotReported() {
        startCluster(4, 3);
        dropRequests(ClusterRequest.ReportMembership.class);
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();
        added.start();
        cluster.waitUntil(
                "the new machine votes", () -> !listVotingShardIds(added).isEmpty());
        fixture.await(fixture.getOperator().drain(Target.ofMachine(added.getName())));
        assertThat(listVotingShardIds(added)).isEmpty();
    }

    @Test
    void newShardAvoidsADrainingFollower() {
        startCluster(4, 3);
        fixture.getMachine(1).kill();
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();
        added.start();
        NodeRuntime runtime = added.getNodes().getFirst().getRuntime();
        fixture.runFor(2000);
        assertThat(runtime.getWaitReason()).contains("first election");
        fixture.await(fixture.getOperator().drain(Target.ofMachine("machine-0")));
        cluster.waitUntil("the new node serves", runtime::isServing);
    }

    @Test
    void recoveryStartsAlthoughNoNodeHasCachedTheTopology() {
        dropRequests(ClusterRequest.ReadTopology.class);
        fixture.setSeeds(fixture.addSite("site-0", 3));
        cluster.startMachines();
        cluster.waitUntilReplicated();
        fixture.getMachine(0).destroy();
        rebootAndRecover();
    }

    @Test
    void recoveryStartsAlthoughTheOnlySeedHasAnEmptyDisk() {
        startCluster(3, 1);
        fixture.getMachine(0).installEmptyDisk();
        fixture.getMachine(0).start();
        rebootAndRecover();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryReachesAnUnlistedVoterUnlessItIsCancelled(boolean isCancelled) {
        startCluster(3, 3);
        dropRequests(ClusterRequest.ReadTopology.class);
        SimulatedMachine unlisted = fixture.addSite("site-0", 1).getFirst();
        unlisted.start();
        long unlistedId = ClusterFixture.getInfo(unlisted).id();
        // A node that leads the catalog reads the topology without a request.
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> !(type == FrameType.RESPONSE
                        && ResponseFrame.CODEC.decode(frame).response()
                                instanceof ClusterResponse.TopologyChanges(Topology changes, String _, long _)
                        && changes.nodes().stream().anyMatch(node -> node.info().id() == unlistedId)));
        fixture.runFor(5000);
        fixture.getMachine(0).destroy();
        cluster.waitUntilReplicated();
        fixture.getMachine(1).destroy();
        unlisted.cutPower();
        unlisted.start();

        CompletableFuture<List<Integer>> recovery = fixture.getOperator().recover(RecoveryMode.TRUST_DISKS);
        Set<Endpoint> trustedVoters = new HashSet<>();
        cluster.getNetwork().addFilter((_, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.RecoverReplica
                    && trustedVoters.add(destination)
                    && isCancelled) {
                recovery.cancel(false);
            }
            return true;
        });
        fixture.runFor(20_000);

        assertThat(fixture.getClient().router().getTopology().getSnapshot().getNode(unlistedId))
                .isNull();
        assertThat(trustedVoters).hasSize(isCancelled ? 1 : 2);
        assertThat(cluster.getScheduler().runUntil(recovery::isDone, 1000)).isTrue();
        assertThat(recovery.state()).isEqualTo(isCancelled ? Future.State.CANCELLED : Future.State.SUCCESS);
    }

    @Test
    void searchFindsASpareWhoseAddressInThePlanIsStale() {
        startCluster(4, 3);
        NodeInfo spare = ClusterFixture.getInfo(fixture.getMachine(3));
        NodeInfo stale = new NodeInfo(
                spare.id(), spare.host(), spare.port() + 1, 1, spare.region(), spare.site(), spare.machine());
        ShardPlan plan = new ShardPlan(
                1,
                cluster.findLeader(ShardIds.CATALOG).getReplica().getMembership(),
                true,
                0,
                List.of(),
                List.of(stale),
                List.of());
        CompletableFuture<NodeInfo> found = new CompletableFuture<>();

        new CandidateSearch(
                        ClusterFixture.getInfo(fixture.getMachine(0)),
                        fixture.getClient().router(),
                        plan,
                        node -> node.id() == spare.id())
                .findAnyNode(List.of(), found::complete);

        assertThat(fixture.await(found)).isEqualTo(spare);
    }

    @Test
    void controllerSetAfterACatalogFailoverAppliesAtOnce() {
        startCluster(4, 3);
        SimulatedMachine catalogLeader =
                cluster.findLeader(ShardIds.CATALOG).getNode().getMachine();
        SimulatedMachine owner = fixture.getMachine(catalogLeader == fixture.getMachine(3) ? 0 : 3);
        fixture.createMailboxes(List.of(owner));
        catalogLeader.pause();
        fixture.await(fixture.getOperator().setController(ControllerScope.CLUSTER, "allowAttach"));
        assertThatThrownBy(() -> fixture.await(fixture.getOperator()
                        .attachGroup(Selector.of(owner.getName()), HandlerRuntime.defineGroup("check", "1"))))
                .hasMessageContaining("allowAttach");
    }

    private void startCluster(int machineCount, int seedCount) {
        fixture.setSeeds(fixture.addSite("site-0", machineCount).subList(0, seedCount));
        cluster.startMachines();
        fixture.waitUntilSettled();
    }

    /** Uses a new client, which has no cached topology. */
    private void rebootAndRecover() {
        fixture.getMachine(1).cutPower();
        fixture.getMachine(1).start();
        assertThat(fixture.await(cluster.addClient(Role.OPERATOR).operations().recover(RecoveryMode.TRUST_DISKS)))
                .contains(ShardIds.CATALOG);
    }

    private void dropRequests(Class<? extends Request> requestClass) {
        cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            Request request =
                    type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame).request() : null;
            return !requestClass.isInstance(
                    request instanceof ClusterRequest.Relay relay
                            ? RequestFrame.CODEC.decode(relay.frame()).request()
                            : request);
        });
    }

    /** Returns the shards whose leader is on another machine and has a voter on {@code machine}. */
    private List<Integer> listVotingShardIds(SimulatedMachine machine) {
        return cluster.getNodes().stream()
                .filter(node -> node.getMachine() != machine)
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> replica.getLeaderTerm() > 0
                        && ClusterFixture.getInfo(machine)
                                .isIn(replica.getReplica().getMembership().voters()))
                .map(ObservedReplica::getShardId)
                .toList();
    }
}
