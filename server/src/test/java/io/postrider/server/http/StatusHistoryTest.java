package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.cluster.StageLatency;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StatusHistoryTest {
    private final StatusHistory history = new StatusHistory();
    private long leaderId = 1;

    @Test
    void sampleCoversOnlyItsIntervalAndIgnoresARestart() {
        addTotals(0, 1000, List.of(0L, 0L, 0L, 50L));
        addTotals(2, 1600, List.of(0L, 100L, 0L, 50L));
        addTotals(4, 10, List.of(1L));

        List<StatusHistory.Sample> samples = history.listSamples();
        assertThat(samples).extracting(StatusHistory.Sample::messagesPerSecond).containsExactly(300.0, 300.0);
        assertThat(samples.getFirst().p99Ms().get("replication")).isBetween(0.25f, 0.256f);
        assertThat(samples.getLast().p99Ms()).isEmpty();
    }

    @Test
    void rateDoesNotFallWhenTheLeaderChanges() {
        addTotals(0, 1000, List.of());
        addTotals(2, 1600, List.of());
        leaderId = 2;
        addTotals(4, 9000, List.of());
        addTotals(6, 9200, List.of());

        assertThat(history.listSamples())
                .extracting(StatusHistory.Sample::messagesPerSecond)
                .containsExactly(300.0, 300.0, 100.0);
    }

    @Test
    void timesAscendAfterTheWallClockIsSetBack() {
        long nowNanos = 0;
        for (long timeMs : List.of(0, 2000, 4000, 6000, 4000, 5000)) {
            history.addStatus(createStatus(0, List.of()), timeMs, nowNanos);
            nowNanos += TimeUnit.SECONDS.toNanos(2);
        }

        assertThat(history.listSamples())
                .extracting(StatusHistory.Sample::timeMs)
                .containsExactly(2000L, 4000L, 5000L);
    }

    @Test
    void rateIsUnknownAfterAnAbsence() {
        addTotals(0, 1000, List.of());
        addTotals(2, 1600, List.of());
        addTotals(22, 4000, List.of());
        addTotals(24, 4000, List.of());

        assertThat(history.listSamples())
                .extracting(StatusHistory.Sample::messagesPerSecond)
                .containsExactly(300.0, null, 0.0);
    }

    @Test
    void rateIsUnknownAfterAnOutage() {
        addTotals(0, 1000, List.of());
        addTotals(2, 1600, List.of());
        addOutage(4);
        addTotals(6, 9000, List.of());
        addTotals(8, 9200, List.of());

        assertThat(history.listSamples().subList(2, 4))
                .extracting(StatusHistory.Sample::messagesPerSecond)
                .containsExactly(null, 100.0);
        assertThat(history.listSamples())
                .extracting(StatusHistory.Sample::partial)
                .containsExactly(false, true, false, false);
    }

    private void addOutage(int second) {
        ClusterStatus status = new ClusterStatus(
                List.of(), true, List.of(), List.of(new ClusterStatus.DegradedShard(9, false, 1, "")), List.of());
        history.addStatus(status, TimeUnit.SECONDS.toMillis(second), TimeUnit.SECONDS.toNanos(second));
    }

    private void addTotals(int second, long messageCount, List<Long> bucketCounts) {
        history.addStatus(
                createStatus(messageCount, bucketCounts),
                TimeUnit.SECONDS.toMillis(second),
                TimeUnit.SECONDS.toNanos(second));
    }

    private ClusterStatus createStatus(long messageCount, List<Long> bucketCounts) {
        ShardReport.Totals totals = new ShardReport.Totals(
                messageCount,
                0,
                0,
                0,
                0,
                0,
                List.of(new StageLatency(StageLatency.Stage.REPLICATION, bucketCounts, 0)),
                0);
        ShardReport report = new ShardReport(
                9,
                leaderId,
                0,
                0,
                0,
                0,
                0,
                false,
                totals,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                ShardReport.Transfers.NONE);
        return new ClusterStatus(List.of(), true, List.of(), List.of(), List.of(report));
    }
}
