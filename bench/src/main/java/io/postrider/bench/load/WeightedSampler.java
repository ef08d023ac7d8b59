package io.postrider.bench.load;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws indexes in proportion to their weights in constant time, by Walker's alias method. */
public final class WeightedSampler {
    private static final long LOW_BITS = 0xffffffffL;

    /** Per index, its alias in the high half and its own probability times 2^32 in the low half. */
    private final long[] table;

    private final double totalWeight;

    public WeightedSampler(double[] weights) {
        totalWeight = Arrays.stream(weights).sum();
        table = new long[weights.length];
        double[] scaled = new double[weights.length];
        IntArrayList belowMean = new IntArrayList();
        IntArrayList aboveMean = new IntArrayList();
        for (int index = 0; index < weights.length; index++) {
            table[index] = (long) index << 32;
            scaled[index] = weights[index] * weights.length / totalWeight;
            (scaled[index] < 1 ? belowMean : aboveMean).add(index);
        }
        while (!belowMean.isEmpty() && !aboveMean.isEmpty()) {
            int index = belowMean.popInt();
            int alias = aboveMean.popInt();
            table[index] = ((long) alias << 32) | (long) (Math.max(0, scaled[index]) * 0x1p32);
            scaled[alias] -= 1 - scaled[index];
            (scaled[alias] < 1 ? belowMean : aboveMean).add(alias);
        }
    }

    public double getTotalWeight() {
        return totalWeight;
    }

    public int drawIndex(RandomGenerator random) {
        long bits = random.nextLong();
        int index = (int) (((bits >>> 32) * table.length) >>> 32);
        long entry = table[index];
        // An unpredictable branch here would serialize the cache misses of consecutive draws.
        int ownMask = (int) (((bits & LOW_BITS) - (entry & LOW_BITS)) >> 63);
        return (index & ownMask) | ((int) (entry >>> 32) & ~ownMask);
    }
}
