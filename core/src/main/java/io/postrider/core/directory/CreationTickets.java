package io.postrider.core.directory;

import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DirectoryRequest.Create;
import io.postrider.protocol.rpc.DirectoryRequest.CreationTicket;
import io.postrider.protocol.rpc.DirectoryRequest.NewMailbox;
import io.postrider.protocol.rpc.DirectoryResponse.TicketIssued;
import io.postrider.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed creation request from following a deletion or a fence of its name, for one term. Only a caller that is still waiting fetches
 * another ticket. See journal/bugs/n103-late-abandoned-call.md.
 */
final class CreationTickets {
    private static final int MAX_DELETION_COUNT = 16_384;
    private static final int MAX_GLOB_COUNT = 256;
    private static final int MAX_GLOB_LENGTH = 256;

    private final long term;
    private final CreationLog creations;
    private final CreationLeases leases;

    /** The latest fence of each glob, oldest first. */
    private final SequencedMap<String, GlobFence> globFences = new LinkedHashMap<>();

    /** The number of the latest deletion by the hash of its name, oldest first. A collision only causes a retry. */
    private final Int2LongLinkedOpenHashMap deletionNumbers = new Int2LongLinkedOpenHashMap();

    /** Stands for the names that were evicted. */
    private long evictedNumber;

    /** Stands for the globs that were evicted. */
    private long evictedGlobNumber;

    private long deletionCount;

    private record GlobFence(Glob glob, long number) {}

    CreationTickets(long term, CreationLog creations, EventLoop loop) {
        leases = new CreationLeases(loop);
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

    /** Expires the tickets of {@code name}, unless it has a lease. */
    boolean tryFenceName(String name) {
        if (leases.hasLease(name)) {
            return false;
        }
        recordDeletion(name);
        return true;
    }

    /** Expires the tickets of the names that match {@code pattern}, unless one of them has a lease. */
    boolean tryFenceGlob(String pattern) {
        String key = pattern.length() > MAX_GLOB_LENGTH ? pattern.substring(0, MAX_GLOB_LENGTH) + "*" : pattern;
        Glob glob = new Glob(key);
        if (leases.hasMatchingLease(glob)) {
            return false;
        }
        globFences.putLast(key, new GlobFence(glob, ++deletionCount));
        if (globFences.size() > MAX_GLOB_COUNT) {
            evictedGlobNumber = globFences.pollFirstEntry().getValue().number();
        }
        return true;
    }

    /** Must be called in the task that issues the ticket. */
    void addLease(String name, long durationMs) {
        leases.addLease(name, durationMs, deletionCount);
    }

    void removeLease(String name) {
        leases.removeLease(name);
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

    /** Returns whether the name may have been deleted or fenced since the ticket of {@code request} was issued. */
    boolean precedesDeletion(Create request, NewMailbox mailbox) {
        CreationTicket ticket = request.ticket();
        return ticket != null
                && mailbox.needsTicket()
                && (Math.max(evictedNumber, deletionNumbers.get(mailbox.name().hashCode())) > ticket.deletionCount()
                        || hasGlobFenceAfter(mailbox.name(), ticket.deletionCount()));
    }

    private boolean hasGlobFenceAfter(String name, long number) {
        if (evictedGlobNumber > number) {
            return !leases.hasLeaseSince(name, number);
        }
        for (GlobFence fence : globFences.sequencedValues().reversed()) {
            if (fence.number() <= number) {
                return false;
            } else if (fence.glob().matchesName(name)) {
                return true;
            }
        }
        return false;
    }
}
