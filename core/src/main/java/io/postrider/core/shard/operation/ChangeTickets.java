package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the changes of clients by their start, so that a delayed request of an abandoned call cannot follow a later call.
 *
 * <p>A change needs a ticket, which holds the time of its issue. It expires when a related change with a later ticket is logged, and with
 * the term or the mailbox's epoch. Only a caller that is still waiting fetches another. See journal/bugs/n103-late-abandoned-call.md.
 */
final class ChangeTickets {
    /** Below the time for which a mailbox keeps a result, so that no copy applies after that. */
    private static final long LIFETIME_MICROS = TimeUnit.MINUTES.toMicros(10);

    private static final int TAG_BITS = 22;

    /** The time wraps after 12 days. */
    private static final long TIME_MASK = (1L << 40) - 1;

    /** A ticket is also the item's resume token, and must exceed every offset. */
    private static final long MARKER = 1L << 62;

    private static final int MAX_SUBJECT_COUNT = 16_384;

    /** The lowest bit of the tag is inverted in a ticket that replaces an expired one. */
    private static final long RENEWAL_BIT = 1;

    /** The time for which other changes wait for the repeat of one whose ticket has expired. */
    private static final long RESERVATION_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** Bounds that time for a slow caller, which may have ended since its last repeat. */
    private static final long MAX_RESERVATION_MICROS = TimeUnit.SECONDS.toMicros(30);

    private record Reservation(RequestId requestId, long subject, long issuedMicros, long durationMicros) {}

    /** By mailbox id, oldest first. Without them, frequent changes or moves would starve a caller with a longer round trip. */
    private final LinkedHashMap<Long, Reservation> reservations = new LinkedHashMap<>();

    private final Leadership leadership;
    private final long startNs;

    /** The time of the latest logged ticket of each subject, least recently changed first. */
    private final Long2LongLinkedOpenHashMap loggedMicros = new Long2LongLinkedOpenHashMap();

    /** Stands for the subjects that were evicted. */
    private long evictedMicros;

    private long lastIssuedMicros;

    ChangeTickets(Leadership leadership) {
        this.leadership = leadership;
        startNs = leadership.context.loop().getNanoTime();
    }

    /** Returns the time for all tickets of one request, which exceeds that of earlier ones. */
    long allocateTime() {
        lastIssuedMicros = Math.max(lastIssuedMicros + 1, getElapsedMicros());
        return lastIssuedMicros;
    }

    /** Returns false after it has answered {@code item} with a new ticket of {@code timeMicros}. */
    boolean checkTicket(Item item, Mailbox mailbox, long timeMicros) {
        if (!needsTicket(item)) {
            return true;
        }
        long issuedMicros = decodeTime(item);
        long ageMicros = getElapsedMicros() - issuedMicros;
        long differingBits = item.request.resumeToken() ^ encodeTicket(mailbox, issuedMicros);
        if ((differingBits & ~RENEWAL_BIT) == 0
                && ageMicros < LIFETIME_MICROS
                && Math.max(evictedMicros, loggedMicros.get(hashSubject(item))) <= issuedMicros) {
            return true;
        }
        long ticket = encodeTicket(mailbox, timeMicros);
        if (item.request.resumeToken() != 0) {
            // One late transmission usually belongs to an abandoned call. A second one shows a slow caller.
            boolean isSlow = differingBits == RENEWAL_BIT && ageMicros > RESERVATION_MICROS;
            reserveMailbox(
                    item, timeMicros, isSlow ? Math.min(2 * ageMicros, MAX_RESERVATION_MICROS) : RESERVATION_MICROS);
            ticket ^= RENEWAL_BIT;
        }
        item.finish(new OperationResult.Ticket(ticket));
        return false;
    }

    /** A slow caller replaces a reservation of the usual duration, because concurrent fast callers nearly always hold one. */
    private void reserveMailbox(Item item, long timeMicros, long durationMicros) {
        Reservation current = findReservation(item);
        if (current == null
                || (current.durationMicros() == RESERVATION_MICROS && durationMicros > RESERVATION_MICROS)) {
            reservations.putLast(
                    item.request.mailboxId(),
                    new Reservation(item.request.requestId(), hashSubject(item), timeMicros, durationMicros));
        }
    }

    /** Returns whether {@code item}, which has passed {@link #checkTicket}, would expire the ticket of a reservation. */
    boolean mustWait(Item item) {
        Reservation reservation = findReservation(item);
        if (reservation == null
                || reservation.requestId().equals(item.request.requestId())
                // The change that waits would be discarded with its mailbox.
                || (item.operation instanceof Operation.Delete delete && delete.force())) {
            return false;
        }
        return item.operation instanceof Operation.Move
                || (needsTicket(item)
                        && hashSubject(item) == reservation.subject()
                        && decodeTime(item) > reservation.issuedMicros());
    }

    private @Nullable Reservation findReservation(Item item) {
        while (!reservations.isEmpty() && hasExpired(reservations.firstEntry().getValue())) {
            reservations.pollFirstEntry();
        }
        Reservation reservation = reservations.get(item.request.mailboxId());
        return reservation == null || hasExpired(reservation) ? null : reservation;
    }

    private boolean hasExpired(Reservation reservation) {
        return getElapsedMicros() - reservation.issuedMicros() > reservation.durationMicros();
    }

    /** Must follow a successful {@link #checkTicket}, in the task that proposes the change. */
    void recordChange(Item item) {
        if (needsTicket(item)) {
            long subject = hashSubject(item);
            loggedMicros.putAndMoveToLast(subject, Math.max(loggedMicros.get(subject), decodeTime(item)));
            if (loggedMicros.size() > MAX_SUBJECT_COUNT) {
                evictedMicros = Math.max(evictedMicros, loggedMicros.removeFirstLong());
            }
            reservations.computeIfPresent(
                    item.request.mailboxId(),
                    (_, reservation) -> reservation.requestId().equals(item.request.requestId()) ? null : reservation);
        }
    }

    /** Must follow {@link #recordChange}. No transmission of {@code item} that its caller has sent so far can then be logged. */
    void expireTicket(Item item) {
        loggedMicros.mergeLong(hashSubject(item), decodeTime(item) + 1, Math::max);
    }

    /** A handler's effect, whose session id is negative, is never abandoned. */
    static boolean needsTicket(Item item) {
        return item.operation instanceof Operation.Deduplicated
                && item.request.requestId().sessionId() > 0;
    }

    /** A stream of changes to subscriptions, or of moves, must not starve a distant caller's other changes. */
    private static long hashSubject(Item item) {
        int subject = switch (item.operation) {
            case Operation.OpenSubscription open -> open.name().hashCode();
            case Operation.DeleteSubscription delete -> delete.name().hashCode();
            case Operation.Move _ -> -1;
            default -> -2;
        };
        return HashCommon.murmurHash3(item.request.mailboxId()) + subject;
    }

    long encodeTicket(Mailbox mailbox, long timeMicros) {
        long owner =
                HashCommon.murmurHash3((leadership.term << Integer.SIZE) + leadership.state.shardId) + mailbox.epoch;
        return MARKER
                | ((timeMicros & TIME_MASK) << TAG_BITS)
                | (HashCommon.murmurHash3(owner) >>> (Long.SIZE - TAG_BITS));
    }

    private long decodeTime(Item item) {
        return lastIssuedMicros - ((lastIssuedMicros - (item.request.resumeToken() >>> TAG_BITS)) & TIME_MASK);
    }

    private long getElapsedMicros() {
        return TimeUnit.NANOSECONDS.toMicros(leadership.context.loop().getNanoTime() - startNs);
    }
}
