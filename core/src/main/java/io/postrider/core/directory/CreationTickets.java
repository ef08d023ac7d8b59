package io.postrider.core.directory;

import io.postrider.protocol.rpc.DirectoryRequest.Create;
import io.postrider.protocol.rpc.DirectoryRequest.CreationTicket;
import io.postrider.protocol.rpc.DirectoryRequest.NewMailbox;
import io.postrider.protocol.rpc.DirectoryResponse.TicketIssued;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed creation request from following a deletion of its name, for one term. Only a caller that is still waiting fetches
 * another ticket. See journal/n103-late-abandoned-call.md.
 */
final class CreationTickets {
    private static final int MAX_DELETION_COUNT = 16_384;

    private final long term;
    private final CreationLog creations;

    /** The number of the latest deletion by the hash of its name, oldest first. A collision only causes a retry. */
    private final Int2LongLinkedOpenHashMap deletionNumbers = new Int2LongLinkedOpenHashMap();

    /** Stands for the names that were evicted. */
    private long evictedNumber;

    private long deletionCount;

    CreationTickets(long term, CreationLog creations) {
        this.term = term;
        this.creations = creations;
    }

    /** Must be called in the task that proposes the deletion. */
    void recordDeletion(String name) {
        deletionNumbers.putAndMoveToLast(name.hashCode(), ++deletionCount);
        if (deletionNumbers.size() > MAX_DELETION_COUNT) {
            evictedNumber = deletionNumbers.removeFirstLong();
        }
    }

    /** Returns null if {@code request}, whose token has no outcome, needs no new ticket. */
    @Nullable
    TicketIssued checkTicket(Create request) {
        CreationTicket ticket = request.ticket();
        boolean mayHaveApplied = ticket != null && !creations.hasOutcomesAfter(ticket.lastToken());
        boolean isValid = ticket != null && ticket.term() == term && !mayHaveApplied;
        return isValid || request.mailboxes().stream().noneMatch(NewMailbox::needsTicket)
                ? null
                : new TicketIssued(new CreationTicket(term, deletionCount, creations.getLastToken()), mayHaveApplied);
    }

    /** Returns whether the name may have been deleted since the ticket of {@code request} was issued. */
    boolean precedesDeletion(Create request, NewMailbox mailbox) {
        CreationTicket ticket = request.ticket();
        return ticket != null
                && mailbox.needsTicket()
                && Math.max(evictedNumber, deletionNumbers.get(mailbox.name().hashCode())) > ticket.deletionCount();
    }
}
