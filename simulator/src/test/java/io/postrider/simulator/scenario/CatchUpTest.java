package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A distant client was cut off, and delivers its backlog to a watchdog. */
class CatchUpTest implements HistoryListener {
    private static final long ROUND_TRIP_NS = 300_000_000;
    private static final int MESSAGE_COUNT = 15_000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedClient client = scenario.cluster.addClient(Role.DEVICE);
    private final Set<SentMessage> stagedMessages = new HashSet<>();
    private int maxStagedCount;
    private int acceptedCount;

    CatchUpTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.MESSAGE) {
                run.emitEffect(new Effect.SetTimer("silence", 8000, false));
            }
        });
        client.host().setRegion("distant");
        scenario.cluster.getNetwork().setRegionLatencyNanos(ROUND_TRIP_NS / 2);
        scenario.cluster.getNetwork().removeRegionJitter();
    }

    @Override
    public void onMessageStaged(SentMessage message) {
        stagedMessages.add(message);
        maxStagedCount = Math.max(maxStagedCount, stagedMessages.size());
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        stagedMessages.remove(message);
        acceptedCount++;
    }

    @Test
    void channelsWithSmallMessagesDoNotRunAhead() {
        bufferMessages(100, 100, 100, 100, 100, 100, 6000, 6000, 6000);
        scenario.cluster.waitUntil("the backlog is accepted", () -> acceptedCount == MESSAGE_COUNT);

        assertThat(maxStagedCount).isLessThan(MESSAGE_COUNT / 4);
        scenario.finishAndCheck();
    }

    @Test
    void secondMoveWaitsForTheBacklogThatTheFirstHasInterrupted() {
        moveDuringBacklog();

        scenario.moveMailbox("rig", scenario.getMachine(2));

        assertThat(acceptedCount).isEqualTo(MESSAGE_COUNT);
        scenario.finishAndCheck();
    }

    @Test
    void moveWaitsOnlyTwoSecondsForABacklogThatHasStopped() {
        moveDuringBacklog();
        scenario.cluster.getNetwork().isolateHost(client.host());
        // The batches that the leader already has would precede the move in the log.
        for (int previousCount = -1; previousCount != acceptedCount; scheduler.runFor(500)) {
            previousCount = acceptedCount;
        }

        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(2));

        assertThat(scheduler.runUntil(move::isDone, 1900)).isFalse();
        assertThat(scheduler.runUntil(move::isDone, 500)).isTrue();
        assertThat(move).isCompleted();
        assertThat(acceptedCount).isLessThan(MESSAGE_COUNT);
        scenario.finishAndCheck();
    }

    /** The first move does not wait, because the lag has begun at its source. */
    private void moveDuringBacklog() {
        bufferMessages(2000);
        scenario.cluster.waitUntil("the backlog flows", () -> acceptedCount > 0);
        scenario.moveMailbox("rig", scenario.getMachine(1));
        int firstCount = acceptedCount;
        assertThat(firstCount).isLessThan(MESSAGE_COUNT / 2);
        scenario.cluster.waitUntil("the backlog flows again", () -> acceptedCount > firstCount + MESSAGE_COUNT / 5);
    }

    /** Opens a channel for each of {@code messageSizes}, and lets all send at one rate during a cut. */
    private void bufferMessages(int... messageSizes) {
        List<SendStream> streams = new ArrayList<>();
        while (streams.size() < messageSizes.length) {
            SenderHistory sender = scenario.history.openSender(client, null);
            scenario.cluster.waitUntil("the sender is open", sender::isOpen);
            streams.add(sender.getStream("rig"));
            scenario.sendMessages(streams.getLast(), 1);
        }
        scheduler.runFor(1000);
        scenario.history.addListener(this);
        scenario.cluster.getNetwork().isolateHost(client.host());
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            streams.get(index % streams.size()).sendMessage(messageSizes[index % streams.size()]);
            scheduler.runFor(1);
        }
        scenario.cluster.getNetwork().healPartitions();
    }
}
