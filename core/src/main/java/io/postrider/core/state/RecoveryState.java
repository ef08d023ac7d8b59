package io.postrider.core.state;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a data shard keeps of its forced recoveries. */
public final class RecoveryState {
    /** Whether the mailboxes may be stale copies, which must neither accept messages nor run handlers. */
    public boolean isSuspended;

    /** The mailboxes that the directory did not list at the last reconciliation. */
    public final Set<Long> unnamedMailboxIds = new TreeSet<>();

    /** The latest start on a copied directory that the mailboxes have accounted for. */
    public long copyTimeMs;

    /** The mailbox of a reservation up to this id may have arrived and run in a lost history. */
    long maxLostReservationId;

    private final NavigableMap<Long, IdRange> lostReservationsByFirstId = new TreeMap<>();

    record IdRange(long firstId, long lastId) {}

    boolean isReservationLost(long reservationId) {
        Map.Entry<Long, IdRange> entry = lostReservationsByFirstId.floorEntry(reservationId);
        return entry != null && reservationId <= entry.getValue().lastId();
    }

    void addLostReservations(long firstId, long lastId) {
        if (firstId <= lastId) {
            lostReservationsByFirstId.put(firstId, new IdRange(firstId, lastId));
            maxLostReservationId = Math.max(maxLostReservationId, lastId);
        }
    }

    /** Returns false if the reservation is not lost. */
    boolean removeLostReservation(long reservationId) {
        Map.Entry<Long, IdRange> entry = lostReservationsByFirstId.floorEntry(reservationId);
        if (entry == null || !isReservationLost(reservationId)) {
            return false;
        }
        lostReservationsByFirstId.remove(entry.getKey());
        addLostReservations(entry.getKey(), reservationId - 1);
        addLostReservations(reservationId + 1, entry.getValue().lastId());
        return true;
    }

    SnapshotItem.Recovery toSnapshotItem() {
        return new SnapshotItem.Recovery(
                isSuspended,
                List.copyOf(unnamedMailboxIds),
                maxLostReservationId,
                List.copyOf(lostReservationsByFirstId.values()),
                copyTimeMs);
    }

    void restoreItem(SnapshotItem.Recovery item) {
        isSuspended = item.isSuspended();
        copyTimeMs = item.copyTimeMs();
        unnamedMailboxIds.addAll(item.unnamedMailboxIds());
        maxLostReservationId = item.maxLostReservationId();
        item.lostReservations().forEach(range -> addLostReservations(range.firstId(), range.lastId()));
    }
}
