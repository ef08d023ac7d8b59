package io.postrider.replication.store;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.topology.Membership;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The consecutive entries of one shard that follow a base position, and the memberships among them. */
public final class EntryIndex {
    public static final Codec<Membership> MEMBERSHIP_CODEC = Codec.ofStored(Membership.class);
    static final long UNKNOWN_TERM = -1;
    private static final int UNKNOWN_DIGEST = 0;

    private final TreeMap<Long, Membership> memberships = new TreeMap<>();
    private List<StoredEntry> entries = new ArrayList<>();
    private LogPosition base = LogPosition.ZERO;
    private long baseOffset;
    private int baseDigest;

    EntryIndex() {}

    /** Returns the index before the first available entry. */
    public long getBaseIndex() {
        return base.index();
    }

    public long getLastIndex() {
        return base.index() + entries.size();
    }

    public LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    /** Requires an index from the base index to the last index, as do the other methods that take one. */
    public LogPosition getPosition(long index) {
        return index == base.index() ? base : new LogPosition(getEntry(index).term, index);
    }

    public boolean contains(LogPosition position) {
        long index = position.index();
        return index >= base.index()
                && index <= getLastIndex()
                && getPosition(index).term() == position.term();
    }

    /**
     * Returns a hash of the entries from the start of the term to {@code index}, or 0 if that is unknown. A term starts
     * with a random payload, so it also tells two leaders of one term apart.
     */
    public int getDigest(long index) {
        return index == base.index() ? baseDigest : getEntry(index).digest;
    }

    /**
     * Returns whether the log of a current leader, in which {@code records} follow {@code previous}, belongs to another
     * history: it lacks an entry up to {@code commitIndex}, or has other content under the same term and index.
     */
    public boolean divergesFrom(LogPosition previous, int previousDigest, List<LogRecord> records, long commitIndex) {
        if (conflictsWith(previous, previousDigest, commitIndex)) {
            return true;
        }
        int digest = previousDigest;
        for (LogRecord record : records) {
            if (record.index() > getLastIndex()) {
                break;
            }
            digest = extendDigest(digest, record.type() == RecordType.TERM_START, record.computePayloadChecksum());
            if (conflictsWith(new LogPosition(record.term(), record.index()), digest, commitIndex)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the size of the entries after {@code afterIndex}, up to and including {@code lastIndex}. */
    public long countBytes(long afterIndex, long lastIndex) {
        return getEndOffset(lastIndex) - getEndOffset(afterIndex);
    }

    /** Returns the index of the last membership entry, or 0. */
    public long getLastMembershipIndex() {
        return memberships.isEmpty() ? 0 : memberships.lastKey();
    }

    @Nullable
    Membership findMembershipAt(long index) {
        Map.Entry<Long, Membership> entry = memberships.isEmpty() ? null : memberships.floorEntry(index);
        return entry == null ? null : entry.getValue();
    }

    Collection<Membership> listMemberships() {
        return memberships.values();
    }

    StoredEntry getEntry(long index) {
        return entries.get((int) (index - base.index() - 1));
    }

    void addEntry(LogRecord record, StoredEntry entry) {
        if (record.type() == RecordType.MEMBERSHIP) {
            memberships.put(record.index(), MEMBERSHIP_CODEC.decode(record.payload()));
        }
        entry.endOffset = getEndOffset(getLastIndex()) + entry.byteCount;
        entry.digest = extendDigest(getDigest(getLastIndex()), entry.isTermStart, entry.payloadChecksum);
        entries.add(entry);
    }

    /** Adopts the digest of a snapshot, whose term may have started before the first available entry. */
    void restoreDigests(SnapshotInfo snapshot) {
        long snapshotIndex = snapshot.position().index();
        if (snapshotIndex == base.index()) {
            baseDigest = snapshot.digest();
        } else {
            getEntry(snapshotIndex).digest = snapshot.digest();
        }
        for (long index = snapshotIndex + 1; index <= getLastIndex(); index++) {
            StoredEntry entry = getEntry(index);
            entry.digest = extendDigest(getDigest(index - 1), entry.isTermStart, entry.payloadChecksum);
        }
    }

    void removeAfter(long index) {
        entries.subList((int) (index - base.index()), entries.size()).clear();
        memberships.tailMap(index, false).clear();
    }

    void removeThrough(LogPosition newBase) {
        baseOffset = getEndOffset(newBase.index());
        baseDigest = getDigest(newBase.index());
        entries = new ArrayList<>(entries.subList((int) (newBase.index() - base.index()), entries.size()));
        memberships.headMap(newBase.index(), true).clear();
        base = newBase;
    }

    void reset(LogPosition newBase) {
        removeAfter(base.index());
        baseDigest = UNKNOWN_DIGEST;
        base = newBase;
    }

    private boolean conflictsWith(LogPosition position, int digest, long commitIndex) {
        if (position.index() < base.index()) {
            return position.term() > base.term();
        }
        if (!contains(position)) {
            return position.index() <= commitIndex;
        }
        return areDifferent(digest, getDigest(position.index()));
    }

    static boolean areDifferent(int digest, int otherDigest) {
        return digest != otherDigest && digest != UNKNOWN_DIGEST && otherDigest != UNKNOWN_DIGEST;
    }

    /** The terms of format 1 start without a payload, and so have no digests. */
    private static int extendDigest(int digest, boolean isTermStart, int payloadChecksum) {
        if (isTermStart) {
            return payloadChecksum;
        }
        return digest == UNKNOWN_DIGEST ? UNKNOWN_DIGEST : (HashCommon.mix(digest) + payloadChecksum) | 1;
    }

    private long getEndOffset(long index) {
        return index <= base.index() ? baseOffset : getEntry(index).endOffset;
    }
}
