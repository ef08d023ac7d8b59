package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.codec.Slice;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.history.SendStream;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    private static final int COMMIT_AGE_MS = 1000;
    private static final int PERIOD_COUNT = 12;

    private static final class Recorder implements ClusterObserver {
        final IntSummaryStatistics snapshotBytes = new IntSummaryStatistics();
        final ObservedReplica observed;
        int checkpointCount;

        Recorder(ObservedReplica observed) {
            this.observed = observed;
        }

        @Override
        public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
            if (replica.equals(observed) && LogEntry.CODEC.decode(entry).isCheckpoint()) {
                checkpointCount++;
            }
        }

        @Override
        public Consumer<List<Slice>> onSnapshotStarted(ObservedReplica replica) {
            return replica.getShardId() == observed.getShardId()
                    ? chunks -> snapshotBytes.accept(
                            chunks.stream().mapToInt(Slice::length).sum())
                    : null;
        }
    }

    @Test
    void everyReplicaTakesASmallSnapshotAtEachCheckpoint() {
        Recorder regular = recordTraffic(1 << 20);
        Recorder busy = recordTraffic(4 << 10);

        assertThat(regular.checkpointCount).isZero();
        assertThat(busy.checkpointCount).isEqualTo(PERIOD_COUNT);
        assertThat(busy.snapshotBytes.getCount()).isEqualTo(3 * PERIOD_COUNT);
        assertThat(busy.snapshotBytes.getMax()).isLessThan((int) regular.snapshotBytes.getAverage() / 4);
    }

    private static Recorder recordTraffic(int checkpointBytes) {
        Scenario scenario = new Scenario(
                1,
                ClusterSpec.ofMachines(3)
                        .withShardSettings(new ShardSettings(COMMIT_AGE_MS, 512, 4096, 60_000, 0, checkpointBytes)));
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        SendStream stream = scenario.openStream("rig");
        sendMessages(scenario, stream);
        Recorder recorder = new Recorder(scenario.cluster.findLeader(shardId));
        scenario.cluster.addObserver(recorder);
        sendMessages(scenario, stream);
        return recorder;
    }

    private static void sendMessages(Scenario scenario, SendStream stream) {
        for (int timeMs = 0; timeMs < PERIOD_COUNT * COMMIT_AGE_MS; timeMs += 10) {
            stream.sendIncompressibleMessage(300);
            scenario.scheduler.runFor(10);
        }
    }
}
