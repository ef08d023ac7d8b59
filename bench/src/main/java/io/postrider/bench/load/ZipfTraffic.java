package io.postrider.bench.load;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Each mailbox's share of the traffic: Zipf with exponent 0.99, with a cap, and with ranks that rotate by epoch. */
public final class ZipfTraffic {

    public static final double MAX_SHARE = 0.025;
    private static final double EXPONENT = 0.99;

    private final double[] shareByRank;
    private final long seed;
    private final long epochMicros;

    public ZipfTraffic(int mailboxCount, long seed, long epochMicros) {
        this(mailboxCount, seed, epochMicros, MAX_SHARE);
    }

    public ZipfTraffic(int mailboxCount, long seed, long epochMicros, double maxShare) {
        this.seed = seed;
        this.epochMicros = epochMicros;
        shareByRank = new double[mailboxCount];
        Arrays.setAll(shareByRank, rank -> Math.pow(rank + 1, -EXPONENT));
        // With fewer than 80 mailboxes, the usual cap would leave little or no skew.
        double cap = Math.max(maxShare, 2.0 / mailboxCount);
        double remainingWeight = Arrays.stream(shareByRank).sum();
        double remainingShare = 1;
        for (int rank = 0; rank < mailboxCount; rank++) {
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
        return shareByRank.length;
    }

    public long getEpoch(long elapsedMicros) {
        return elapsedMicros / epochMicros;
    }

    public double getShare(int mailboxIndex, long epoch) {
        long rotation = epoch == 0 ? 0 : HashCommon.murmurHash3(seed + epoch) >>> 2;
        return shareByRank[(int) ((mailboxIndex + rotation) % shareByRank.length)];
    }
}
