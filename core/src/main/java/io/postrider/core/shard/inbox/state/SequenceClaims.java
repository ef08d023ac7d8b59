package io.postrider.core.shard.inbox.state;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.rpc.OperationResult.ClaimVerdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;

/**
 * The bodies to which HTTP requests have bound the latest sequences of a channel, as hashes.
 *
 * <p>The digest at a sequence is the sum of the hashes up to it, so two digests verify the bodies between them. It is known at
 * every sequence of the latest request and of a few bodies before it, and at the boundaries of some earlier items.
 *
 * @param baseSequence the sequence before the first of {@code hashes}
 * @param baseDigest the digest at {@code baseSequence}
 * @param hashes the int32 hash of each body up to the end of the latest request
 * @param unverifiedSequence the last sequence that was saved before format 3, or 0
 * @param hasConflict whether a request was refused while the latest one was unsaved
 */
public record SequenceClaims(
        long baseSequence,
        int baseDigest,
        byte[] hashes,
        DigestHistory history,
        long unverifiedSequence,
        boolean hasConflict) {
    /** A retry may start or end inside the last 32 items, up to this many bodies before the latest request. */
    public static final int MAX_EARLIER_BODY_COUNT = 1024;

    private static final byte[] NO_BYTES = {};

    public static final SequenceClaims NONE = createEmpty(0, 0);

    public static SequenceClaims createEmpty(long baseSequence, long unverifiedSequence) {
        return new SequenceClaims(baseSequence, 0, NO_BYTES, DigestHistory.EMPTY, unverifiedSequence, false);
    }

    public long getLastSequence() {
        return baseSequence + hashes.length / Integer.BYTES;
    }

    /** Compares the bodies after {@code newBase}, which must not exceed the last sequence, with the claimed ones. */
    public ClaimVerdict compareHashes(long newBase, byte[] newHashes) {
        long overlapCount = Math.min(getLastSequence() - newBase, newHashes.length / Integer.BYTES);
        OptionalInt startDigest = findDigest(newBase);
        OptionalInt endDigest = findDigest(newBase + overlapCount);
        if (startDigest.isEmpty() || endDigest.isEmpty()) {
            return ClaimVerdict.UNVERIFIABLE;
        }
        return endDigest.getAsInt() - startDigest.getAsInt() == sumHashes(newHashes, overlapCount)
                ? ClaimVerdict.ACCEPTED
                : ClaimVerdict.DIFFERENT;
    }

    /** Adds a request that {@link #compareHashes} has accepted. {@code itemEnds} has the index of each item's last body.
     * Entries before format 4 keep no earlier hashes. */
    public SequenceClaims addRequest(long newBase, byte[] newHashes, BitSet itemEnds, boolean keepsEarlierHashes) {
        int bodyCount = newHashes.length / Integer.BYTES;
        if (newBase + bodyCount <= getLastSequence()) {
            return this;
        }
        int newDigest = findDigest(newBase).orElseThrow();
        List<DigestHistory.Entry> boundaries = new ArrayList<>();
        boundaries.add(new DigestHistory.Entry((int) newBase, newDigest));
        for (int index = 0, digest = newDigest; index < bodyCount; index++) {
            digest += LittleEndian.getInt(newHashes, index * Integer.BYTES);
            if (itemEnds.get(index) || index == bodyCount - 1) {
                boundaries.add(new DigestHistory.Entry((int) (newBase + index + 1), digest));
            }
        }
        DigestHistory newHistory = history.addEntries(boundaries);
        long oldestBase = Math.max(newHistory.findRecentItemsBase(newBase), newBase - MAX_EARLIER_BODY_COUNT);
        long keptBase = keepsEarlierHashes ? Math.min(newBase, Math.max(baseSequence, oldestBase)) : newBase;
        byte[] keptHashes = newHashes;
        if (keptBase < newBase) {
            int earlierBytes = (int) (newBase - keptBase) * Integer.BYTES;
            keptHashes = new byte[earlierBytes + newHashes.length];
            System.arraycopy(hashes, (int) (keptBase - baseSequence) * Integer.BYTES, keptHashes, 0, earlierBytes);
            System.arraycopy(newHashes, 0, keptHashes, earlierBytes, newHashes.length);
        }
        return new SequenceClaims(
                keptBase, findDigest(keptBase).orElseThrow(), keptHashes, newHistory, unverifiedSequence, false);
    }

    /** Forgets the items before {@code sequence}, except for the last 32. */
    public SequenceClaims dropHistory(long sequence) {
        DigestHistory rest = history.dropBefore(sequence);
        return rest.blocks().size() == history.blocks().size()
                ? this
                : new SequenceClaims(baseSequence, baseDigest, hashes, rest, unverifiedSequence, hasConflict);
    }

    public SequenceClaims markConflict() {
        return new SequenceClaims(baseSequence, baseDigest, hashes, history, unverifiedSequence, true);
    }

    /** Returns whether a refused sender can continue after {@code savedSequence} only in a new channel. */
    public boolean blocksSender(long savedSequence) {
        return hasConflict && getLastSequence() > savedSequence;
    }

    /** Drops the claims after {@code savedSequence}, for a channel that fences their requests. */
    public SequenceClaims truncateTo(long savedSequence) {
        if (savedSequence >= getLastSequence()) {
            return savedSequence == getLastSequence() ? this : NONE;
        }
        byte[] savedHashes = Arrays.copyOf(hashes, (int) (savedSequence - baseSequence) * Integer.BYTES);
        return new SequenceClaims(
                baseSequence, baseDigest, savedHashes, history.dropAfter(savedSequence), unverifiedSequence, false);
    }

    private OptionalInt findDigest(long sequence) {
        if (sequence >= baseSequence) {
            return OptionalInt.of(baseDigest + sumHashes(hashes, sequence - baseSequence));
        }
        return history.findDigest(sequence);
    }

    private static int sumHashes(byte[] hashes, long count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += LittleEndian.getInt(hashes, index * Integer.BYTES);
        }
        return sum;
    }
}
