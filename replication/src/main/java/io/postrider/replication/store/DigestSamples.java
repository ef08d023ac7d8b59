package io.postrider.replication.store;

import java.util.List;
import java.util.TreeMap;

/**
 * Selects the digests that a snapshot keeps of the entries that it replaces, so that two histories of one term can be compared.
 *
 * <p>For each power of two, it keeps the first multiple after the index that all members have, and the last multiple of all. In any range
 * of indexes, the one with the most trailing zeros is both, so a leader and a member that returns have a sample in common.
 */
final class DigestSamples {
    /** Limits the samples after the replicated index, which earlier snapshots add to while a member is away. */
    private static final int MAX_EARLY_COUNT = 24;

    private DigestSamples() {}

    static List<DigestSample> selectSamples(
            List<DigestSample> earlier, EntryIndex index, long replicatedIndex, long lastIndex) {
        TreeMap<Long, DigestSample> samples = new TreeMap<>();
        earlier.forEach(sample -> samples.put(sample.index(), sample));
        for (long step = 1; step <= lastIndex; step *= 2) {
            for (long candidate : new long[] {(replicatedIndex / step + 1) * step, lastIndex / step * step}) {
                if (candidate >= index.getBaseIndex() && candidate <= lastIndex) {
                    samples.putIfAbsent(candidate, new DigestSample(candidate, index.getDigest(candidate)));
                }
            }
        }
        List<Long> earlyIndexes = samples.tailMap(replicatedIndex, false).keySet().stream()
                .limit(MAX_EARLY_COUNT)
                .toList();
        return samples.values().stream()
                .filter(sample -> earlyIndexes.contains(sample.index())
                        || lastIndex - sample.index() < Long.lowestOneBit(sample.index()))
                .toList();
    }

    /** Compares {@code offered} with the committed entries, of which {@code own} samples those that {@code index} may lack. */
    static boolean hasConflict(List<DigestSample> offered, List<DigestSample> own, EntryIndex index, long commitIndex) {
        for (DigestSample sample : offered) {
            if (sample.index() >= index.getBaseIndex()
                    && sample.index() <= commitIndex
                    && EntryIndex.areDifferent(sample.digest(), index.getDigest(sample.index()))) {
                return true;
            }
            if (own.stream()
                    .anyMatch(other -> other.index() == sample.index()
                            && EntryIndex.areDifferent(other.digest(), sample.digest()))) {
                return true;
            }
        }
        return false;
    }
}
