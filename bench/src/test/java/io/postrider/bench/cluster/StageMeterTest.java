package io.postrider.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.load.Report;
import io.postrider.protocol.cluster.StageLatency;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageMeterTest {
    @Test
    void subtractsEarlierSamplesUnlessLeaderRestarted() {
        Iterator<List<StageMeter.ShardStage>> readings = List.of(
                        List.of(createStage(1, 10, 500, 5L), createStage(2, 20, 900, 9L)),
                        List.of(createStage(1, 10, 800, 8L), createStage(2, 21, 900, 0L, 0L, 0L, 1L)))
                .iterator();
        StageMeter meter = new StageMeter(readings::next);
        meter.startMeasurement();
        assertThat(meter.finishMeasurement(new Report()))
                .isEqualTo(
                        "stages, mean/p50/p99 ms: replication 0.3/0.1/1; worst: shard 2 on machine-2, replication 0.9/1.0/1");
    }

    private static StageMeter.ShardStage createStage(int shardId, long pid, long totalMicros, Long... bucketCounts) {
        return new StageMeter.ShardStage(
                shardId,
                "machine-" + shardId,
                pid,
                new StageLatency(StageLatency.Stage.REPLICATION, List.of(bucketCounts), totalMicros));
    }
}
