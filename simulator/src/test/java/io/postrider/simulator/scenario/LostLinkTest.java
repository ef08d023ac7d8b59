package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls take a relay while their direct link is lost. */
class LostLinkTest {
    private static final long TIMEOUT_MS = 1500;

    private Scenario scenario;

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void moveEndsWhenItsLinkIsLostAfterTheDeparture(int machineCount) {
        scenario = new Scenario(1, Scenario.createSpec(machineCount));
        SimulatedMachine source = scenario.getMachine(0);
        SimulatedMachine destination = scenario.getMachine(machineCount / 2);
        MailboxHistory mailbox = scenario.createMailbox("rig", source, "check");
        SendStream stream = scenario.openStream("rig");
        CompletableFuture<Void> departure =
                scenario.runAtStep("Depart", () -> cutLink(source.getHost(), destination.getHost()));
        CompletableFuture<?> move = scenario.startMove("rig", destination);
        scenario.cluster.await(departure);

        assertAcknowledged(stream);
        scenario.cluster.await(move);
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isSameAs(destination);
        scenario.finishAndCheck();
    }

    @Test
    void outputsArriveInOrderWhileTheirLinkFailsAndReturns() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        MailboxHistory collector = scenario.createMailbox("collector", scenario.getMachine(1), "count");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().mailbox().equals("rig")
                    && run.getInvocation().handler() == Handler.MESSAGE) {
                scenario.history.emitMessage(run, "collector", 20);
            }
        });
        SendStream stream = scenario.openStream("rig");
        for (int round = 1; round <= 4; round++) {
            if (round % 2 == 1) {
                cutLink(scenario.getMachine(0).getHost(), scenario.getMachine(1).getHost());
            }
            scenario.sendMessages(stream, 10);
            int expectedCount = 1 + 10 * round;
            assertThat(scenario.scheduler.runUntil(
                            () -> collector.getGroup("count").countRuns(Handler.MESSAGE) == expectedCount,
                            TIMEOUT_MS + ShardSettings.DEFAULT.commitAgeMs()))
                    .isTrue();
            scenario.cluster.removeFaults();
        }
        scenario.finishAndCheck();
    }

    @Test
    void clientUsesRelayWithItsOwnRightsUntilItsLinkReturns() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        SimulatedClient device = scenario.cluster.addClient(Role.DEVICE);
        SendStream stream = openStream(device);
        scenario.getMachine(0).getHost().blockFramesTo(device.host());
        assertAcknowledged(stream);
        CompletableFuture<Response> response = new CompletableFuture<>();
        device.router().callShard(shardId, new DataRequest.GetReport(), response::complete);
        assertThat(((Failure) scenario.cluster.await(response)).code()).isEqualTo(ErrorCode.UNAUTHORIZED);

        scenario.cluster.removeFaults();
        scenario.startTraffic(stream, 10_000);
        scenario.scheduler.runFor(2000);
        scenario.cluster.getNetwork().addFilter((source, _, _, frame, _) -> {
            if (source == device.endpoint()) {
                assertThat(RequestFrame.CODEC.decode(frame).request()).isNotInstanceOf(ClusterRequest.Relay.class);
            }
            return true;
        });
        scenario.scheduler.runFor(500);
        scenario.finishAndCheck();
    }

    @Test
    void clientReachesSiteOfAllVotersThroughAnotherSite() {
        ClusterSpec defaults = Scenario.createSpec(6);
        scenario = new Scenario(
                1, new ClusterSpec(6, 1, 1, 2, defaults.limits(), defaults.settings(), defaults.pageBytes()));
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        SimulatedClient device = scenario.cluster.addClient(Role.DEVICE);
        SendStream stream = openStream(device);
        assertThat(scenario.cluster
                        .findLeader(shardId)
                        .getReplica()
                        .getMembership()
                        .voters())
                .allMatch(voter -> voter.site().equals("site-0"));
        for (int index = 0; index < 6; index += 2) {
            cutLink(device.host(), scenario.getMachine(index).getHost());
        }

        assertAcknowledged(stream);
        scenario.finishAndCheck();
    }

    private SendStream openStream(SimulatedClient device) {
        SenderHistory sender = scenario.history.openSender(device, null);
        scenario.cluster.waitUntil("the sender is open", sender::isOpen);
        SendStream stream = sender.getStream("rig");
        scenario.sendMessages(stream, 1);
        return stream;
    }

    private void assertAcknowledged(SendStream stream) {
        stream.sendMessage(20);
        assertThat(scenario.scheduler.runUntil(() -> stream.getUnansweredCount() == 0, TIMEOUT_MS))
                .isTrue();
        assertThat(stream.getFailure()).isNull();
    }

    private static void cutLink(Host first, Host second) {
        first.blockFramesTo(second);
        second.blockFramesTo(first);
    }

    @Test
    void statusIncludesANodeThatOnlyTheOperatorCannotReach() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        SimulatedClient operator = scenario.cluster.addClient(Role.OPERATOR);
        cutLink(operator.host(), scenario.getMachine(1).getHost());

        assertThat(scenario.cluster.await(operator.operations().getStatus()).nodes())
                .hasSize(3)
                .allMatch(node -> node.isUp());
    }

    @Test
    void recoveryIncludesANodeThatOnlyTheOperatorCannotReach() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        SimulatedClient operator = scenario.cluster.addClient(Role.OPERATOR);
        cutLink(operator.host(), scenario.getMachine(1).getHost());
        scenario.getMachine(0).destroy();
        scenario.getMachine(1).cutPower();
        scenario.getMachine(1).start();

        assertThat(scenario.cluster.await(operator.operations().recover(RecoveryMode.TRUST_DISKS)))
                .hasSize(12);
    }

    @Test
    void nodeThatCannotReachTheLeaderOfTheCatalogGetsControllers() {
        scenario = new Scenario(1, Scenario.createSpec(7));
        List<NodeInfo> voters = scenario.cluster
                .findLeader(ShardIds.CATALOG)
                .getReplica()
                .getMembership()
                .voters();
        SimulatedMachine machine = scenario.cluster.getMachines().stream()
                .filter(candidate -> !candidate.getNodes().getFirst().getInfo().isIn(voters))
                .findFirst()
                .orElseThrow();
        cutLink(machine.getHost(), scenario.getLeaderMachine(ShardIds.CATALOG).getHost());
        Set<String> responses = new HashSet<>();
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && source.getNodeId()
                            == machine.getNodes().getFirst().getInfo().id()
                    && RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.RelayedResponse relayed) {
                responses.add(ResponseFrame.CODEC
                        .decode(relayed.frame())
                        .response()
                        .getClass()
                        .getSimpleName());
            }
            return true;
        });

        scenario.cluster.await(scenario.operator.setController(ControllerScope.CLUSTER, "({})"));

        // The node confirms an assignment only after it has fetched that assignment's controllers.
        assertThat(scenario.scheduler.runUntil(() -> responses.contains("Done"), 15_000))
                .isTrue();
    }

    @Test
    void nodeIsDownOnlyIfItsRelayCannotConnectEither() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        SimulatedMachine machine = scenario.getMachine(2);
        SimulatedClient client = scenario.cluster.addClient(Role.OPERATOR);
        client.host().rejectConnectionsTo(machine.getHost());
        assertThat(scenario.cluster.await(client.operations().getStatus()).reasons())
                .isEmpty();

        machine.kill();
        scenario.scheduler.runFor(5000);
        CompletableFuture<ClusterStatus> status = client.operations().getStatus();
        assertThat(scenario.scheduler.runUntil(status::isDone, TIMEOUT_MS)).isTrue();
        assertThat(status.join().countUpNodes()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "K56", withExceptions = AssertionError.class)
    void followerStaysCurrentWithoutItsLinkToTheLeader() {
        scenario = new Scenario(1, Scenario.createSpec(3));
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        SendStream stream = scenario.openStream("rig");
        cutLink(scenario.getMachine(0).getHost(), scenario.getMachine(1).getHost());
        scenario.sendMessages(stream, 10);
        long appliedIndex = scenario.cluster.findLeader(shardId).getAppliedIndex();
        scenario.scheduler.runFor(60_000);
        assertThat(scenario.cluster.groupReplicasByShard().get(shardId))
                .filteredOn(replica -> replica.getAppliedIndex() >= appliedIndex)
                .hasSize(3);
    }
}
