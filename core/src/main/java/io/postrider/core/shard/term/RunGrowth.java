package io.postrider.core.shard.term;

import io.postrider.core.handler.Effect;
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
 * @param stateBytes what stays: the briefcase, timers, routes and dead letters
 * @param outputBytes what is delivered or expires: outbox entries, log lines and the error of a suspension
 */
record RunGrowth(long stateBytes, long outputBytes) {
    static final RunGrowth NONE = new RunGrowth(0, 0);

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
        return effects.stream().mapToLong(OutboxEntry::measureEffect).sum();
    }

    /** Returns the size to which the output of {@code mailbox} would grow. */
    long computeTotalOutputBytes(Mailbox mailbox) {
        return outputBytes
                + mailbox.getOutboxBytes()
                + mailbox.proposedEffectBytes
                + (mailbox.diagnostics == null ? 0 : mailbox.diagnostics.getLogBytes());
    }

    long getTotalBytes() {
        return stateBytes + outputBytes;
    }

    private static boolean usesOutbox(Effect effect) {
        return !(effect instanceof Effect.Log || effect instanceof Effect.Recorded);
    }
}
