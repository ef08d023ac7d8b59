package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.SimulatedEngine;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node with a full disk or without workers keeps no mailbox from working. */
class IneligibleNodeTest {
    private static final int FREE_BYTES = 200 << 10;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final SimulatedMachine machine = scenario.getMachine(0);
    private final MailboxHistory mailbox = scenario.createMailbox("rig", machine, "check");
    private final SendStream stream = scenario.openStream("rig");

    @Test
    void leaderWithFullDiskResignsUntilItHasSpace() {
        fillDisk(machine);
        assertResignation(ErrorCode.DISK_FULL, "machine-0 is full");
        scenario.cluster.removeFaults();
        assertReturn();
    }

    @Test
    void leaderWithoutWorkersResignsUntilTheyStart() {
        List<SimulatedEngine> engines = machine.getNodes().getFirst().getEngines();
        engines.forEach(engine -> engine.setWorkerStartFailure("no inode"));
        assertResignation(ErrorCode.NO_LIVE_NODE, "machine-0 cannot start handler workers: no inode");
        engines.forEach(engine -> engine.setWorkerStartFailure(null));
        assertReturn();
    }

    @Test
    void departedMailboxArrivesOnFullDisks() {
        scenario.cluster.getHandlers().setBehavior(run -> run.emitEffect(new Effect.DeleteMailbox("missing", false)));
        scenario.sendMessages(stream, 30);
        scenario.cluster.waitUntil(
                "the effects have failed", () -> mailbox.state.getDeadLetters().size() >= 30);
        scenario.cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        SimulatedNetwork.FrameFilter chunkFilter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CopyChunk);
        CompletableFuture<?> departure =
                scenario.runAtStep("Depart", () -> scenario.cluster.getNetwork().addFilter(chunkFilter));
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.cluster.await(departure);
        scenario.cluster.getMachines().forEach(IneligibleNodeTest::fillDisk);
        scenario.scheduler.runFor(6000);

        scenario.cluster.getNetwork().removeFilter(chunkFilter);
        scenario.scheduler.runFor(20_000);
        assertThat(move).isCompleted();
        scenario.finishAndCheck();
    }

    private static void fillDisk(SimulatedMachine target) {
        target.getDisks().forEach(disk -> disk.limitFreeBytes(FREE_BYTES));
    }

    private void assertResignation(ErrorCode code, String cause) {
        scenario.scheduler.runFor(20_000);
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isNotSameAs(machine);
        scenario.sendMessages(stream, 3);
        assertThat(stream.getFailure()).isNull();
        assertThat(scenario.cluster.await(scenario.operator.getStatus()).reasons())
                .singleElement()
                .asString()
                .contains(cause);
        scenario.assertFailure(scenario.startCreation("new", machine), code, cause);
    }

    private void assertReturn() {
        scenario.waitUntilSettled();
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isSameAs(machine);
        scenario.finishAndCheck();
    }
}
