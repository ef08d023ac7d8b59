package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxAssembler;
import io.postrider.core.shard.lifecycle.state.DeletionNotice;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.recovery.state.SuspendedCopy;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.GroupCode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fills an empty shard state from a snapshot. */
public final class SnapshotReader implements StateMachine.SnapshotSink {
    private final ShardState state;
    private final MailboxAssembler assembler;
    private SnapshotItem.@Nullable Begin begin;
    private @Nullable Mailbox mailbox;

    public SnapshotReader(ShardState state) {
        this.state = state;
        assembler = new MailboxAssembler(state.interner);
    }

    @Override
    public void writeChunk(Slice chunk) {
        for (ByteReader reader = new ByteReader(chunk); reader.hasRemaining(); ) {
            switch (SnapshotItem.CODEC.read(reader)) {
                case SnapshotItem.Shard shard -> restoreShard(shard);
                case SnapshotItem.Recovery recovery -> recovery.restoreState(state.recovery);
                case SnapshotItem.History history -> state.history.restoreImage(history.image());
                case SnapshotItem.Notice(DeletionNotice notice) ->
                    state.deletionNotices.put(notice.mailboxId(), notice);
                case SnapshotItem.Code(GroupCode code) -> {
                    state.codes.addCode(code);
                    assembler.addCode(code);
                }
                case SnapshotItem.Suspension(boolean hasNewMessages) -> {
                    Mailbox copy = Objects.requireNonNull(mailbox);
                    state.recovery.suspendedCopies.put(copy.id, new SuspendedCopy(copy, hasNewMessages));
                    mailbox = null;
                }
                case SnapshotItem.Begin next -> {
                    finish();
                    begin = next;
                    mailbox = new Mailbox(next.mailboxId(), next.name(), state.store);
                }
                case SnapshotItem.Part part -> assembler.applyPart(Objects.requireNonNull(mailbox), part.part());
            }
        }
    }

    /** Adds the mailbox whose parts were read last. */
    @Override
    public void finish() {
        if (begin == null || mailbox == null) {
            return;
        }
        Reservation.Header reservation = begin.reservation();
        Long departureReservationId = begin.departureReservationId();
        if (reservation != null) {
            state.reservations.put(mailbox.id, new Reservation(reservation, mailbox));
        } else if (departureReservationId != null) {
            state.addDeparture(new Departure(mailbox, departureReservationId));
        } else {
            state.addMailbox(mailbox);
        }
    }

    private void restoreShard(SnapshotItem.Shard shard) {
        state.owner = shard.owner();
        state.clockMs = shard.clockMs();
        state.limits = shard.limits();
        state.limitsVersion = shard.limitsVersion();
        state.recoveryCount = shard.recoveryCount();
        state.lastReservationId = shard.lastReservationId();
        Arrays.setAll(state.lastInstalledIds, shard.lastInstalledIds()::get);
        shard.deletions()
                .forEach(deletion -> state.deletions.put(deletion.location().mailboxId(), deletion));
        state.closures.addAll(shard.closures());
    }
}
