package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kinds of fault that other systems have had with lost, damaged and full disks. The checkers run throughout. */
class DiskFaultsTest {
    private static final String MAILBOX = "rig";

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedMachine leader = scenario.getMachine(0);
    private final SimulatedMachine follower = scenario.getMachine(1);
    private final SimulatedMachine laggingMachine = scenario.getMachine(2);
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, leader, "check");
    private final SendStream stream = scenario.openStream(MAILBOX);

    @AfterEach
    void checkThatEveryMessageIsHandled() {
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(stream.messages.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replicaThatLostItsDataWaitsForTheAbsentLeader(boolean isDiskEmpty) {
        Runnable dataLoss = isDiskEmpty ? follower::installEmptyDisk : follower.captureDiskImage();
        cluster.getNetwork().isolateHost(laggingMachine.getHost());
        scenario.sendMessages(stream, 5);
        leader.pause();
        dataLoss.run();
        follower.start();
        cluster.getNetwork().healPartitions();

        SentMessage waiting = stream.sendMessage(20);
        scenario.scheduler.runFor(20_000);
        assertThat(waiting.acceptance).isNull();
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void powerLossDuringAWriteLosesNoAcknowledgedMessage(int operationCount) {
        scenario.startTraffic(stream, 5000);
        leader.runAtCrashPoint(operationCount, leader::cutPower);
        cluster.waitUntil(
                "the leader has lost power", () -> !leader.getNodes().getFirst().isRunning());
        leader.start();
        follower.pause();
        scenario.scheduler.runFor(2000);
        follower.resume();
        int acceptedCount = stream.acceptedCount;
        cluster.waitUntil("sends resume", () -> stream.acceptedCount > acceptedCount + 10);

        follower.runAtCrashPoint(operationCount, () -> cluster.getMachines().forEach(SimulatedMachine::cutPower));
        cluster.waitUntil(
                "all machines have lost power",
                () -> !leader.getNodes().getFirst().isRunning());
        assertThat(stream.messages).anyMatch(message -> message.outcome == SentMessage.Outcome.ACKNOWLEDGED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment", "snapshot"})
    void damagedFilesAreRepairedFromThePeers(String fileKind) {
        for (int round = 0; round < 20; round++) {
            scenario.sendMessages(stream, 20);
        }
        scenario.scheduler.runFor(1000);
        follower.kill();
        SimulatedDisk disk = follower.getDisks().getFirst();
        List<String> names = disk.listFiles().stream()
                .filter(name -> name.contains(fileKind))
                .toList();
        assertThat(names).isNotEmpty();
        names.forEach(disk::corruptFile);
        follower.start();
        cluster.waitUntilReplicated();

        leader.kill();
        scenario.sendMessages(stream, 5);
    }

    /** With no free byte, another program has taken the reserve too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 128 << 10})
    void fullDisksRefuseSendsAndRecover(int freeBytes) {
        scenario.sendMessages(stream, 100);
        cluster.getMachines().forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(freeBytes)));
        scenario.startTraffic(stream, 5000);
        cluster.waitUntil("a send is refused", () -> scenario.countRefusals(DataResponse.Reason.DISK_FULL) > 0);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("refuses sends"));
        assertThat(stream.getFailure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void senderLearnsOfAFullDiskThatHoldsUpItsBatches(boolean allowsOverwrites) {
        List<SimulatedDisk> disks = cluster.getMachines().stream()
                .flatMap(machine -> machine.getDisks().stream())
                .toList();
        scenario.startTraffic(stream, 5000);
        disks.forEach(allowsOverwrites ? disk -> disk.limitFreeBytes(0) : SimulatedDisk::refuseAllWrites);
        // Exceeds the preallocated segments before the nodes notice that their disks are full.
        stream.sendMessage(64 << 10);
        scenario.scheduler.runFor(5000);
        assertThat(disks).allMatch(disk -> disk.getRefusedWriteCount() > 0);
        assertThat(scenario.countRefusals(DataResponse.Reason.DISK_FULL)).isPositive();
        assertThat(stream.getUnansweredCount()).isGreaterThan(100);
        assertThat(cluster.getCoverage().getCount("exit after a disk error")).isZero();
    }

    /** {@code sparedIndex} is the machine that keeps its space, if any. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1})
    void newSenderLearnsOfFullDisksThatCannotLogItsChannel(int sparedIndex) {
        SenderHistory sender = scenario.openSender(null);
        scenario.startTraffic(stream, 5000);
        List<SimulatedDisk> disks = cluster.getMachines().stream()
                .filter(machine -> machine.getHost().getIndex() != sparedIndex)
                .flatMap(machine -> machine.getDisks().stream())
                .toList();
        disks.forEach(SimulatedDisk::refuseAllWrites);
        scenario.scheduler.runFor(20_000);
        assertThat(disks).allMatch(disk -> disk.getRefusedWriteCount() > 0);

        SendStream newStream = sender.getStream(MAILBOX);
        scenario.scheduler.runFor(3000);
        assertThat(newStream.getStallReason())
                .extracting(Failure::code, Failure::pending)
                .containsExactly(ErrorCode.DISK_FULL, false);
    }

    @Test
    void createEffectWaitsUntilTheDirectoryHasSpace() {
        cluster.getHandlers().setBehavior(run -> {
            run.setDurationMs(900);
            run.emitEffect(new Effect.CreateMailbox(new MailboxSpec("child", Target.ANY, List.of(), null)));
        });
        cluster.getMachines().forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(128 << 10)));
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(3000);
        assertThat(scenario.history.findMailbox("child")).isNull();
        cluster.removeFaults();
        scenario.waitUntilHandled(MAILBOX);
        assertThat(mailbox.state.getDeadLetters()).isEmpty();
        assertThat(scenario.history.findMailbox("child")).isNotNull();
    }

    @Test
    void diskThatFillsDuringAnInboundMoveLosesNothing() {
        cluster.getHandlers().setBehavior(run -> run.writeField(20_000));
        scenario.sendMessages(stream, 8);
        scenario.waitUntilHandled(MAILBOX);
        cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        CompletableFuture<?> filled =
                scenario.runAtStep("ReserveMailbox", () -> follower.getDisks().forEach(disk -> disk.limitFreeBytes(0)));
        CompletableFuture<?> move = scenario.startMove(MAILBOX, follower);
        cluster.await(filled);
        scenario.startTraffic(stream, 20_000);
        scenario.scheduler.runFor(5000);
        assertThat(follower.getDisks().getFirst().getRefusedWriteCount()).isPositive();

        cluster.removeFaults();
        cluster.waitUntil("the move has ended", move::isDone);
        scenario.waitUntilSettled();
        scenario.moveMailbox(MAILBOX, follower);
    }
}
