package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader that has been replaced without knowing it must not answer reads. Random seeds rarely reach this window. */
class StaleLeaderTest {
    private static final String MAILBOX = "rig";

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void directoryDoesNotDenyANewName() {
        ObservedReplica stale = cluster.findLeader(ShardIds.getDirectoryShard(MAILBOX));
        stale.getNode().pause();
        cluster.await(scenario.operator.createMailbox(MAILBOX));
        assertThat(callIsolatedLeader(stale, new DirectoryRequest.LookUp(List.of(MAILBOX))))
                .isInstanceOf(Response.NotLeader.class);
    }

    @Test
    void dataShardDoesNotReturnAnOldBriefcase() {
        MailboxHistory mailbox = scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        ObservedReplica stale = cluster.findLeader(mailbox.shardId);
        stale.getNode().pause();
        scenario.openStream(MAILBOX);
        scenario.waitUntilHandled(MAILBOX);
        List<DataRequest.Item> items = List.of(new DataRequest.Item(mailbox.id, RequestId.NONE, 0));
        Request read = new DataRequest.Execute(
                List.of(new DataRequest.OperationGroup(new Operation.GetBriefcase("check"), items)));
        assertThat(callIsolatedLeader(stale, read)).isInstanceOf(Response.NotLeader.class);
    }

    private Response callIsolatedLeader(ObservedReplica stale, Request request) {
        cluster.getNetwork().isolateHost(stale.getNode().getMachine().getHost());
        // Also drops the frames of the new leader that arrived during the pause.
        cluster.getNetwork()
                .addFilter((_, to, type, _, _) -> type != FrameType.REPLICATION
                        || to.getNodeId() != stale.getNode().getInfo().id());
        stale.getNode().resume();
        CompletableFuture<Response> response = new CompletableFuture<>();
        cluster.addClient(Role.OPERATOR)
                .router()
                .callNode(stale.getNode().getInfo(), stale.getShardId(), request, 60_000, response::complete);
        scenario.scheduler.runFor(100);
        assertThat(stale.getLeaderTerm()).isPositive();
        return cluster.await(response);
    }
}
