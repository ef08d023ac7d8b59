package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.SimulatedEngine;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void fullFollowerKeepsItsReserveAndCatchesUpOnceTheBacklogHasDrained(
            boolean restartsOtherFollower, boolean losesLastQuarter) {
        SimulatedDisk disk = machine.getDisks().getFirst();
        Subscription reader = scenario.cluster.await(scenario.operator.openSubscription("rig", "reader"));
        fillDisk(machine);
        scenario.scheduler.runFor(20_000);

        for (int index = 0; index < 200; index++) {
            stream.sendMessage(2000);
            scenario.scheduler.runFor(100);
        }

        if (restartsOtherFollower) {
            SimulatedMachine other =
                    scenario.getMachine(scenario.getLeaderMachine(mailbox.shardId) == scenario.getMachine(1) ? 2 : 1);
            other.kill();
            scenario.scheduler.runFor(5000);
            other.start();
            scenario.scheduler.runFor(5000);
        }

        // The follower's own attempts at a snapshot take space for a moment.
        assertThat(scenario.scheduler.runUntil(() -> disk.getFreeBytes() > FREE_BYTES / 4, 1000))
                .isTrue();
        assertThat(listReasons()).contains("has not caught up");
        if (losesLastQuarter) {
            disk.limitFreeBytes(FREE_BYTES / 4);
        }
        for (int messageCount = 0; messageCount < 200; ) {
            List<Message> messages = scenario.cluster.await(reader.poll(1000));
            messageCount += messages.size();
            scenario.cluster.await(reader.acknowledge(messages.getLast().offset()));
        }
        scenario.scheduler.runFor(70_000);
        assertThat(disk.getFreeBytes()).isGreaterThan(losesLastQuarter ? FREE_BYTES / 2 : FREE_BYTES * 2 / 3);
        assertThat(listReasons()).doesNotContain("has not caught up");
    }

    @Test
    void fullFollowerStoresEntriesIfTheQuorumNeedsIt() {
        scenario.getMachine(1).getDisks().forEach(disk -> disk.limitFreeBytes(FREE_BYTES / 2));
        scenario.scheduler.runFor(10_000);
        scenario.sendMessages(stream, 3);

        scenario.getMachine(2).kill();

        scenario.cluster.await(scenario.operator.openSubscription("rig", "reader"));
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isSameAs(machine);
    }

    private String listReasons() {
        return scenario.cluster.await(scenario.operator.getStatus()).reasons().toString();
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
        assertArrivalOnFullDisks(30, () -> {});
    }

    /** Six replicas of 256 MiB exceed the test's heap, so the test advances the transfer's byte count instead. */
    @Test
    void remainderOfOver256MibArrivesOnFullDisks() {
        Object driver = readField(
                readField(readField(scenario.cluster.findLeader(mailbox.shardId), "service"), "leader"), "moves");
        assertArrivalOnFullDisks(200, () -> {
            Object transfer = readField(((MoveDriver) driver).listMoves().getFirst(), "transfer");
            try {
                findField(transfer, "roundBytes").setLong(transfer, 256 << 20);
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
            }
        });
    }

    /** The test skips the first chunks: it advances the byte count, and takes the half of the reserve that they would use. */
    @Test
    @ExpectedToFail(value = "N55", withExceptions = AssertionError.class)
    void remainderOfOver256MibArrivesAfterHalfOfTheReserveIsUsed() {
        Object driver = readField(
                readField(readField(scenario.cluster.findLeader(mailbox.shardId), "service"), "leader"), "moves");
        assertArrivalOnFullDisks(200, () -> {
            Object transfer = readField(((MoveDriver) driver).listMoves().getFirst(), "transfer");
            try {
                findField(transfer, "roundBytes").setLong(transfer, 256 << 20);
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
            }
            scenario.getMachine(1).getDisks().forEach(disk -> disk.limitFreeBytes(120 << 10));
        });
    }

    private static Object readField(Object owner, String name) {
        try {
            return findField(owner, name).get(owner);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private void assertArrivalOnFullDisks(int deadLetterCount, Runnable onDisksFull) {
        scenario.cluster.getHandlers().setBehavior(run -> run.emitEffect(new Effect.DeleteMailbox("missing", false)));
        scenario.sendMessages(stream, deadLetterCount);
        scenario.cluster.waitUntil(
                "the effects have failed", () -> mailbox.state.getDeadLetters().size() >= deadLetterCount);
        scenario.cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        SimulatedNetwork.FrameFilter chunkFilter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CopyChunk);
        CompletableFuture<?> departure =
                scenario.runAtStep("Depart", () -> scenario.cluster.getNetwork().addFilter(chunkFilter));
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.cluster.await(departure);
        scenario.cluster.getMachines().forEach(IneligibleNodeTest::fillDisk);
        scenario.scheduler.runFor(6000);
        onDisksFull.run();

        scenario.cluster.getNetwork().removeFilter(chunkFilter);
        scenario.scheduler.runFor(20_000);
        assertThat(move).isCompleted();
        scenario.finishAndCheck();
    }

    @Test
    @ExpectedToFail(value = "K39", withExceptions = AssertionError.class)
    void moveToASlowMachineDoesNotDelayLaterEffects() {
        scenario.createMailbox("mover", scenario.getMachine(1), "move");
        MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(2));
        scenario.startTraffic(stream, 20_000);
        machine.getHost().setAddedDiskLatencyMs(250);
        scenario.scheduler.runFor(10_000);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().mailbox().equals("mover")
                    && run.getInvocation().message() != null) {
                run.emitEffect(new Effect.MoveMailbox("mover", Target.ofMachine(machine.getName())));
                scenario.history.emitMessage(run, "alerts", 20);
            }
        });
        scenario.openStream("mover");
        long startMs = scenario.scheduler.getNowMs();
        scenario.cluster.waitUntil("the alert arrives", () -> !alerts.events.isEmpty());
        assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(10_000);
    }

    @Test
    @ExpectedToFail(value = "K55", withExceptions = AssertionError.class)
    void leaderKeepsItsTermDuringAShortStall() {
        scenario.startTraffic(stream, 20_000);
        scenario.scheduler.runFor(10_000);
        long term = scenario.cluster.findLeader(mailbox.shardId).getLeaderTerm();
        machine.pause();
        scenario.scheduler.runFor(500);
        machine.resume();
        scenario.waitUntilSettled();
        assertThat(scenario.cluster.findLeader(mailbox.shardId).getLeaderTerm()).isEqualTo(term);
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
