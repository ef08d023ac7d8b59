package io.postrider.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Chooses the channel of each message of one sender thread during one phase. */
final class ChannelSchedule {
    private static final int DRAW_BATCH_SIZE = 64;

    private final LoadChannel[] channels;
    private final ZipfTraffic traffic;

    private final SplittableRandom random;
    private final int[] drawnIndexes = new int[DRAW_BATCH_SIZE];
    private int drawnCount;

    @SuppressWarnings("unused") // Keeps the loads that prefetch the drawn channels from being eliminated.
    private long prefetchedSequenceSum;

    private long epoch;
    private WeightedSampler sampler;
    /** Built ahead on another thread, so that a shift of the hot set does not delay sends. */
    private CompletableFuture<WeightedSampler> nextSampler;

    ChannelSchedule(List<? extends LoadChannel> channels, ZipfTraffic traffic, SplittableRandom random) {

        this.channels = channels.toArray(LoadChannel[]::new);
        this.traffic = traffic;

        this.random = random;
        sampler = createSampler(0);
        nextSampler = CompletableFuture.completedFuture(createSampler(1));
    }

    /** Returns these channels' fraction of all traffic at the time of the latest draw. */
    double getTrafficShare() {
        return sampler.getTotalWeight();
    }

    /** The result may be inactive at {@code elapsedMicros}, because weights change only between epochs. */
    LoadChannel drawChannel(long elapsedMicros) {
        while (epoch < traffic.getEpoch(elapsedMicros)) {
            sampler = nextSampler.join();
            drawnCount = 0;
            long nextEpoch = ++epoch + 1;
            nextSampler = CompletableFuture.supplyAsync(() -> createSampler(nextEpoch));
        }
        if (drawnCount == 0) {
            drawBatch();
        }
        return channels[drawnIndexes[--drawnCount]];
    }

    /** Each draw misses the cache three times in a row. In separate short loops, the misses of many draws overlap. */
    private void drawBatch() {
        for (int position = 0; position < DRAW_BATCH_SIZE; position++) {
            drawnIndexes[position] = sampler.drawIndex(random);
        }
        for (int index : drawnIndexes) {
            prefetchedSequenceSum += channels[index].getSequence();
        }
        for (int index : drawnIndexes) {
            prefetchedSequenceSum += channels[index].prefetchSender();
        }
        drawnCount = DRAW_BATCH_SIZE;
    }

    /** The first channel always has its weight, so that the schedule advances through an epoch without activity. */
    private WeightedSampler createSampler(long samplerEpoch) {
        long firstOffset = traffic.getEpochStart(samplerEpoch);
        long limitOffset = traffic.getEpochStart(samplerEpoch + 1);
        double[] weights = new double[channels.length];
        Arrays.setAll(weights, index -> {
            Activity activity = channels[index].getActivity();
            return activity.overlapsPeriod(firstOffset, limitOffset) || index == 0
                    ? traffic.getShare(channels[index].getMailboxIndex(), samplerEpoch) * activity.trafficFraction()
                    : 0;
        });
        return new WeightedSampler(weights);
    }
}
