package io.postrider.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Chooses the channel of each message of one sender thread during one phase. */
final class ChannelSchedule {
    private final LoadChannel[] channels;
    private final ZipfTraffic traffic;
    private final int channelsPerMailbox;
    private final SplittableRandom random;
    private long epoch;
    private WeightedSampler sampler;
    /** Built ahead on another thread, so that a shift of the hot set does not delay sends. */
    private CompletableFuture<WeightedSampler> nextSampler;

    ChannelSchedule(
            List<? extends LoadChannel> channels,
            ZipfTraffic traffic,
            int channelsPerMailbox,
            SplittableRandom random) {
        this.channels = channels.toArray(LoadChannel[]::new);
        this.traffic = traffic;
        this.channelsPerMailbox = channelsPerMailbox;
        this.random = random;
        sampler = createSampler(0);
        nextSampler = CompletableFuture.completedFuture(createSampler(1));
    }

    SplittableRandom splitRandom() {
        return random.split();
    }

    /** Returns these channels' fraction of all traffic at the time of the latest draw. */
    double getTrafficShare() {
        return sampler.getTotalWeight();
    }

    LoadChannel drawChannel(long elapsedMicros) {
        while (epoch < traffic.getEpoch(elapsedMicros)) {
            sampler = nextSampler.join();
            long nextEpoch = ++epoch + 1;
            nextSampler = CompletableFuture.supplyAsync(() -> createSampler(nextEpoch));
        }
        return channels[sampler.drawIndex(random)];
    }

    private WeightedSampler createSampler(long samplerEpoch) {
        double[] weights = new double[channels.length];
        Arrays.setAll(
                weights,
                index -> traffic.getShare(channels[index].getMailboxIndex(), samplerEpoch) / channelsPerMailbox);
        return new WeightedSampler(weights);
    }
}
