package io.postrider.core.shard.history;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;

/** Keeps the clock of a shard with retention as if it had timers, because a later replay may run some on today's events. */
public final class ClockRecorder {
    /** Twice this bounds the silence that the history loses when all replicas crash. */
    private static final int INTERVAL_MS = 1000;

    private final Leadership leadership;
    private final DeferredTask check;

    /** The mailbox that was last known to have retention. It saves a search of all others. */
    private long retainingMailboxId;

    private boolean awaitsEntry;

    public ClockRecorder(Leadership leadership) {
        this.leadership = leadership;
        check = new DeferredTask(leadership, INTERVAL_MS, this::recordClock);
    }

    /** {@code mailbox} must have retention. */
    public void onMailboxChanged(Mailbox mailbox) {
        retainingMailboxId = mailbox.id;
        leadership.clock.enablePauseChecks();
        check.request();
    }

    private void recordClock() {
        Mailbox known = leadership.state.findMailbox(retainingMailboxId);
        if (known != null && known.history != null) {
            check.request();
        } else {
            leadership.state.getMailboxes().stream()
                    .filter(mailbox -> mailbox.history != null)
                    .findAny()
                    .ifPresent(this::onMailboxChanged);
        }
        // On a full disk, these entries would take the space that a deletion needs.
        if (!awaitsEntry
                && leadership.clock.getNowMs() - leadership.state.clockMs >= INTERVAL_MS
                && !leadership.log.isReserveLow()) {
            awaitsEntry = true;
            leadership.propose(new Command.AdvanceClock(), 0, _ -> awaitsEntry = false);
        }
    }
}
