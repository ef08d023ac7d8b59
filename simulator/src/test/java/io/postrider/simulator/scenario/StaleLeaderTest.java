package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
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
        Request read = createRequest(mailbox, new Operation.GetBriefcase("check"));
        assertThat(callIsolatedLeader(stale, read)).isInstanceOf(Response.NotLeader.class);
    }

    @Test
    void dataShardDoesNotReturnAnAcknowledgedMessage() {
        MailboxHistory mailbox = scenario.createMailbox(MAILBOX, scenario.getMachine(0));
        Subscription subscription = cluster.await(scenario.operator.openSubscription(MAILBOX, "reader"));
        scenario.openStream(MAILBOX);
        long offset = cluster.await(subscription.poll(60_000)).getFirst().offset();
        ObservedReplica stale = cluster.findLeader(mailbox.shardId);
        stale.getNode().pause();
        cluster.await(subscription.acknowledge(offset));
        Request poll = new DataRequest.Fetch(mailbox.id, "reader", "", 0, 1000, DataRequest.Fetch.HOLD_MS, 1000);
        assertThat(callIsolatedLeader(stale, poll)).isInstanceOf(Response.NotLeader.class);
    }

    @Test
    void dataShardDoesNotVetoWithARemovedController() {
        MailboxHistory mailbox = scenario.createMailbox(MAILBOX, scenario.getMachine(0));
        cluster.await(scenario.operator.setController(ControllerScope.ofMailbox(MAILBOX), "allowSender"));
        ObservedReplica stale = cluster.findLeader(mailbox.shardId);
        stale.getNode().pause();
        cluster.await(scenario.operator.setController(ControllerScope.ofMailbox(MAILBOX), null));
        Operation open = new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.UNNAMED, "probe", 1, ""));
        // The node must still reach the catalog, or it would ask a quorum for the cluster's controllers.
        assertThat(callStaleLeader(stale, createRequest(mailbox, open))).isInstanceOf(Response.NotLeader.class);
    }

    private static Request createRequest(MailboxHistory mailbox, Operation operation) {
        List<DataRequest.Item> items = List.of(new DataRequest.Item(mailbox.id, RequestId.NONE, 0));
        return new DataRequest.Execute(List.of(new DataRequest.OperationGroup(operation, items)));
    }

    private Response callIsolatedLeader(ObservedReplica stale, Request request) {
        cluster.getNetwork().isolateHost(stale.getNode().getMachine().getHost());
        return callStaleLeader(stale, request);
    }

    private Response callStaleLeader(ObservedReplica stale, Request request) {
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
