package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.workload.SiteAutonomyCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R7, with three sites. Site 2 has the mailbox "rig". */
class CutOffSiteTest {
    private static final String SITE = "site-2";

    private Scenario scenario;

    @ParameterizedTest
    @CsvSource({"9, false", "9, true", "8, false", "8, true"})
    void bothSidesServeNewClients(int machineCount, boolean restartsNodes) {
        startCluster(machineCount);

        new SiteAutonomyCheck(scenario.checked).checkSite(SITE, restartsNodes);

        assertThat(scenario.cluster.getCoverage().getCount("service at a cut-off site"))
                .isOne();
    }

    @Test
    void instancesOnBothSidesLoseNothingAndTheLoserGetsAnError() {
        createMailboxes(9);
        SendStream first = sendMessages(addClient(), "rig");
        SimulatedClient inside = addClient();
        SimulatedClient outside = addClient();
        inside.host().setWallClockOffsetMs(-86_400_000);
        outside.host().setWallClockOffsetMs(86_400_000);
        cutOffSite(inside.host());

        SendStream local = sendMessages(inside, "rig");
        SendStream remote = sendMessages(outside, "remote").sender.getStream("rig");
        remote.sendMessage(20);
        first.sendMessage(20);
        scenario.scheduler.runFor(5000);
        scenario.cluster.getNetwork().healPartitions();
        scenario.waitUntilAnswered(remote);
        scenario.waitUntilAnswered(first);
        scenario.sendMessages(local, 1);

        assertThat(local.sender.isProvisional()).isTrue();
        assertThat(List.of(first.acceptedCount, local.acceptedCount, remote.acceptedCount))
                .containsExactly(3, 3, 1);
        assertThat(List.of(first, local)).allMatch(stream -> stream.getFailure().code() == ErrorCode.SENDER_FENCED);
        scenario.finishAndCheck();
    }

    @Test
    void fencedInstanceStaysFencedAfterAMoveAndAFailover() {
        createMailboxes(9);
        SimulatedClient earlier = addClient();
        SimulatedClient later = addClient();
        cutOffSite(earlier.host(), later.host());
        SenderHistory loser = sendMessages(earlier, "rig").sender;
        SendStream winner = sendMessages(later, "rig");
        scenario.cluster.getNetwork().healPartitions();
        scenario.moveMailbox("rig", scenario.getMachine(0));
        scenario.getMachine(0).kill();

        CompletableFuture<OperationResult> result = new CompletableFuture<>();
        loser.getSession().getLastSequence("rig", (_, state) -> result.complete(state));

        assertThat(scenario.cluster.await(result)).hasFieldOrPropertyWithValue("code", ErrorCode.SENDER_FENCED);
        scenario.sendMessages(winner, 1);
        assertThat(winner.acceptedCount).isEqualTo(4);
    }

    @Test
    void senderGetsAnAllocatedGenerationAgainAfterThePartition() {
        createMailboxes(9);
        SimulatedClient client = addClient();
        cutOffSite(client.host());
        sendMessages(client, "rig");
        scenario.cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(5000);

        assertThat(sendMessages(client, "rig").sender.isProvisional()).isFalse();
    }

