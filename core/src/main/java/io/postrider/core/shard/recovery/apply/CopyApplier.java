package io.postrider.core.shard.recovery.apply;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxAssembler;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.shard.recovery.state.SuspendedCopy;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.state.TimerHold;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.Handler;
import org.jspecify.annotations.Nullable;

/** Applies the decisions of a reconciliation about the copies of mailboxes. Each applies only to the epoch that was compared. */
public final class CopyApplier {
    private static final int PART_BYTES = 1 << 20;

    /** The time in which senders deliver the messages that a suspended copy has refused. */
    private static final long TIMER_HOLD_MS = 10_000;

    private final ShardState state;

    public CopyApplier(ShardState state) {
        this.state = state;
    }

    /** A copy with messages that the current one may lack is suspended instead. */
    public void discardCopy(Command.DiscardCopy command) {
        if (findCopy(command.mailboxId(), command.epoch()) == null) {
            return;
        }
        suspendCopy(command.mailboxId(), command.epoch());
        SuspendedCopy copy = state.recovery.suspendedCopies.get(command.mailboxId());
        if (copy != null && command.hasNewMessages()) {
            state.recovery.suspendedCopies.put(command.mailboxId(), new SuspendedCopy(copy.mailbox(), true));
        } else if (copy != null && !(copy.hasNewMessages() && state.getFormatVersion() >= 3)) {
            state.recovery.discardSuspendedCopy(command.mailboxId());
        }
    }

    public void raiseEpoch(Command.RaiseEpoch command) {
        Mailbox mailbox = findCopy(command.mailboxId(), command.epoch());
        if (mailbox != null) {
            mailbox.epoch = command.newEpoch();
            if (state.findMailbox(mailbox.id) != null) {
                state.listener.onEpochRaised(mailbox);
            }
        }
    }

    /** The mailbox's clock stands still, as between two shards. */
    public void suspendCopy(long mailboxId, long epoch) {
        Mailbox mailbox = state.findForUpdate(mailboxId);
        if (mailbox != null && mailbox.epoch == epoch) {
            StageApplier.releaseAllEvents(state, mailbox);
            state.recovery.suspendedCopies.put(
                    mailboxId, new SuspendedCopy(mailbox, state.recovery.hasNewMessages(mailbox)));
            mailbox.clockOffsetMs += state.clockMs;
            mailbox.lastMessageClockMs = 0;

            state.removeMailbox(mailbox);
        }
    }

    public void resumeCopy(Command.ResumeCopy command) {
        SuspendedCopy copy = state.recovery.suspendedCopies.get(command.mailboxId());
        if (copy == null || copy.mailbox().epoch != command.epoch()) {
            return;
        }
        Mailbox mailbox = cloneReplicatedState(copy.mailbox());
        state.recovery.discardSuspendedCopy(mailbox.id);
        mailbox.moveHold = TimerHold.of(mailbox.clockOffsetMs - TIMER_HOLD_MS, mailbox.clockOffsetMs + TIMER_HOLD_MS);
        mailbox.arrivalMs = state.getFormatVersion() >= 4 ? mailbox.clockOffsetMs : 0;
        mailbox.clockOffsetMs -= state.clockMs;
        // A suspended shard adds this event to all its mailboxes when it resumes.
        if (!state.recovery.isSuspended && mailbox.needsEvent(Handler.FAILOVER)) {
            mailbox.addOwnerEvent(Handler.FAILOVER, state.timeMs);
        }
        state.addMailbox(mailbox);
    }

    private @Nullable Mailbox findCopy(long mailboxId, long epoch) {
        Mailbox mailbox = state.findCopy(mailboxId);
        return mailbox != null && mailbox.epoch == epoch ? state.prepareUpdate(mailbox) : null;
    }

    /** The leader's services treat the objects of a removed mailbox as removed for good. */
    private Mailbox cloneReplicatedState(Mailbox source) {
        Mailbox clone = new Mailbox(source.id, source.name, state.store);
        MailboxAssembler assembler = new MailboxAssembler(state.interner);
        MailboxWriter writer = new MailboxWriter(PART_BYTES, part -> assembler.applyPart(clone, part), _ -> false);
        writer.writeBulk(source);
        writer.writeRemainder(source);
        for (long offset = source.inbox.getFirstOffset(); offset < source.inbox.getNextOffset(); ) {
            MailboxPart.Events events = MailboxPart.Events.readEvents(source.inbox, offset, PART_BYTES);
            assembler.applyPart(clone, events);
            offset = events.nextOffset();
        }
        return clone;
    }
}
