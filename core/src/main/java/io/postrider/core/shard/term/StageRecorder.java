package io.postrider.core.shard.term;

import io.postrider.protocol.cluster.StageLatency;
import io.postrider.protocol.cluster.StageLatency.Stage;
import java.util.Arrays;
import java.util.List;

/** Collects the {@link StageLatency} histograms of one shard's leader. */
public final class StageRecorder {
    private static final Stage[] STAGES = Stage.values();

    private final long[][] bucketCounts = new long[STAGES.length][StageLatency.BUCKET_COUNT];
    private final int[] usedBucketCounts = new int[STAGES.length];
    private final long[] totalMicros = new long[STAGES.length];
    private final long[] startsNs = new long[STAGES.length];
    private final boolean[] isStarted = new boolean[STAGES.length];

    public void addSample(Stage stage, long durationNs) {
        long micros = Math.max(0, durationNs / 1000);
        int bucketIndex = StageLatency.getBucketIndex(micros);
        bucketCounts[stage.ordinal()][bucketIndex]++;
        usedBucketCounts[stage.ordinal()] = Math.max(usedBucketCounts[stage.ordinal()], bucketIndex + 1);
        totalMicros[stage.ordinal()] += micros;
    }

    /** Notes that an item waits in {@code stage} since {@code startNs}, unless an older one does. */
    public void startWait(Stage stage, long startNs) {
        if (!isStarted[stage.ordinal()]) {
            isStarted[stage.ordinal()] = true;
            startsNs[stage.ordinal()] = startNs;
        }
    }

    /** Samples the oldest item that waits in {@code stage}, if there is one. */
    public void finishWait(Stage stage, long nowNs) {
        if (isStarted[stage.ordinal()]) {
            isStarted[stage.ordinal()] = false;
            addSample(stage, nowNs - startsNs[stage.ordinal()]);
        }
    }

    List<StageLatency> listHistograms() {
        return Arrays.stream(STAGES)
                .map(stage -> new StageLatency(
                        stage,
                        Arrays.stream(bucketCounts[stage.ordinal()], 0, usedBucketCounts[stage.ordinal()])
                                .boxed()
                                .toList(),
                        totalMicros[stage.ordinal()]))
                .toList();
    }
}
