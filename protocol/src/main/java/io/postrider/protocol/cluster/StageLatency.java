package io.postrider.protocol.cluster;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A histogram of one stage between a send and its subscriber. A sample is the time of the oldest item of one batch.
 *
 * @param bucketCounts the samples in each bucket, without the empty buckets at the end
 */
public record StageLatency(Stage stage, List<Long> bucketCounts, long totalMicros) {
    /** The last bucket has no upper bound. */
    public static final int BUCKET_COUNT = 18;

    private static final int FIRST_BOUND_BITS = 7;

    /** The stages, in the order in which a message and its output pass them. */
    public enum Stage {
        SENDER_BATCHING,
        ENTRY_BATCHING,
        REPLICATION,
        HANDLER_WAIT,
        HANDLER_RUN,
        COMMIT_BATCHING,
        OUTBOX_BATCHING,
        OUTPUT_ENTRY_BATCHING,
        SUBSCRIPTION;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static int getBucketIndex(long micros) {
        return Math.min(BUCKET_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(micros >> FIRST_BOUND_BITS));
    }

    public static double getUpperBoundMs(int bucketIndex) {
        return bucketIndex == BUCKET_COUNT - 1
                ? Double.POSITIVE_INFINITY
                : (1L << (FIRST_BOUND_BITS + bucketIndex)) / 1e3;
    }

    public long getBucketCount(int bucketIndex) {
        return bucketIndex < bucketCounts.size() ? bucketCounts.get(bucketIndex) : 0;
    }

    public long countSamples() {
        return bucketCounts.stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the upper bound of the bucket that contains {@code quantile}. */
    public double getQuantileMs(double quantile) {
        double remainingCount = quantile * countSamples();
        int index = 0;
        while (remainingCount > getBucketCount(index)) {
            remainingCount -= getBucketCount(index++);
        }
        return getUpperBoundMs(index);
    }

    /** Assumes evenly spread samples within a bucket, as Prometheus does. The histogram must not be empty. */
    public double interpolateQuantileMs(double quantile) {
        double remainingCount = quantile * countSamples();
        int index = 0;
        while (remainingCount > getBucketCount(index)) {
            remainingCount -= getBucketCount(index++);
        }
        double lowerMs = index == 0 ? 0 : getUpperBoundMs(index - 1);
        return index == BUCKET_COUNT - 1
                ? lowerMs
                : lowerMs + (getUpperBoundMs(index) - lowerMs) * remainingCount / getBucketCount(index);
    }

    /** Returns the sum with {@code other} if {@code sign} is 1, and the difference if it is -1. */
    public StageLatency addSamples(StageLatency other, int sign) {
        return new StageLatency(
                stage,
                IntStream.range(0, Math.max(bucketCounts.size(), other.bucketCounts.size()))
                        .mapToObj(index -> getBucketCount(index) + sign * other.getBucketCount(index))
                        .toList(),
                totalMicros + sign * other.totalMicros);
    }
}
