package io.postrider.bench.load;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Each mailbox's share of the traffic: Zipf with exponent 0.99, with a cap, and with ranks that rotate by epoch. The
 * first {@code fixedCount} mailboxes instead keep the first ranks, with {@code fixedShare} each.
 */
public final class ZipfTraffic {

    public static final double MAX_SHARE = 0.025;
    private static final double EXPONENT = 0.99;

    private final double[] shareByRank;
    private final int fixedCount;
    private final double fixedShare;
    private final long seed;
    private final long epochMicros;

    public ZipfTraffic(int mailboxCount, long seed, long epochMicros) {
        this(mailboxCount, seed, epochMicros, MAX_SHARE, 0, 0);
    }

    public ZipfTraffic(
            int mailboxCount, long seed, long epochMicros, double maxShare, int fixedCount, double fixedShare) {
        this.fixedCount = fixedCount;
        this.fixedShare = fixedShare;
        this.seed = seed;
        this.epochMicros = epochMicros;
        shareByRank = new double[mailboxCount - fixedCount];
        Arrays.setAll(shareByRank, rank -> Math.pow(fixedCount + rank + 1, -EXPONENT));
        // With fewer than 80 mailboxes, the usual cap would leave little or no skew.
        double cap = Math.max(maxShare, 2.0 / shareByRank.length);
        double remainingWeight = Arrays.stream(shareByRank).sum();
        double remainingShare = 1 - fixedCount * fixedShare;
        for (int rank = 0; rank < shareByRank.length; rank++) {
            double weight = shareByRank[rank];
            shareByRank[rank] = Math.min(cap, remainingShare * weight / remainingWeight);
            remainingShare -= shareByRank[rank];
            remainingWeight -= weight;
        }
    }

    /** Returns traffic whose hot set never shifts, so that a mailbox's index is its rank. */
    public static ZipfTraffic createStationary(int mailboxCount) {
        return new ZipfTraffic(mailboxCount, 0, Long.MAX_VALUE);
    }

    public int getMailboxCount() {
        return fixedCount + shareByRank.length;
    }

    public long getEpoch(long elapsedMicros) {
        return elapsedMicros / epochMicros;
    }

    long getEpochStart(long epoch) {
        return epoch > Long.MAX_VALUE / epochMicros ? Long.MAX_VALUE : epoch * epochMicros;
    }

    public double getShare(int mailboxIndex, long epoch) {
        return mailboxIndex < fixedCount
                ? fixedShare
                : shareByRank[Math.floorMod(mailboxIndex - fixedCount + getRotation(epoch), shareByRank.length)];
    }

    /** Returns a sampler of the rotating ranks in proportion to their traffic. */
    public WeightedSampler createRankSampler() {
        return new WeightedSampler(shareByRank);
    }

    public int getMailboxIndex(int rank, long epoch) {
        return fixedCount + Math.floorMod(rank - getRotation(epoch), shareByRank.length);
    }

    private long getRotation(long epoch) {
        return epoch == 0 ? 0 : HashCommon.murmurHash3(seed + epoch) >>> 2;
    }
}