    @Test
    void handlerReachesANewDestinationAtItsSite() {
        createMailboxes(9);
        MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(5), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                scenario.history.emitMessage(run, "alerts", 20);
            }
        });
        SimulatedClient client = addClient();
        scenario.scheduler.runFor(8000);
        cutOffSite(client.host());

        sendMessages(client, "rig");

        assertThat(scenario.scheduler.runUntil(() -> alerts.events.size() == 3, 10_000))
                .isTrue();
    }

    @Test
    void clientFindsAShardThatItsFirstNodeDoesNotKnow() {
        createMailboxes(9);
        scenario.scheduler.runFor(8000);
        NodeInfo staleNode = scenario.getMachine(2).getNodes().getFirst().getInfo();
        scenario.cluster
                .getNetwork()
                .addFilter((_, destination, type, frame, _) -> destination.getNodeId() != staleNode.id()
                        || type != FrameType.RESPONSE
                        || !(ResponseFrame.CODEC.decode(frame).response() instanceof ClusterResponse.TopologyChanges));
        SimulatedMachine added = scenario.cluster.addMachine("region-0", SITE);
        added.start();
        scenario.scheduler.runFor(20_000);
        scenario.createMailbox("new", added, "check");
        scenario.scheduler.runFor(8000);
        SimulatedClient client =
                scenario.cluster.addClient(Role.DEVICE, topology -> topology.setKnownNodes(List.of(staleNode)));
        cutOffSite(client.host());

        assertThat(sendMessages(client, "new").acceptedCount).isEqualTo(3);
    }

    @Test
    void callsByNameAndMovesWorkWithinTheSite() {
        createMailboxes(9);
        SimulatedClient client = addClient();
        ClusterClient operator = client.operations();
        SimulatedClient later = addClient();
        cutOffSite(client.host(), later.host());

        scenario.cluster.await(
                operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("late", "version 1")));
        scenario.cluster.await(operator.moveMailbox(Selector.of("rig"), Target.ofMachine("machine-5")));
        sendMessages(later, "rig");
        scenario.cluster.await(operator.waitUntilHandled(Selector.of("rig")));

        assertThat(scenario.cluster
                        .await(operator.describeMailbox("rig"))
                        .orElseThrow()
                        .description()
                        .node()
                        .machine())
                .isEqualTo("machine-5");
        assertThat(scenario.history.findMailbox("rig").getGroup("late").countRuns(Handler.MESSAGE))
                .isEqualTo(3);
    }

    @Test
    void clientKeepsTheSavedSiteWhileThatIsDown() {
        createMailboxes(9);
        List<SimulatedMachine> machines = scenario.cluster.listSiteMachines(SITE);
        machines.forEach(SimulatedMachine::cutPower);
        List<NodeInfo> savedNodes = new ArrayList<>();
        SimulatedClient client = scenario.cluster.addClient(Role.DEVICE, topology -> {
            topology.setKnownNodes(
                    List.of(machines.getFirst().getNodes().getFirst().getInfo()));
            topology.setKnownNodesListener(savedNodes::addAll);
        });

        scenario.cluster.await(client.operations().getTopology());

        assertThat(savedNodes.getFirst().site()).isEqualTo(SITE);
    }

    @Test
    void siteDoesNotFindADeletedMailboxThatItOnceFound() {
        createMailboxes(9);
        SimulatedClient first = addClient();
        cutOffSite(first.host());
        sendMessages(first, "rig");
        scenario.cluster.getNetwork().healPartitions();
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), true));
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SimulatedClient second = addClient();
        cutOffSite(second.host());

        CompletableFuture<DirectoryResponse.NameResult> result = new CompletableFuture<>();
        second.router().getLocator().lookUpName("rig", result::complete);
        scenario.scheduler.runFor(10_000);

        assertThat(result).isNotDone();
    }

    @Test
    void globCallServesTheReachableMailboxesAndNamesTheOthersAndTheirSite() {
        createMailboxes(9);
        cutOffSite();

        PostriderException error = scenario.assertFailure(
                scenario.operator
                        .withOptions(CallOptions.DEFAULT.withTimeoutMs(5000))
                        .attachGroup(Selector.of("r*"), HandlerRuntime.defineGroup("late", "version 1")),
                ErrorCode.TIMEOUT,
                "no response from site 'site-2'");

        BulkException bulk = (BulkException) error;
        assertThat(bulk.isRetryable()).isTrue();
        assertThat(bulk.getSucceeded()).containsExactly("remote");
        assertThat(bulk.getUnknown()).containsOnlyKeys("rig");
    }

    @Test
    void rebootedSiteOfTwoMachinesWaitsAndSaysWhy() {
        createMailboxes(8);
        SimulatedClient client = addClient();
        scenario.scheduler.runFor(8000);
        cutOffSite(client.host());
        scenario.cluster.listSiteMachines(SITE).forEach(SimulatedMachine::cutPower);
        scenario.cluster.startMachines();
        scenario.scheduler.runFor(10_000);

        assertThat(scenario.cluster.await(client.operations().getStatus()).listReasons(1))
                .anyMatch(reason -> reason.matches(
                        "node-\\w+ on machine-[25] cannot serve shard \\d+: cannot confirm that its disk.*"));
    }

    @Test
    @ExpectedToFail(value = "N314", withExceptions = AssertionError.class)
    void transitiveWaitForALocalPipelineReturns() {
        createMailboxes(9);
        scenario.createMailbox("summary", scenario.getMachine(5), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                scenario.history.emitMessage(run, "summary", 0);
            }
        });
        SimulatedClient client = addClient();
        sendMessages(client, "rig");
        sendMessages(client, "summary");
        cutOffSite(client.host());

        CompletableFuture<?> wait =
                client.operations().waitUntilHandled(Selector.of("rig"), new WaitOptions(true, false, false));
        scenario.scheduler.runFor(20_000);

        assertThat(wait).isCompleted();
    }

    private void startCluster(int machineCount) {
        scenario = new Scenario(1, Scenario.createSpec(machineCount).withSites(3, 1));
    }

    private void createMailboxes(int machineCount) {
        startCluster(machineCount);
        scenario.createMailbox("rig", scenario.getMachine(2), "check");
        scenario.createMailbox("remote", scenario.getMachine(0), "check");
    }

    private SimulatedClient addClient() {
        return scenario.cluster.addClient(Role.OPERATOR);
    }

    private void cutOffSite(Host... clientHosts) {
        scenario.cluster
                .getNetwork()
                .isolateHosts(Stream.concat(
                                scenario.cluster.listSiteMachines(SITE).stream().map(SimulatedMachine::getHost),
                                Stream.of(clientHosts))
                        .toList());
    }

    /** Sends three messages through a new instance of one sender name. */
    private SendStream sendMessages(SimulatedClient client, String mailbox) {
        SenderHistory sender = scenario.history.openSender(client, "gateway");
        scenario.cluster.waitUntil("the sender is open", sender::isOpen);
        SendStream stream = sender.getStream(mailbox);
        scenario.sendMessages(stream, 3);
        return stream;
    }
}
