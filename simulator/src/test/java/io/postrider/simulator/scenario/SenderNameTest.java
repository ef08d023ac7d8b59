package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SenderNameTest {
    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    @Test
    void generationOfADeviceFencesAnOperatorOnlyIfItWasAllocated() {
        scenario.createMailbox("rig", scenario.getMachine(0));
        long operatorGeneration = allocateGeneration();
        openChannel(Role.DEVICE, allocateGeneration());
        assertThat(openChannel(Role.OPERATOR, operatorGeneration))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);

        assertThat(openChannel(Role.DEVICE, 1L << 62)).isInstanceOf(OperationResult.ChannelState.class);
        assertThat(openChannel(Role.OPERATOR, allocateGeneration())).isInstanceOf(OperationResult.ChannelState.class);
    }

    @Test
    void sharedTokenTakesTheNameOfAnOperatorOnlyAfterItsClientIsGone() {
        scenario.createMailbox("rig", scenario.getMachine(0));
        SimulatedClient operator = scenario.cluster.addClient(Role.OPERATOR);
        SenderHistory sender = scenario.history.openSender(operator, "probe");
        scenario.cluster.waitUntil("the sender is open", sender::isOpen);
        scenario.sendMessages(sender.getStream("rig"), 1);
        scenario.scheduler.runFor(300_000);

        assertThat(openChannel(Role.DEVICE, allocateGeneration()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        scenario.cluster.getNetwork().isolateHost(operator.host());
        assertThat(openChannel(Role.DEVICE, allocateGeneration())).hasFieldOrPropertyWithValue("lastSequence", 1L);
    }

    @Test
    void openingIsAnsweredIfTheShardOfTheOperatorsClientIsUnreachable() {
        scenario.createMailbox("rig", scenario.getMachine(0));
        SenderHistory sender = scenario.history.openSender(scenario.cluster.addClient(Role.OPERATOR), "probe");
        scenario.cluster.waitUntil("the sender is open", sender::isOpen);
        scenario.sendMessages(sender.getStream("rig"), 1);
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.QueryClient));

        assertThat(openChannel(Role.DEVICE, allocateGeneration()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
    }

    @Test
    void endOfAGatewayDoesNotReleaseTheNameOfAnOperator() {
        scenario.createMailbox("rig", scenario.getMachine(0));
        SimulatedClient gateway = scenario.cluster.addClient(Role.OPERATOR);
        gateway.router().getSendContext().reporter.isGateway = true;
        SenderHistory sender = scenario.history.openSender(gateway, "probe");
        scenario.cluster.waitUntil("the sender is open", sender::isOpen);
        scenario.sendMessages(sender.getStream("rig"), 1);
        scenario.cluster.getNetwork().isolateHost(gateway.host());

        assertThat(openChannel(Role.DEVICE, allocateGeneration()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
    }

    @Test
    void sharedTokenTakesTheNameOfAnOperatorWithoutAClientOnceItIsIdle() {
        scenario.createMailbox("rig", scenario.getMachine(0));
        openChannel(Role.OPERATOR, allocateGeneration());

        assertThat(openChannel(Role.DEVICE, allocateGeneration()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        scenario.scheduler.runFor(190_000);
        assertThat(openChannel(Role.DEVICE, allocateGeneration())).isInstanceOf(OperationResult.ChannelState.class);
    }

    @Test
    void javaHandlerDoesNotRunForASendThatIsFenced() {
        SimulatedMachine leader = scenario.getMachine(0);
        scenario.createMailbox("rig", leader);
        GroupCode code = new GroupCode(GroupCode.Language.JAVA_SOURCE, new byte[] {'1'}, "Check", Handler.ALL_MASK);
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), new GroupSpec("check", code, null, null, 0)));
        SendStream stream = scenario.openSender("probe").getStream("rig");
        scenario.sendMessages(stream, 1);
        scenario.waitUntilHandled("rig");
        leader.getHost().blockFramesTo(scenario.getMachine(1).getHost());
        leader.getHost().blockFramesTo(scenario.getMachine(2).getHost());
        SentMessage unsaved = stream.sendMessage(20);
        scenario.scheduler.runFor(50);
        scenario.cluster.getNetwork().isolateHost(stream.sender.client.host());
        leader.cutPower();
        scenario.sendMessages(scenario.openSender("probe").getStream("rig"), 1);
        scenario.cluster.getNetwork().healPartitions();
        scenario.cluster.waitUntil("the send fails", () -> stream.getFailure() != null);

        assertThat(scenario.cluster.getHandlers().getRuns())
                .filteredOn(run -> run.getInvocation().message() != null
                        && Arrays.equals(run.getInvocation().message().body(), unsaved.body))
                .as("runs for the send that failed with %s", stream.getFailure())
                .isEmpty();
    }

    @Test
    void discardedRunOpensNoChannel() {
        SimulatedMachine leader = scenario.getMachine(0);
        scenario.createMailbox("rig", leader, "check");
        MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1));
        SendStream stream = scenario.openStream("rig");
        scenario.waitUntilHandled("rig");
        long leaderId = leader.getNodes().getFirst().getInfo().id();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().node().id() == leaderId) {
                scenario.history.emitMessage(run, "alerts", 20);
            }
        });
        // A send of another mailbox caches the destination's location on the leader.
        scenario.createMailbox("other", leader, "check");
        scenario.openStream("other");
        scenario.cluster.waitUntil("the first alert arrives", () -> !alerts.events.isEmpty());
        scenario.scheduler.runFor(1000);
        // The leader can call other shards, but cannot replicate the run's commit.
        scenario.cluster
                .getNetwork()
                .addFilter((source, _, type, _, _) ->
                        source.getNodeId() != leaderId || type == FrameType.REQUEST || type == FrameType.RESPONSE);
        stream.sendMessage(20);
        scenario.scheduler.runFor(5000);
        leader.cutPower();
        scenario.waitUntilAnswered(stream);
        scenario.waitUntilHandled("rig");

        assertThat(alerts.events).hasSize(1);
        assertThat(alerts.state.channels.asList()).as("channels").hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "K41", withExceptions = AssertionError.class)
    void namesOfClosedSendersLeaveTheHeapAfterTheIdleLimit() {
        Scenario expiring = new Scenario(1, Scenario.createSpec(3).withQueueLimits(1 << 20, 1 << 20, 2));
        MailboxHistory mailbox = expiring.createMailbox("rig", expiring.getMachine(0), "check");
        for (int index = 0; index < 10; index++) {
            SenderHistory sender = expiring.openSender("probe-" + index);
            expiring.sendMessages(sender.getStream("rig"), 1);
            sender.getSession().close(() -> {});
        }
        expiring.scheduler.runFor(360_000);
        assertThat(mailbox.state.channels.asList().size())
                .as("retained channels")
                .isZero();
    }

    private long allocateGeneration() {
        CompletableFuture<Response> response = new CompletableFuture<>();
        scenario.cluster
                .addClient(Role.DEVICE)
                .router()
                .callUntilAvailable(
                        ShardIds.getDirectoryShard("probe"),
                        new DirectoryRequest.AllocateGeneration(),
                        response::complete);
        return ((DirectoryResponse.Generation) scenario.cluster.await(response)).generation();
    }

    private OperationResult openChannel(Role role, long generation) {
        CompletableFuture<OperationResult> future = new CompletableFuture<>();
        Operation open =
                new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.NAMED, "probe", generation, ""));
        scenario.cluster
                .addClient(role)
                .router()
                .execute("rig", 0, RequestId.NONE, open, (_, result) -> future.complete(result));
        return scenario.cluster.await(future);
    }
}
