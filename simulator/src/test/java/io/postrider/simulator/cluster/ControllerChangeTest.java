package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request that starts after {@code setController} has returned never meets an earlier cluster or site controller. */
class ControllerChangeTest {
    private final ClusterFixture fixture = new ClusterFixture(1, 1, 1);
    private final SimulatedCluster cluster = fixture.cluster;
    private final Set<Long> disconnectedIds = new HashSet<>();

    /** The replicas of a data shard, leader first. None of them leads the catalog. */
    private List<SimulatedMachine> voters;

    private int shardId;
    private int groupCount;

    @BeforeEach
    void startCluster() {
        fixture.setSeeds(fixture.addSite("site-0", 5).subList(0, 3));
        cluster.startMachines();
        fixture.waitUntilSettled();
        cluster.waitUntil(
                "the removed replicas are deleted",
                () -> cluster.groupReplicasByShard().values().stream().allMatch(replicas -> replicas.size() == 3));
        SimulatedMachine catalogLeader = getLeaderMachine(ShardIds.CATALOG);
        shardId = cluster.groupReplicasByShard().keySet().stream()
                .filter(id -> ShardIds.isDataShard(id)
                        && !fixture.listReplicaMachines(id).contains(catalogLeader))
                .findFirst()
                .orElseThrow();
        voters = fixture.listReplicaMachines(shardId).stream()
                .sorted(Comparator.comparing(machine -> machine != getLeaderMachine(shardId)))
                .toList();
        fixture.await(fixture.getOperator()
                .createMailbox("rig", Target.ofMachine(voters.getFirst().getName())));
        cluster.getNetwork()
                .addFilter((source, destination, type, frame, _) -> type != FrameType.REQUEST
                        || !(disconnectedIds.contains(source.getNodeId())
                                || disconnectedIds.contains(destination.getNodeId()))
                        || RequestFrame.CODEC.decode(frame).shardId() != ShardIds.CATALOG);
    }

    @Test
    void changeAfterATimedOutChangeApplies() {
        cluster.getHandlers().setControllerDelayMs(500);
        CompletableFuture<?> abandoned = fixture.getOperator()
                .withOptions(CallOptions.DEFAULT.withTimeoutMs(200))
                .setController(ControllerScope.CLUSTER, "allowCreate");
        cluster.waitUntil("the change times out", abandoned::isCompletedExceptionally);

        fixture.await(fixture.getOperator().setController(ControllerScope.CLUSTER, "allowMove"));
        fixture.runFor(2000);

        CompletableFuture<?> creation = fixture.getOperator().createMailbox("allowed");
        cluster.waitUntil("the creation ends", creation::isDone);
        assertThat(creation).isCompleted();
    }

    @Test
    void leaderWithoutTheCatalogAppliesEachChange() {
        disconnectFromCatalog(voters.subList(0, 1));

        fixture.await(startChange("allowAttach"));
        assertAttachVetoed();
        fixture.await(startChange(null));
        attachGroup();
    }

    @Test
    void leaderThatWasDownReadsTheChangeFromARebootedFollower() {
        voters.get(0).cutPower();
        fixture.await(startChange("allowAttach"));
        disconnectFromCatalog(cluster.getMachines());
        voters.subList(1, 3).forEach(SimulatedMachine::cutPower);
        voters.forEach(SimulatedMachine::start);
        cluster.waitUntil("leadership has returned", () -> getLeaderMachine(shardId) == voters.get(0));
        fixture.runFor(2000);
        voters.get(2).kill();

        assertAttachVetoed();
    }

    @Test
    void changeWaitsWhileAMajorityOfAShardLacksIt() {
        disconnectFromCatalog(voters.subList(0, 2));

        assertThatThrownBy(() -> fixture.await(fixture.getOperator()
                        .withOptions(CallOptions.DEFAULT.withTimeoutMs(8000))
                        .setController(ControllerScope.CLUSTER, "allowAttach")))
                .hasMessageContainingAll(
                        "timeoutMs 8000", voters.get(0).getName(), voters.get(1).getName());

        CompletableFuture<Void> repetition = startChange("allowAttach");
        fixture.runFor(5000);
        assertThat(repetition).isNotDone();
        disconnectedIds.remove(ClusterFixture.getInfo(voters.get(1)).id());
        fixture.await(repetition);
        assertAttachVetoed();
    }

    @Test
    void replicaThatIsAddedWithoutTheCatalogCopiesTheChange() {
        SimulatedMachine catalogLeader = getLeaderMachine(ShardIds.CATALOG);
        SimulatedMachine spare = cluster.getMachines().stream()
                .filter(machine -> machine != catalogLeader && !voters.contains(machine))
                .findFirst()
                .orElseThrow();
        disconnectFromCatalog(List.of(spare));
        fixture.await(startChange("allowAttach"));
        assertThat(readControllers(spare)).isNull();

        catalogLeader.pause();
        voters.get(1).pause();
        cluster.waitUntil(
                "the spare has a replica",
                () -> fixture.listReplicaMachines(shardId).contains(spare));
        fixture.runFor(1000);

        assertThat(readControllers(spare).controllers())
                .map(ControllerSet.Controller::source)
                .containsExactly("allowAttach");
    }

