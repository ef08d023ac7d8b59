package io.postrider.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** An immutable HdrHistogram of microseconds in its compressed form, which processes can exchange. */
public record Latencies(byte[] compressed) {
    public static Histogram createHistogram() {
        return new Histogram(3);
    }

    public static Latencies copyOf(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return new Latencies(Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer)));
    }

    public long getCount() {
        return decodeHistogram().getTotalCount();
    }

    /** Returns NaN if there is no sample. */
    public double getPercentileMs(double percentile) {
        Histogram histogram = decodeHistogram();
        return histogram.getTotalCount() == 0
                ? Double.NaN
                : RunClock.toMillis(histogram.getValueAtPercentile(percentile));
    }

    /** Returns 0 if there is no sample. */
    public long getMaxMicros() {
        return decodeHistogram().getMaxValue();
    }

    /** Returns p50/p99/maximum in milliseconds. */
    public String formatPercentiles() {
        return getCount() == 0
                ? "-"
                : String.format(
                        Locale.ROOT, "%.0f/%.0f/%.0f", getPercentileMs(50), getPercentileMs(99), getPercentileMs(100));
    }

    Latencies multiplyCounts(int factor) {
        Histogram product = createHistogram();
        decodeHistogram()
                .recordedValues()
                .forEach(value -> product.recordValueWithCount(
                        value.getValueIteratedTo(), value.getCountAtValueIteratedTo() * factor));
        return copyOf(product);
    }

    public Latencies mergeWith(Latencies other) {
        Histogram merged = createHistogram();
        merged.add(decodeHistogram());
        merged.add(other.decodeHistogram());
        return copyOf(merged);
    }

    private Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(compressed), 0);
        } catch (DataFormatException exception) {
            throw new IllegalStateException("histogram of " + compressed.length + " bytes is malformed", exception);
        }
    }
}
