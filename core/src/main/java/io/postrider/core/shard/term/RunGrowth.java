package io.postrider.core.shard.term;

import io.postrider.core.handler.Effect;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The heap that the outcome of a task adds on every replica.
 *
 * @param stateBytes what stays and counts with the whole mailbox: the briefcase, timers and dead letters
 * @param routeBytes the new routes
 * @param outputBytes what is delivered or expires: outbox entries, log lines and the error of a suspension
 */
record RunGrowth(long stateBytes, long routeBytes, long outputBytes) {
    static final RunGrowth NONE = new RunGrowth(0, 0, 0);
    /** The first routes of a mailbox carry its alarms. */
    private static final int MAX_ESSENTIAL_ROUTE_BYTES = MailboxSizes.OUTBOX_BYTES + 4 * MailboxSizes.ROUTE_BYTES;

    /** Returns the size of the routes that {@code effects} would add to the applied outbox of {@code mailbox}. */
    static long measureNewRoutes(Mailbox mailbox, List<Effect> effects) {
        Outbox outbox = mailbox.outbox;
        Set<String> destinations = null;
        for (int index = 0; index < effects.size(); index++) {
            Effect effect = effects.get(index);
            if (usesOutbox(effect)) {
                String destination = effect instanceof Effect.Send send
                        ? send.mailbox()
                        : OutboxEntry.getTarget(effect).mailbox();
                if (outbox == null || outbox.findRoute(destination) == null) {
                    destinations = destinations == null ? new HashSet<>() : destinations;
                    destinations.add(destination);
                }
            }
        }
        return destinations == null
                ? 0
                : (long) MailboxSizes.ROUTE_BYTES * destinations.size()
                        + (outbox == null ? MailboxSizes.OUTBOX_BYTES : 0);
    }

    static long measureOutput(List<Effect> effects) {
        long byteCount = 0;
        for (Effect effect : effects) {
            byteCount += OutboxEntry.measureEffect(effect)
                    + switch (effect) {
                        case Effect.Send send -> ProcessHeap.measurePadding(send.body().length);
                        case Effect.Log log -> ProcessHeap.measureWideExcess(log.text());
                        default -> 0;
                    };
        }
        return byteCount;
    }

    /** Returns the size to which the output of {@code mailbox} would grow. */
    long computeTotalOutputBytes(Mailbox mailbox) {
        return outputBytes
                + mailbox.getOutboxBytes()
                + mailbox.proposedEffectBytes
                + (mailbox.diagnostics == null ? 0 : mailbox.diagnostics.getLogBytes());
    }

    /** Returns the size to which the routes of {@code mailbox} would grow. */
    long computeTotalRouteBytes(Mailbox mailbox) {
        return routeBytes
                + (long) MailboxSizes.ROUTE_BYTES * mailbox.getRoutes().size();
    }

    HeapLevel getRouteLevel(Mailbox mailbox) {
        return computeTotalRouteBytes(mailbox) <= MAX_ESSENTIAL_ROUTE_BYTES ? HeapLevel.ESSENTIAL : HeapLevel.GROWTH;
    }

    long getTotalBytes() {
        return stateBytes + routeBytes + outputBytes;
    }

    private static boolean usesOutbox(Effect effect) {
        return !(effect instanceof Effect.Log || effect instanceof Effect.Recorded);
    }
}
