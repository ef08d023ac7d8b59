package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Limits;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import org.junit.jupiter.api.Test;

/** Copies keep the queue of a link of 8 Mbit/s short, and still use it. All durations are in simulated time. */
class BackgroundWorkTest {
    private static final int LINK_BYTES_PER_MS = 1000;
    private static final int MESSAGE_BYTES = 10_000;
    private static final int MAX_QUEUE_MS = 300;

    private final Scenario scenario =
            new Scenario(1, new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 1 << 16));
    private final SimulatedMachine source = scenario.getMachine(0);
    private final SimulatedMachine remote = scenario.getMachine(2);
    private boolean isSending = true;

    @Test
    void largeMoveFollowsTheLink() {
        scenario.createMailbox("archive", source);
        int remoteShardId = scenario.createMailbox("quiet", remote, "check").shardId;
        sendMegabytes(scenario.openStream("archive"), 8);
        scenario.startTraffic(scenario.openStream("quiet"), 50_000);
        scenario.scheduler.runFor(1000);
        long term = scenario.cluster.findLeader(remoteShardId).getLeaderTerm();
        BandwidthLimit link = new BandwidthLimit(scenario, remote, LINK_BYTES_PER_MS);
        long startMs = scenario.scheduler.getNowMs();

        scenario.moveMailbox("archive", remote);

        assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(14_000);
        assertThat(link.maxQueueMs).isLessThan(MAX_QUEUE_MS);
        assertThat(scenario.cluster.findLeader(remoteShardId).getLeaderTerm()).isEqualTo(term);
        finishScenario(link);
    }

    @Test
    void replicaCatchesUpWhileNewMessagesFillHalfOfItsLink() {
        int shardId = scenario.createMailbox("archive", source).shardId;
        SendStream stream = scenario.openStream("archive");
        remote.kill();
        sendMegabytes(stream, 6);
        sendRepeatedly(stream, 2 * MESSAGE_BYTES / LINK_BYTES_PER_MS);
        BandwidthLimit link = new BandwidthLimit(scenario, remote, LINK_BYTES_PER_MS);

        remote.start();

        // The free half of the link needs 12 s.
        assertThat(scenario.scheduler.runUntil(() -> isCaughtUp(shardId), 18_000))
                .isTrue();
        assertThat(link.maxQueueMs).isLessThan(MAX_QUEUE_MS);
        finishScenario(link);
    }

    @Test
    void replicaGetsTheSnapshotIfTheLogIsLarger() {
        int shardId = scenario.createMailbox("rig", source, "check").shardId;
        SendStream stream = scenario.openStream("rig");
        scenario.scheduler.runFor(1000);
        remote.kill();
        sendMegabytes(stream, 14);
        scenario.waitUntilHandled("rig");
        scenario.cluster.findLeader(shardId).getReplica().compactLog(() -> {});
        scenario.scheduler.runFor(1000);
        BandwidthLimit link = new BandwidthLimit(scenario, remote, LINK_BYTES_PER_MS);

        remote.start();

        scenario.cluster.waitUntil("the replica has caught up", () -> isCaughtUp(shardId));
        assertThat(link.receivedBytes).isLessThan(2_000_000);
        finishScenario(link);
    }

    @Test
    void snapshotFollowsTheLink() {
        int shardId = scenario.createMailbox("archive", source).shardId;
        scenario.createMailbox("rig", source, "check");
        sendMegabytes(scenario.openStream("archive"), 5);
        scenario.scheduler.runFor(1000);
        remote.kill();
        sendMegabytes(scenario.openStream("rig"), 22);
        scenario.waitUntilHandled("rig");
        scenario.cluster.findLeader(shardId).getReplica().compactLog(() -> {});
        scenario.scheduler.runFor(1000);
        BandwidthLimit link = new BandwidthLimit(scenario, remote, LINK_BYTES_PER_MS);

        remote.start();

        assertThat(scenario.scheduler.runUntil(() -> isCaughtUp(shardId), 18_000))
                .isTrue();
        assertThat(link.receivedBytes).as("the snapshot and the log after it").isBetween(5_000_000L, 16_000_000L);
        assertThat(link.maxQueueMs).isLessThan(MAX_QUEUE_MS);
        finishScenario(link);
    }

    private boolean isCaughtUp(int shardId) {
        long commitIndex =
                scenario.cluster.findLeader(shardId).getReplica().getStatus().commitIndex();
        return remote.getNodes().getFirst().getReplicas().stream()
                .anyMatch(replica -> replica.getShardId() == shardId && replica.getAppliedIndex() >= commitIndex - 5);
    }

    private void sendMegabytes(SendStream stream, int megabyteCount) {
        for (int index = 0; index < megabyteCount * 1_000_000 / MESSAGE_BYTES; index++) {
            stream.sendIncompressibleMessage(MESSAGE_BYTES);
            scenario.scheduler.runFor(2);
        }
        scenario.waitUntilAnswered(stream);
    }

    private void sendRepeatedly(SendStream stream, int periodMs) {
        if (isSending) {
            stream.sendIncompressibleMessage(MESSAGE_BYTES);
            scenario.scheduler.scheduleMs(periodMs, () -> sendRepeatedly(stream, periodMs));
        }
    }

    private void finishScenario(BandwidthLimit link) {
        isSending = false;
        link.removeLimit();
        scenario.finishAndCheck();
    }
}
