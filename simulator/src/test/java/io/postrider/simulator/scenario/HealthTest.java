package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that does not keep up, or could not lose a machine, is unhealthy until the cause has ended. */
class HealthTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedMachine machine = scenario.getMachine(2);

    @AfterEach
    void checkRecovery() {
        machine.getHost().setAddedDiskLatencyMs(0);
        scenario.finishAndCheck();
        scenario.scheduler.runFor(10_000);
        assertThat(listReasons()).isEmpty();
    }

    @Test
    void stalledDiskOfIdleNodeIsReported() {
        machine.getHost().setAddedDiskLatencyMs(3000);
        assertThat(listReasons()).singleElement().asString().contains("machine-2 has a stalled disk");
    }

    @Test
    void slowDiskIsReported() {
        startTraffic();
        machine.getHost().setAddedDiskLatencyMs(250);
        scenario.scheduler.runFor(5000);
        assertThat(listReasons()).anyMatch(reason -> reason.contains("machine-2 is slow"));
    }

    @Test
    void restartedNodeDoesNotServeBeforeItHasCaughtUp() {
        int shardId = startTraffic();
        machine.kill();
        scenario.scheduler.runFor(5000);
        long commitIndex =
                scenario.cluster.findLeader(shardId).getReplica().getStatus().commitIndex();
        machine.getHost().setAddedDiskLatencyMs(100);
        machine.start();
        scenario.scheduler.runFor(500);
        assertThat(listReasons()).anyMatch(reason -> reason.contains("machine-2 has not caught up"));
        SimulatedNode node = machine.getNodes().getFirst();
        assertThat(node.getRuntime().isServing()).isFalse();

        machine.getHost().setAddedDiskLatencyMs(0);
        scenario.cluster.waitUntil("the node serves", node.getRuntime()::isServing);
        assertThat(node.getReplicas())
                .anyMatch(replica -> replica.getShardId() == shardId
                        && replica.getReplica().getStatus().appliedIndex() >= commitIndex);
    }

    @ParameterizedTest
    @CsvSource({"120000, ahead of", "-3000, behind"})
    void clockOffsetIsReported(long offsetMs, String direction) {
        machine.getHost().setWallClockOffsetMs(offsetMs);
        assertThat(listReasons())
                .singleElement()
                .asString()
                .containsPattern("clock of .* machine-2 is \\d+ ms " + direction);
    }

    @Test
    void clockOfOperatorIsIgnored() {
        SimulatedClient operator = scenario.cluster.addClient(Role.OPERATOR);
        operator.host().setWallClockOffsetMs(120_000);
        assertThat(scenario.cluster.await(operator.operations().getStatus()).reasons())
                .isEmpty();
    }

    @Test
    void groupFarBehindIsReported() {
        scenario.createMailbox("rig", machine, "check");
        SendStream stream = scenario.openStream("rig");
        scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(100));
        scenario.cluster.getHandlers().setFaults(new EngineFaults(0, 0.5, 0, 200));
        scenario.sendMessages(stream, 200);
        assertThat(listReasons()).isEmpty();
        scenario.scheduler.runFor(12_000);
        assertThat(listReasons()).singleElement().asString().startsWith("mailbox 'rig' has the lagging group 'check'");
    }

    @Test
    void stuckHandlerIsReported() {
        scenario.createMailbox("rig", machine);
        GroupSpec group = new GroupSpec(
                "check", HandlerRuntime.defineGroup("check", "version 1").code(), null, null, 60_000);
        scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(20_000));
        CompletableFuture<?> attachment = scenario.operator.attachGroup(Selector.of("rig"), group);
        scenario.scheduler.runFor(12_000);
        assertThat(listReasons()).singleElement().asString().startsWith("mailbox 'rig' has the stuck group 'check'");
        scenario.cluster.await(attachment);
    }

    @Test
    void timerThatAwaitsAnAbsentBufferedDeviceIsReported() {
        scenario.createMailbox("rig", machine, "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 5000, false));
            }
        });
        SendStream stream = scenario.openSender("gateway").getStream("rig");
        stream.sendBufferedMessage(0);
        scenario.scheduler.runFor(15_000);
        assertThat(listReasons()).isEmpty();
        scenario.scheduler.runFor(10_000);
        assertThat(listReasons()).singleElement().asString().contains("mailbox 'rig'", "sender 'gateway'");
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).findClusterReason())
                .isEmpty();
        stream.promiseTime(0, Operation.PromiseTime.Kind.SILENT);
    }

    @Test
    void stagedMessageIsReportedWhileNoGroupRuns() {
        scenario.createMailbox("rig", machine, "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> run.throwError("bad reading"));
        SendStream stream = scenario.openSender("gateway").getStream("rig");
        stream.sendBufferedMessage(0);
        scenario.scheduler.runFor(2000);
        scenario.openStream("rig");
        scenario.scheduler.runFor(20_000);
        assertThat(listReasons())
                .anyMatch(reason -> reason.contains("has waiting messages") && reason.contains("sender 'gateway'"));
        stream.promiseTime(0, Operation.PromiseTime.Kind.SILENT);
        scenario.cluster.getHandlers().setBehavior(_ -> {});
        scenario.cluster.await(scenario.operator.resumeGroup(Selector.of("rig"), "watchdog", false));
    }

    private int startTraffic() {
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        scenario.startTraffic(scenario.openStream("rig"), 10_000);
        return shardId;
    }

    private List<String> listReasons() {
        return scenario.cluster.await(scenario.operator.getStatus()).reasons();
    }
}
