package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.simulator.scenario.Transmissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    private static final int DIRECTORY_SHARD = ShardIds.getDirectoryShard("rig");

    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void controllerAppliesOnEveryNodeOnceItIsSet(int machineIndex) {
        // Only the lease remains to make this machine's cache current. The others must confirm the change.
        fixture.cluster
                .getNetwork()
                .addFilter((_, destination, type, frame, _) -> type != FrameType.REQUEST
                        || destination.getNodeId()
                                != ClusterFixture.getInfo(fixture.getMachine(machineIndex))
                                        .id()
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.Assign));
        fixture.await(fixture.getOperator().setController(ControllerScope.ofSite("other"), "allowCreate"));
        for (ControllerScope scope : List.of(ControllerScope.CLUSTER, ControllerScope.ofSite("site-0"))) {
            createMailboxes("allowed/" + fixture.cluster.getScheduler().getNowMs());
            fixture.await(fixture.getOperator().setController(scope, "allowCreate"));
            assertThatThrownBy(() -> createMailboxes("vetoed"))
                    .hasMessageContaining("the controller refuses allowCreate");
            fixture.await(fixture.getOperator().setController(scope, null));
        }
        assertThat(fixture.await(fixture.getOperator().listNames("*", 1000)))
                .hasSize(100)
                .allMatch(name -> name.startsWith("allowed"));
    }

    @Test
    void rolesLimitRequests() {
        NodeInfo node = ClusterFixture.getInfo(fixture.getMachine(0));
        for (Request request : List.of(
                new ClusterRequest.GetNodeReport(true),
                new ClusterRequest.CollectReports(List.of(node), true),
                new ClusterRequest.RecoverReplica(RecoveryMode.ACCEPT_DATA_LOSS, 1),
                new ClusterRequest.GetControllers(0),
                new ClusterRequest.PutController("", "allowMove", 0),
                new ClusterRequest.DrainNodes(List.of(node.id())),
                new DirectoryRequest.ListNames("*", ""),
                createRequest("rig", ShardIds.FIRST_DATA_SHARD))) {
            assertRefused(Role.DEVICE, DIRECTORY_SHARD, request, ErrorCode.UNAUTHORIZED);
        }
        for (Request request : List.of(
                new ClusterRequest.Join(node, new ProcessInfo(1, "", ""), 0),
                new ClusterRequest.ReportMembership(new Membership(1, 100, List.of(node), List.of())),
                new DirectoryRequest.ReconcileLocations(List.of()),
                new DirectoryRequest.UpdateLocations(List.of(), List.of(), List.of()))) {
            assertRefused(Role.OPERATOR, DIRECTORY_SHARD, request, ErrorCode.UNAUTHORIZED);
        }
        TopologySnapshot topology = fixture.cluster.await(
                fixture.cluster.addClient(Role.DEVICE).operations().getTopology());
        assertThat(topology.getNodes())
                .hasSize(3)
                .allMatch(entry -> entry.process().dataDirectory().isEmpty());
    }

    @Test
    void misaddressedRequestsAreRefusedAndChangeNothing() {
        Request create = createRequest("rig", ShardIds.FIRST_DATA_SHARD);
        for (int shardId :
                List.of(ShardIds.CATALOG, DIRECTORY_SHARD % ShardIds.DIRECTORY_COUNT + 1, ShardIds.FIRST_DATA_SHARD)) {
            assertRefused(Role.OPERATOR, shardId, create, ErrorCode.INVALID_ARGUMENT);
        }
        assertRefused(
                Role.OPERATOR,
                ShardIds.CATALOG,
                new ClusterRequest.DrainNodes(List.of(-1L)),
                ErrorCode.INVALID_ARGUMENT);
        for (int shardId : List.of(-1, ShardIds.CATALOG, DIRECTORY_SHARD, 1_000_000)) {
            DirectoryResponse.Locations response = (DirectoryResponse.Locations)
                    callShard(Role.OPERATOR, DIRECTORY_SHARD, createRequest("rig", shardId));
            assertThat(response.results().getFirst().failure().message()).contains("is not a known data shard");
        }
        assertThat(fixture.await(fixture.getOperator().listNames("*", 10))).isEmpty();
    }

    private void createMailboxes(String prefix) {
        List<MailboxSpec> specs = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            specs.add(new MailboxSpec(prefix + "/" + index, Target.ANY, List.of(), null));
        }
        fixture.await(fixture.getOperator().createMailboxes(specs));
    }

    private static Request createRequest(String name, int shardId) {
        return new DirectoryRequest.Create(
                shardId,
                List.of(new DirectoryRequest.NewMailbox(name, shardId, RequestId.NONE)),
                List.of(),
                null,
                null);
    }

    private void assertRefused(Role role, int shardId, Request request, ErrorCode expected) {
        assertThat(callShard(role, shardId, request))
                .as(request.toString())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(expected));
    }

    private Response callShard(Role role, int shardId, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.cluster.addClient(role).router().callShard(shardId, request, response::complete);
        Response result = fixture.cluster.await(response);
        return result instanceof DirectoryResponse.TicketIssued issued
                ? callShard(role, shardId, Transmissions.addTicket(request, issued))
                : result;
    }
}
