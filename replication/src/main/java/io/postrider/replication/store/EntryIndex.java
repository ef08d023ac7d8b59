package io.postrider.replication.store;

import io.postrider.protocol.cluster.Membership;
import io.postrider.protocol.codec.Codec;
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

    private final TreeMap<Long, Membership> memberships = new TreeMap<>();
    private List<StoredEntry> entries = new ArrayList<>();
    private LogPosition base = LogPosition.ZERO;
    private long baseOffset;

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
                && getPosition(index).equals(position);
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
        entries.add(entry);
    }

    void removeAfter(long index) {
        entries.subList((int) (index - base.index()), entries.size()).clear();
        memberships.tailMap(index, false).clear();
    }

    void removeThrough(LogPosition newBase) {
        baseOffset = getEndOffset(newBase.index());
        entries = new ArrayList<>(entries.subList((int) (newBase.index() - base.index()), entries.size()));
        memberships.headMap(newBase.index(), true).clear();
        base = newBase;
    }

    void reset(LogPosition newBase) {
        removeAfter(base.index());
        base = newBase;
    }

    private long getEndOffset(long index) {
        return index <= base.index() ? baseOffset : getEntry(index).endOffset;
    }
}
