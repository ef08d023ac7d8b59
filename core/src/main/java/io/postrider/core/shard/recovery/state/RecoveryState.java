package io.postrider.core.shard.recovery.state;

import io.postrider.core.mailbox.Mailbox;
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

    /** By mailbox id. The shard has no other copy or reservation of these mailboxes. */
    public final Map<Long, SuspendedCopy> suspendedCopies = new TreeMap<>();

    /** The shard's monotonic clock at the latest recovery, or 0. */
    public long clockMs;

    /** The wall clock at the latest recovery, or 0. */
    public long timeMs;

    /** An upper bound for the duration of the history that the latest recovery has lost. */
    public long lostDurationMs;

    /** The latest start on a copied directory that the mailboxes have accounted for. */
    public long copyTimeMs;

    /** The mailbox of a reservation up to this id may have arrived and run in a lost history. */
    public long maxLostReservationId;

    private final NavigableMap<Long, IdRange> lostReservationsByFirstId = new TreeMap<>();

    public record IdRange(long firstId, long lastId) {}

    /** Returns whether a served mailbox has accepted a message since the latest recovery. A move resets its monotonic time. */
    public boolean hasNewMessages(Mailbox mailbox) {
        if (isSuspended) {
            return false;
        }
        // Replicas differ in the times of messages of format 1, which its snapshots lack.
        if (timeMs == 0) {
            return mailbox.inbox.getNextOffset() > 0;
        }
        return mailbox.messageEndOffset > 0
                && (mailbox.lastMessageClockMs == 0
                        ? mailbox.lastMessageAtMs > timeMs
                        : mailbox.lastMessageClockMs > clockMs);
    }

    public void discardSuspendedCopy(long mailboxId) {
        SuspendedCopy copy = suspendedCopies.remove(mailboxId);
        if (copy != null) {
            copy.mailbox().inbox.clear();
        }
    }

    public boolean isReservationLost(long reservationId) {
        Map.Entry<Long, IdRange> entry = lostReservationsByFirstId.floorEntry(reservationId);
        return entry != null && reservationId <= entry.getValue().lastId();
    }

    public void addLostReservations(long firstId, long lastId) {
        if (firstId <= lastId) {
            lostReservationsByFirstId.put(firstId, new IdRange(firstId, lastId));
            maxLostReservationId = Math.max(maxLostReservationId, lastId);
        }
    }

    /** Returns false if the reservation is not lost. */
    public boolean removeLostReservation(long reservationId) {
        Map.Entry<Long, IdRange> entry = lostReservationsByFirstId.floorEntry(reservationId);
        if (entry == null || !isReservationLost(reservationId)) {
            return false;
        }
        lostReservationsByFirstId.remove(entry.getKey());
        addLostReservations(entry.getKey(), reservationId - 1);
        addLostReservations(reservationId + 1, entry.getValue().lastId());
        return true;
    }

    public List<IdRange> listLostReservations() {
        return List.copyOf(lostReservationsByFirstId.values());
    }
}
