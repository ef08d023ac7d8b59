package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Latency and leadership, in simulated time, while the machine of a busy mailbox fails, slows down or keeps failing. */
class FailoverTest {
    private static final long NORMAL_LATENCY_MS = 100;

    private final Scenario scenario = new Scenario(
            Long.getLong("failover.seed", 1),
            new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 1 << 14));
    private final SimulatedMachine machine = scenario.getMachine(0);
    private final int shardId = scenario.createMailbox("rig", machine, "check").shardId;
    private final LatencyProbe probe = new LatencyProbe(scenario, scenario.openStream("rig"));

    private boolean isFaultActive = true;

    @BeforeEach
    void warmUp() {
        scenario.scheduler.runFor(3000);
    }

    @AfterEach
    void checkReturnOfLeadership() {
        isFaultActive = false;
        scenario.cluster.getNetwork().getHosts().forEach(host -> host.setAddedDiskLatencyMs(0));
        scenario.cluster.removeFaults();
        scenario.waitUntilSettled();
        assertThat(scenario.getLeaderMachine(shardId)).isSameAs(machine);
        scenario.finishAndCheck();
    }

    @ParameterizedTest
    @CsvSource({"kill, 100", "freeze, 500", "power loss, 500", "isolation, 500", "isolation from nodes, 500"})
    void acknowledgementsResumeAfterFailure(String fault, long limitMs) {
        switch (fault) {
            case "kill" -> machine.kill();
            case "freeze" -> machine.pause();
            case "power loss" -> machine.cutPower();
            case "isolation" -> scenario.cluster.getNetwork().isolateHost(machine.getHost());
            default -> delayNodeTraffic(5000, true);
        }
        assertThat(probe.measureMaxLatencyMs(3000)).isLessThanOrEqualTo(limitMs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "processor", "network"})
    void slowLeaderResignsUntilItRecovers(String resource) {
        switch (resource) {
            case "disk" -> machine.getHost().setAddedDiskLatencyMs(2000);
            case "processor" -> pauseRepeatedly(90, 10);
            default -> delayNodeTraffic(100, true);
        }
        scenario.scheduler.runFor(5000);
        long term = getTerm();
        assertThat(scenario.getLeaderMachine(shardId)).isNotSameAs(machine);
        assertThat(probe.measureMaxLatencyMs(20_000)).isLessThanOrEqualTo(NORMAL_LATENCY_MS);
        assertThat(getTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(strings = {"collection pauses", "all disks slow", "all links slow"})
    void leaderStaysIfAnotherWouldBeNoBetter(String condition) {
        long term = getTerm();
        switch (condition) {
            case "collection pauses" -> pauseRepeatedly(280, 2500);
            case "all disks slow" ->
                scenario.cluster.getMachines().forEach(slow -> slow.getHost().setAddedDiskLatencyMs(150));
            default -> delayNodeTraffic(60, false);
        }
        scenario.scheduler.runFor(20_000);
        assertThat(getTerm()).isEqualTo(term);
    }

    @Test
    void readLeavesIdleLeaderThatIsCutOffFromTheOtherNodes() {
        scenario.stopTraffic();
        scenario.waitUntilHandled("rig");
        scenario.scheduler.runFor(1000);
        delayNodeTraffic(5000, true);

        CompletableFuture<?> read = scenario.operator.describeMailbox("rig");

        assertThat(scenario.scheduler.runUntil(read::isDone, 1500)).isTrue();
        assertThat(read).isCompleted();
    }

    @Test
    void callerDoesNotPollFollowersDuringElection() {
        machine.pause();
        scenario.scheduler.runFor(20);
        List<Long> responderIds = new ArrayList<>();
        scenario.cluster.getNetwork().addFilter((source, destination, type, frame, _) -> {
            if (type == FrameType.RESPONSE
                    && destination.getNodeId() == 0
                    && ResponseFrame.CODEC.decode(frame).response() instanceof Response.NotLeader redirect
                    && redirect.membership() != null
                    && redirect.membership().shardId() == shardId) {
                responderIds.add(source.getNodeId());
            }
            return true;
        });
        assertThat(probe.measureMaxLatencyMs(600)).isLessThanOrEqualTo(500);
        assertThat(responderIds).hasSizeBetween(1, 6);
    }

    @Test
    void isolatedLeaderRedirectsOperations() {
        delayNodeTraffic(5000, true);
        scenario.scheduler.runFor(500);
        CompletableFuture<Response> response = new CompletableFuture<>();

        scenario.cluster
                .addClient(Role.OPERATOR)
                .router()
                .callNode(
                        machine.getNodes().getFirst().getInfo(),
                        shardId,
                        new DataRequest.Execute(List.of()),
                        100,
                        response::complete);

        assertThat(scenario.cluster.await(response)).isInstanceOf(Response.NotLeader.class);
    }

    @Test
    void followersWarmOnlyTheJavaScriptOfABusyShard() {
        GroupCode code = new GroupCode(GroupCode.Language.JAVA_SOURCE, new byte[] {'1'}, "Check", Handler.ALL_MASK);
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), new GroupSpec("java", code, null, null, 0)));
        scenario.startTraffic(scenario.openStream("rig"), 1000);
        scenario.scheduler.runFor(5000);

        for (int index = 1; index < 3; index++) {
            assertThat(scenario.getMachine(index).getNodes().getFirst().getEngines())
                    .anyMatch(engine -> engine.getWarmCodeCount() == 1);
        }
    }

    @Test
    void returningLeaderRepeatsFewRuns() {
        for (int index = 0; index < 30; index++) {
            scenario.createMailbox("busy/" + index, machine, "check");
        }
        for (int index = 0; index < 30; index++) {
            scenario.startTraffic(scenario.openStream("busy/" + index), 10_000);
        }
        machine.kill();
        scenario.scheduler.runFor(500);
        Set<String> handledMessages = new HashSet<>();
        List<String> repeatedMessages = new ArrayList<>();
        scenario.cluster.getHandlers().addRunListener(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.message() != null
                    && !handledMessages.add(
                            invocation.mailbox() + "@" + invocation.message().offset())) {
                repeatedMessages.add(invocation.mailbox());
            }
        });

        machine.start();
        scenario.waitUntilSettled();
        scenario.scheduler.runFor(200);

        assertThat(handledMessages.size()).isGreaterThan(3000);
        assertThat(repeatedMessages.size()).as("at most the messages of 200 ms").isLessThan(600);
    }

    @Test
    void machineThatKeepsFailingDoesNotLeadAgain() {
        pauseRepeatedly(1000, 3000);
        scenario.scheduler.runFor(6000);
        long term = getTerm();
        assertThat(probe.measureMaxLatencyMs(30_000)).isLessThanOrEqualTo(NORMAL_LATENCY_MS);
        assertThat(getTerm()).isEqualTo(term);
    }

    private long getTerm() {
        return scenario.cluster.findLeader(shardId).getLeaderTerm();
    }

    private void pauseRepeatedly(long pauseMs, long runMs) {
        if (isFaultActive) {
            machine.pause();
            scenario.scheduler.scheduleMs(pauseMs, machine::resume);
            scenario.scheduler.scheduleMs(pauseMs + runMs, () -> pauseRepeatedly(pauseMs, runMs));
        }
    }

    private void delayNodeTraffic(long delayMs, boolean affectsOnlyMachine) {
        long nodeId = machine.getNodes().getFirst().getInfo().id();
        scenario.cluster.getNetwork().addFilter((source, destination, _, _, delivery) -> {
            List<Long> nodeIds = List.of(source.getNodeId(), destination.getNodeId());
            if (!isFaultActive || nodeIds.contains(0L) || (affectsOnlyMachine && !nodeIds.contains(nodeId))) {
                return true;
            }
            scenario.scheduler.scheduleMs(delayMs, delivery);
            return false;
        });
    }

    @Test
    void returningLeaderWarmsItsCodeAndHasItsConnectionsBeforeItLeads() {
        scenario.createMailbox("collector", scenario.getMachine(1));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().message().offset() % 1000 == 0) {
                scenario.history.emitMessage(run, "collector", 20);
            }
        });
        scenario.scheduler.runFor(12_000);
        machine.kill();
        scenario.scheduler.runFor(500);
        long nodeId = machine.getNodes().getFirst().getInfo().id();
        Set<String> steps = new HashSet<>();
        scenario.cluster.getNetwork().addFilter((source, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST) {
                RequestFrame request = RequestFrame.CODEC.decode(frame);
                if (source.getNodeId() == 0 && destination.getNodeId() == nodeId && request.shardId() == shardId) {
                    steps.add("request of the sender");
                } else if (source.getNodeId() == nodeId && request.request() instanceof DataRequest.Execute) {
                    steps.add("request to the collector");
                }
            }
            return true;
        });
        long term = getTerm();
        // The leader offers its leadership only to a follower that keeps up.
        machine.getHost().setAddedDiskLatencyMs(200);
        machine.start();
        scenario.scheduler.runFor(2000);
        machine.getHost().setAddedDiskLatencyMs(0);

        scenario.cluster.waitUntil(
                "the transfer starts", () -> scenario.cluster.findLeader(shardId) == null || getTerm() != term);

        assertThat(machine.getNodes().getFirst().getEngines()).anyMatch(engine -> engine.getWarmCodeCount() == 1);
        assertThat(steps).containsExactlyInAnyOrder("request of the sender", "request to the collector");
    }
}
