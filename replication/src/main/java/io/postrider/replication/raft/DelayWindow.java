package io.postrider.replication.raft;

import io.postrider.replication.api.Delay;
import java.util.Arrays;

/** The delays at random moments of the last nine ticks. */
public final class DelayWindow {
    public static final int SAMPLES_PER_TICK = 4;

    /** A delay is sustained only if each part has it, which one stall cannot cause unless it lasts for seconds. */
    private static final int PART_COUNT = 3;

    private static final int SAMPLES_PER_PART = 3 * SAMPLES_PER_TICK;
    private static final int RANK = 4;

    private final int[] samplesMs = new int[PART_COUNT * SAMPLES_PER_PART];

    private int zeroSampleCount = samplesMs.length;

    public void addSample(long delayMs) {
        if (delayMs <= 0 && zeroSampleCount == samplesMs.length) {
            return;
        }
        zeroSampleCount = delayMs <= 0 ? zeroSampleCount + 1 : 0;
        System.arraycopy(samplesMs, 1, samplesMs, 0, samplesMs.length - 1);
        samplesMs[samplesMs.length - 1] = Math.clamp(delayMs, 0, Integer.MAX_VALUE);
    }

    public Delay getDelay() {
        int sustainedMs = Integer.MAX_VALUE;
        for (int start = 0; start < samplesMs.length; start += SAMPLES_PER_PART) {
            sustainedMs = Math.min(sustainedMs, findRankedSample(start, start + SAMPLES_PER_PART));
        }
        return new Delay(sustainedMs, findRankedSample(0, samplesMs.length));
    }

    private int findRankedSample(int start, int end) {
        int[] sorted = Arrays.copyOfRange(samplesMs, start, end);
        Arrays.sort(sorted);
        return sorted[sorted.length - RANK];
    }
}
