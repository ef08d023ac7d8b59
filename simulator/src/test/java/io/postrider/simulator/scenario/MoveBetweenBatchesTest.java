package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoveBetweenBatchesTest {
    private static final int PERIOD_MICROS = 1000;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final MailboxHistory neighbor = scenario.createMailbox("neighbor", scenario.getMachine(1), "check");
    private final SendStream stream = scenario.openStream("rig");
    private final List<DataRequest.Reserve> reservations = new ArrayList<>();
    private final List<Runnable> delayedFrames = new ArrayList<>();
    private final List<DataRequest.CopyChunk> chunks = new ArrayList<>();
    private Endpoint senderEndpoint;
    private int urgentBatchCount;
    private boolean isSenderConnecting;
    private boolean isLastChunkDelayed;

    @BeforeEach
    void startStream() {
        scenario.cluster.getNetwork().setLatencyNanos(1_000_000);
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, delivery) -> {
            boolean isDelayed = type == FrameType.REQUEST && observeRequest(source, RequestFrame.CODEC.decode(frame));
            if (isDelayed) {
                delayedFrames.add(delivery);
            }
            return !isDelayed;
        });
        scenario.startTraffic(stream, PERIOD_MICROS);
        scenario.scheduler.runFor(2500);
    }

    /** Returns whether to delay the request. */
    private boolean observeRequest(Endpoint source, RequestFrame frame) {
        if (frame.request() instanceof DataRequest.Append append) {
            senderEndpoint = source;
            urgentBatchCount += append.isUrgent() ? 1 : 0;
        } else if (frame.request() instanceof DataRequest.Reserve reserve) {
            reservations.add(reserve);
        } else if (frame.request() instanceof DataRequest.CopyChunk chunk) {
            chunks.add(chunk);
        }
        return (isSenderConnecting && source.equals(senderEndpoint) && frame.shardId() == neighbor.shardId)
                || (isLastChunkDelayed && frame.request() instanceof DataRequest.CopyChunk chunk && chunk.last());
    }

    @Test
    void movesRepeatNoRunAndRedirectEachSenderOnce() {
        int moveCount = 6;
        for (int index = 1; index <= moveCount; index++) {
            scenario.moveMailbox("rig", scenario.getMachine(index % 3));
            scenario.scheduler.runFor(100 + index);
        }
        scenario.finishAndCheck();
        assertThat(scenario.cluster.getHandlers().getRuns())
                .filteredOn(run -> run.getInvocation().handler() == Handler.MESSAGE)
                .hasSameSizeAs(stream.messages);
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_HERE)).isEqualTo(moveCount);
        assertThat(urgentBatchCount).isLessThanOrEqualTo(moveCount);
        assertThat(reservations)
                .hasSize(moveCount)
                .allMatch(reserve -> !reserve.samples().isEmpty());
    }

    @Test
    void departureWaitsUntilTheSenderIsConnected() {
        isSenderConnecting = true;
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.scheduler.runFor(200);
        assertThat(rig.shardId).isNotEqualTo(neighbor.shardId);
        isSenderConnecting = false;
        delayedFrames.forEach(Runnable::run);
        scenario.scheduler.runFor(100);
        assertThat(move).isCompleted();
        scenario.finishAndCheck();
    }

    @Test
    void saturatedSourceDepartsAtOnceAndSendsOneCopy() {
        scenario.getMachine(0).setLoad(new MachineLoad(100));
        scenario.scheduler.runFor(500);
        isSenderConnecting = true;
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.scheduler.runFor(200);
        assertThat(move).isCompleted();
        assertThat(chunks).isNotEmpty().allMatch(DataRequest.CopyChunk::hasDeparted);
        isSenderConnecting = false;
        delayedFrames.forEach(Runnable::run);
        scenario.finishAndCheck();
    }

    @Test
    void saturatedSourceWithFastEntriesAcceptsMessagesUntilItHasTheReservation() {
        scenario.getMachine(0).setLoad(new MachineLoad(100));
        startFurtherStreams();
        AtomicBoolean dropsReservations = dropReservations();
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.scheduler.runFor(1000);
        assertThat(scenario.countRefusals(DataResponse.Reason.THROTTLED)).isZero();
        dropsReservations.set(false);
        scenario.cluster.await(move);
        assertThat(reservations).noneMatch(DataRequest.Reserve::isUrgent);
        scenario.finishAndCheck();
    }

    @Test
    void saturatedSourceWithSlowEntriesRefusesMessagesBeforeItHasLoggedTheMove() {
        saturateSourceAndSlowEntries();
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.cluster.await(move);
        assertThat(reservations).isNotEmpty().allMatch(DataRequest.Reserve::isUrgent);
        assertThat(scenario.countRefusals(DataResponse.Reason.THROTTLED)).isPositive();
        scenario.finishAndCheck();
    }

    @Test
    void saturatedSourceRefusesNothingForAMoveToItsOwnMachine() {
        saturateSourceAndSlowEntries();
        scenario.moveMailbox("rig", scenario.getMachine(0));
        scenario.scheduler.runFor(500);
        assertThat(scenario.countRefusals(DataResponse.Reason.THROTTLED)).isZero();
        scenario.finishAndCheck();
    }

    @Test
    void saturatedSourceRefusesMessagesOnlyBrieflyWhileTheDestinationIsSilent() {
        saturateSourceAndSlowEntries();
        AtomicBoolean dropsReservations = dropReservations();
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.scheduler.runFor(1000);
        long refusalCount = scenario.countRefusals(DataResponse.Reason.THROTTLED);
        assertThat(refusalCount).isPositive();

        scenario.scheduler.runFor(1000);
        assertThat(scenario.countRefusals(DataResponse.Reason.THROTTLED)).isEqualTo(refusalCount);
        dropsReservations.set(false);
        scenario.cluster.await(move);
        scenario.finishAndCheck();
    }

    /** The other machines are saturated too, because their leaders would otherwise resign. */
    private void saturateSourceAndSlowEntries() {
        scenario.cluster.getMachines().forEach(machine -> machine.setLoad(new MachineLoad(100)));
        scenario.cluster.getNetwork().addFilter((_, _, type, _, delivery) -> {
            if (type == FrameType.REPLICATION) {
                scenario.scheduler.scheduleMicros(21_000, delivery);
            }
            return type != FrameType.REPLICATION;
        });
        startFurtherStreams();
    }

    /** Makes the mailbox costly. */
    private void startFurtherStreams() {
        for (int count = 0; count < 4; count++) {
            scenario.startTraffic(scenario.openStream("rig"), 4 * PERIOD_MICROS);
        }
        scenario.scheduler.runFor(2000);
    }

    private AtomicBoolean dropReservations() {
        AtomicBoolean isDropping = new AtomicBoolean(true);
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !isDropping.get()
                        || type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Reserve));
        return isDropping;
    }

    @Test
    void senderThatCannotConnectDoesNotPreventTheMove() {
        isSenderConnecting = true;
        scenario.moveMailbox("rig", scenario.getMachine(1));
        assertThat(rig.shardId).isEqualTo(neighbor.shardId);
        isSenderConnecting = false;
        scenario.finishAndCheck();
    }

    @Test
    void destinationHoldsOnlyTheRunsOfTheArrivingMailbox() {
        SendStream neighborStream = stream.sender.getStream("neighbor");
        scenario.startTraffic(neighborStream, PERIOD_MICROS);
        isLastChunkDelayed = true;
        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        scenario.cluster.waitUntil("the last chunk is sent", () -> !delayedFrames.isEmpty());
        int sentCount = neighborStream.messages.size();
        scenario.scheduler.runFor(25);
        assertThat(neighborStream.acceptedCount).isGreaterThanOrEqualTo(sentCount);
        delayedFrames.forEach(Runnable::run);
        scenario.cluster.await(move);
        scenario.finishAndCheck();
        assertThat(scenario.countRefusals(DataResponse.Reason.NOT_ARRIVED)).isZero();
    }
}
