package io.postrider.core.mailbox;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.rpc.OperationResult.ClaimVerdict;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * The bodies to which HTTP requests have bound the latest sequences of a channel, as hashes.
 *
 * <p>The digest at a sequence is the sum of the hashes up to it, so two digests verify the bodies between them. It is known at
 * every sequence of the latest request, and at the start of some earlier ones.
 *
 * @param baseSequence the sequence before the latest request
 * @param baseDigest the digest at {@code baseSequence}
 * @param hashes the int32 hash of each body of the latest request
 * @param earlierBases for each earlier request, the low 32 bits of its {@code baseSequence} and its {@code baseDigest}
 * @param unverifiedSequence the last sequence that was saved before format 3, or 0
 * @param hasConflict whether a request was refused while the latest one was unsaved
 */
public record SequenceClaims(
        long baseSequence,
        int baseDigest,
        byte[] hashes,
        byte[] earlierBases,
        long unverifiedSequence,
        boolean hasConflict) {
    private static final int BASE_BYTES = 2 * Integer.BYTES;
    private static final int MAX_EARLIER_REQUEST_COUNT = 31;
    private static final byte[] NO_BYTES = {};

    public static final SequenceClaims NONE = createEmpty(0, 0);

    public static SequenceClaims createEmpty(long baseSequence, long unverifiedSequence) {
        return new SequenceClaims(baseSequence, 0, NO_BYTES, NO_BYTES, unverifiedSequence, false);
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

    /** Adds a request that {@link #compareHashes} has accepted. */
    public SequenceClaims addRequest(long newBase, byte[] newHashes) {
        if (newBase + newHashes.length / Integer.BYTES <= getLastSequence()) {
            return this;
        }
        byte[] bases = earlierBases;
        if (newBase > baseSequence) {
            int start = bases.length < MAX_EARLIER_REQUEST_COUNT * BASE_BYTES ? 0 : BASE_BYTES;
            bases = Arrays.copyOfRange(bases, start, bases.length + BASE_BYTES);
            LittleEndian.putInt(bases, bases.length - BASE_BYTES, (int) baseSequence);
            LittleEndian.putInt(bases, bases.length - Integer.BYTES, baseDigest);
        }
        return new SequenceClaims(
                newBase, findDigest(newBase).orElseThrow(), newHashes, bases, unverifiedSequence, false);
    }

    public SequenceClaims markConflict() {
        return new SequenceClaims(baseSequence, baseDigest, hashes, earlierBases, unverifiedSequence, true);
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
        return new SequenceClaims(baseSequence, baseDigest, savedHashes, earlierBases, unverifiedSequence, false);
    }

    private OptionalInt findDigest(long sequence) {
        if (sequence >= baseSequence) {
            return OptionalInt.of(baseDigest + sumHashes(hashes, sequence - baseSequence));
        }
        for (int position = 0; position < earlierBases.length; position += BASE_BYTES) {
            if (LittleEndian.getInt(earlierBases, position) == (int) sequence) {
                return OptionalInt.of(LittleEndian.getInt(earlierBases, position + Integer.BYTES));
            }
        }
        return OptionalInt.empty();
    }

    private static int sumHashes(byte[] hashes, long count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += LittleEndian.getInt(hashes, index * Integer.BYTES);
        }
        return sum;
    }
}