    @Test
    void changeSurvivesAnOldDiskWhileTheCatalogIsUnreachable() {
        disconnectFromCatalog(voters.subList(0, 1));
        Runnable restoreDisk = voters.get(1).captureDiskImage();
        fixture.await(startChange("allowAttach"));
        disconnectFromCatalog(cluster.getMachines());
        restoreDisk.run();
        voters.get(1).start();
        fixture.runFor(5000);
        voters.get(2).kill();

        assertAttachVetoed();
    }

    @Test
    void nodeWithoutTheCatalogRefusesARevokedToken() {
        DeviceToken token = new DeviceToken(7, "gateway", List.of("*"), List.of(), 0);
        disconnectFromCatalog(voters.subList(0, 1));
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient()
                .router()
                .callUntilAvailable(
                        ShardIds.CATALOG, new ClusterRequest.RevokeTokens(List.of(token.id())), response::complete);
        fixture.await(response);

        assertThat(cluster.getNodes())
                .noneMatch(node -> node.getRuntime().checkRevocation(new Principal(Role.DEVICE, token)) == null);
    }

    @Test
    void nodeThatMissedARevocationLearnsItFromAPeerOnceTokensAreUsed() {
        Principal device = new Principal(Role.DEVICE, new DeviceToken(7, "gateway", List.of("*"), List.of(), 0));
        voters.get(0).kill();
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient()
                .router()
                .callUntilAvailable(ShardIds.CATALOG, new ClusterRequest.RevokeTokens(List.of(7L)), response::complete);
        fixture.await(response);
        disconnectFromCatalog(cluster.getMachines());
        voters.get(0).start();
        fixture.runFor(2000);

        voters.get(0).getNodes().getFirst().getRuntime().checkRevocation(device);
        fixture.runFor(1000);

        assertThat(voters.get(0).getNodes().getFirst().getRuntime().checkRevocation(device))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
    }

    @Test
    @ExpectedToFail(value = "K44", withExceptions = AssertionError.class)
    void siteThatWasPartitionedBeforeARevocationRefusesTheToken() {
        Principal device = new Principal(Role.DEVICE, new DeviceToken(7, "gateway", List.of("*"), List.of(), 0));
        List<SimulatedMachine> firstSite = List.copyOf(cluster.getMachines());
        List<SimulatedMachine> secondSite = fixture.addSite("site-1", 2);
        secondSite.forEach(SimulatedMachine::start);
        fixture.waitUntilSettled();
        for (SimulatedMachine remote : secondSite) {
            for (SimulatedMachine local : firstSite) {
                remote.getHost().blockFramesTo(local.getHost());
                local.getHost().blockFramesTo(remote.getHost());
            }
        }
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient()
                .router()
                .callUntilAvailable(ShardIds.CATALOG, new ClusterRequest.RevokeTokens(List.of(7L)), response::complete);
        fixture.await(response);
        // The first use of a token starts the requests to peers.
        cluster.getNodes().forEach(node -> node.getRuntime().checkRevocation(device));
        fixture.runFor(30_000);

        assertThat(firstSite)
                .allMatch(machine -> machine.getNodes().getFirst().getRuntime().checkRevocation(device) != null);
        assertThat(secondSite)
                .allMatch(machine -> machine.getNodes().getFirst().getRuntime().checkRevocation(device) != null);
    }

    @Test
    void shardWithoutTheCatalogAndOneVoterDecidesAfterAProcessRestart() {
        fixture.await(startChange("allowAttach"));
        disconnectFromCatalog(cluster.getMachines());
        voters.get(2).kill();
        voters.get(1).kill();
        voters.get(1).start();

        assertAttachVetoed();
    }

    private ControllerSet readControllers(SimulatedMachine machine) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient()
                .router()
                .callNode(
                        ClusterFixture.getInfo(machine),
                        shardId,
                        new ClusterRequest.GetControllers(0),
                        1000,
                        response::complete);
        return ((ClusterResponse.ControllerLease) fixture.await(response)).controllers();
    }

    private SimulatedMachine getLeaderMachine(int id) {
        ObservedReplica leader = cluster.findLeader(id);
        return leader == null ? null : leader.getNode().getMachine();
    }

    private void disconnectFromCatalog(List<SimulatedMachine> machines) {
        machines.forEach(
                machine -> disconnectedIds.add(ClusterFixture.getInfo(machine).id()));
    }

    private CompletableFuture<Void> startChange(String source) {
        return fixture.getOperator().setController(ControllerScope.CLUSTER, source);
    }

    private void attachGroup() {
        fixture.await(fixture.getOperator()
                .attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("group-" + groupCount++, "1")));
    }

    private void assertAttachVetoed() {
        assertThatThrownBy(this::attachGroup).hasMessageContaining("refuses allowAttach");
    }
}
