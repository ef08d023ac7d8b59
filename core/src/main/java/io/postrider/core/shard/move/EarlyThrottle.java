package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import java.util.concurrent.TimeUnit;

/**
 * Refuses a costly mailbox's messages from the request for its move, if they would otherwise delay the log entries of that move.
 * See journal/design/starved-machines.md.
 */
final class EarlyThrottle {
    /** Refusing a cheaper mailbox frees no CPU time. */
    private static final int MIN_COST_PERCENT = 2;

    /** A destination that has not answered by then must not keep the mailbox from its messages. */
    private static final long TIMEOUT_MS = 500;

    private final Leadership leadership;
    private final MoveDriver driver;

    EarlyThrottle(Leadership leadership, MoveDriver driver) {
        this.leadership = leadership;
        this.driver = driver;
    }

    /** Requires that the mailbox may be evacuated, and has no reservation yet. */
    void throttleIfDelaying(Mailbox mailbox) {
        int slowEntryMs = leadership.context.settings().placement().slowEntryMs();
        if (leadership.entries.getRecentDurationNs() >= TimeUnit.MILLISECONDS.toNanos(slowEntryMs)
                && leadership.rates.estimateCostPercent(mailbox) >= MIN_COST_PERCENT
                && driver.throttledMailboxIds.add(mailbox.id)) {
            leadership.schedule(TIMEOUT_MS, () -> {
                OutgoingMove move = driver.findMove(mailbox);
                if (move == null || move.tryCancelEvacuation()) {
                    driver.throttledMailboxIds.remove(mailbox.id);
                }
            });
        }
    }
}
