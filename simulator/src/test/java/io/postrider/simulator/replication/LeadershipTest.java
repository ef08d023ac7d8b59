package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.replication.api.ReplicationSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover, transfer and commit latency in simulated time. The first node leads at the start. */
class LeadershipTest {
    private final ReplicaCluster cluster = new ReplicaCluster(1, 1, ReplicationSettings.TINY);
    private final ReplicaNode first = cluster.nodes.get(0);

    @Test
    void killedLeaderIsReplacedWithoutTimeout() {
        first.kill();
        assertThat(cluster.tryCommitEntry(0, 200)).isTrue();
    }

    @Test
    void endOfAnotherConnectionToTheLeadersNodeCausesNoElection() {
        for (ReplicaNode follower : cluster.nodes.subList(1, 3)) {
            follower.endpoint.notifyDisconnect(follower.endpoint.getPeer(first.info, 0), first.machine);
        }
        cluster.scheduler.runFor(1000);
        cluster.waitForConvergence();
        assertThat(cluster.histories.getFirst().getElectionCount()).isEqualTo(1);
    }

    @Test
    void frozenLeaderIsReplacedAndConfirmsNoRead() {
        first.process.pause();
        assertThat(cluster.tryCommitEntry(0, 1700)).isTrue();
        first.shards.get(0).checkLinearizableRead();
        cluster.waitForConvergence();
    }

    @Test
    void idleLeaderSendsFewerHeartbeatsAndIsStillReplacedInTime() {
        cluster.scheduler.runFor(5000);
        int[] frameCount = {0};
        cluster.network.addFilter((_, _, _, _, _) -> ++frameCount[0] > 0);
        cluster.scheduler.runFor(9600);
        assertThat(frameCount[0]).isEqualTo(64);
        first.process.pause();
        assertThat(cluster.tryCommitEntry(0, 1900)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void followerOnTheBusierMachineGetsFewerFrames(int busyIndex) {
        ReplicaNode busy = cluster.nodes.get(busyIndex);
        busy.cpuPercent = 60;
        int[] frameCounts = new int[2];
        cluster.network.addFilter((source, destination, _, _, _) -> {
            if (source.getNodeId() == first.info.id()) {
                frameCounts[destination.getNodeId() == busy.info.id() ? 0 : 1]++;
            }
            return true;
        });
        for (int index = 0; index < 500; index++) {
            cluster.proposeEntry(0, 20, null);
            cluster.scheduler.runFor(10);
        }
        assertThat(frameCounts[0]).isLessThan(frameCounts[1] / 3);
    }

    @Test
    void shortPausesAndIsolatedFollowerCauseNoElection() {
        for (ReplicaNode node : cluster.nodes) {
            node.process.pause();
            cluster.scheduler.runFor(node == first ? 850 : 10_000);
            cluster.waitForConvergence();
        }
        cluster.nodes.forEach(node -> node.process.pause());
        cluster.scheduler.runFor(10_000);
        cluster.waitForConvergence();
        cluster.network.isolateHost(cluster.nodes.get(1).machine);
        cluster.scheduler.runFor(10_000);
        cluster.waitForConvergence();
        assertThat(cluster.histories.getFirst().getElectionCount()).isEqualTo(1);
    }

    @Test
    void leaderWithStalledDiskIsReplaced() {
        first.disk.limitFreeBytes(0);
        cluster.proposeEntry(0, 30_000, null);
        assertThat(cluster.tryCommitEntry(0, 15_000)).isTrue();
        assertThat(first.shards.get(0).isLeader()).isFalse();
    }

    @Test
    void transferToFollowerWithStalledDiskIsRefused() {
        cluster.nodes.get(2).disk.refuseAllWrites();
        cluster.proposeEntry(0, 15_000, null);
        cluster.scheduler.runFor(2000);

        assertThat(cluster.waitForLeader(0).transferLeadership(3)).isFalse();
    }

    @Test
    void transferAppliesEarlierProposalsWithTheirAttachments() {
        boolean[] isApplied = {false};
        cluster.proposeEntry(0, 10_000, () -> isApplied[0] = true);
        assertThat(cluster.waitForLeader(0).transferLeadership(3)).isTrue();
        cluster.scheduler.runFor(20);
        assertThat(isApplied[0]).isTrue();
        assertThat(cluster.nodes.get(2).shards.get(0).isLeader()).isTrue();
    }

    @Test
    void commitTakesOneRoundTripUnderSteadyLoad() {
        cluster.network.addFilter((_, _, _, _, delivery) -> {
            cluster.scheduler.scheduleMs(20, delivery);
            return false;
        });
        List<Long> latenciesMs = new ArrayList<>();
        for (int count = 0; count < 200; count++) {
            long startMs = cluster.scheduler.getNowMs();
            cluster.proposeEntry(0, 100, () -> latenciesMs.add(cluster.scheduler.getNowMs() - startMs));
            cluster.scheduler.runFor(3);
        }
        cluster.scheduler.runFor(100);
        assertThat(latenciesMs).hasSize(200).allMatch(latencyMs -> latencyMs >= 40 && latencyMs < 45);
    }

    @Test
    void failedTransferAppendsDeferredProposals() {
        cluster.nodes.get(2).cutPower();
        assertThat(cluster.waitForLeader(0).transferLeadership(3)).isTrue();
        boolean[] isApplied = {false};
        cluster.proposeEntry(0, 100, () -> isApplied[0] = true);
        assertThat(cluster.scheduler.runUntil(() -> isApplied[0], 2000)).isTrue();
    }
}
