package io.postrider.core.shard.move.apply;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxAssembler;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.mailbox.PendingMove;
import io.postrider.core.shard.lifecycle.apply.ReplayApplier;
import io.postrider.core.shard.migration.Format1Migration;
import io.postrider.core.shard.migration.Format2Migration;
import io.postrider.core.shard.migration.Format4Migration;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.recovery.apply.RecoveryApplier;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import java.util.List;
import java.util.Objects;

/**
 * The replicated steps of a move, on the source and on the destination.
 *
 * <p>Invariant (P4): a mailbox is either served by one shard, or frozen in one departure whose reservation exists.
 * {@code Depart} and {@code AbortMove} both need the served mailbox and its current move id, so only the first of them
 * applies. The last chunk consumes the reservation, so a mailbox arrives once.
 */
public final class MoveApplier {
    private final ShardState state;

    public MoveApplier(ShardState state) {
        this.state = state;
    }

    public Response apply(Command.MoveCommand command) {
        switch (command) {
            case Command.ReserveMailbox reserve -> {
                return reserveMailbox(reserve);
            }
            case Command.ApplyChunk chunk -> {
                return isReservationLost(chunk.chunk().reservationId())
                        ? new DataResponse.ReservationLost()
                        : new DataResponse.Copied(applyChunk(chunk.chunk()));
            }
            case Command.RestoreReservation restore -> restoreReservation(restore.request());
            case Command.CancelReservation cancel -> {
                Reservation reservation = state.reservations.get(cancel.mailboxId());
                if (reservation != null && reservation.header().id() == cancel.reservationId()) {
                    discardReservation(reservation);
                }
            }
            case Command.Relocate relocate -> startRelocation(relocate);
            case Command.AbortMove abort -> abortMove(abort);
            case Command.Depart depart -> applyDeparture(depart);
            case Command.Release release -> {
                Departure departure = state.departures.remove(release.key());
                if (departure != null) {
                    state.heap.removeCopy(departure.mailbox());
                    state.discardContent(departure.mailbox());
                }
            }
        }
        return Response.DONE;
    }

    public void completeSatisfiedMoves(Mailbox mailbox) {
        while (!mailbox.moves.isEmpty() && mailbox.moves.getFirst().isSatisfiedBy(state.shardId)) {
            if (state.getFormatVersion() >= 4) {
                mailbox.isRelocatable =
                        !mailbox.moves.getFirst().move().target().namesMachine();
            }
            completeFirstMove(
                    mailbox,
                    new OperationResult.Located(state.getLocation(mailbox), Objects.requireNonNull(state.owner)));
        }
    }

    private static void completeFirstMove(Mailbox mailbox, OperationResult result) {
        PendingMove move = mailbox.moves.getFirst();
        if (!move.requestId().equals(RequestId.NONE)) {
            mailbox.requests.put(move.requestId(), result);
        }
        mailbox.moves = ImmutableLists.remove(mailbox.moves, move);
        mailbox.moveId++;
    }

    private void startRelocation(Command.Relocate command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null && mailbox.canRelocate()) {
            mailbox.moves = List.of(
                    new PendingMove(RequestId.NONE, new Operation.Move(command.destinationShardId(), List.of())));
            state.finishUpdate(mailbox);
        }
    }

    private void abortMove(Command.AbortMove command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null && mailbox.isMoving(command.moveId())) {
            completeFirstMove(mailbox, command.failure());
            completeSatisfiedMoves(mailbox);
            state.finishUpdate(mailbox);
        }
    }

    private void applyDeparture(Command.Depart command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null && mailbox.isMoving(command.moveId())) {
            mailbox.clockOffsetMs += state.clockMs;
            mailbox.moveHold = command.hold();
            mailbox.lastMessageClockMs = 0;

            ReplayApplier.recordLocation(state, mailbox);
            state.history.onMailboxRemoved(mailbox);
            state.addDeparture(new Departure(mailbox, command.reservationId()));
            state.removeMailbox(mailbox);
            state.heap.addCopy(mailbox);
        }
    }

    private Response reserveMailbox(Command.ReserveMailbox command) {
        Reservation existing = state.reservations.get(command.mailboxId());
        if (state.findMailbox(command.mailboxId()) != null
                || (existing != null && existing.header().moveId() > command.moveId())) {
            return new Failure(
                    ErrorCode.MOVE_ABORTED, "move " + command.moveId() + " of '" + command.name() + "' has ended");
        }
        if (state.recovery.suspendedCopies.containsKey(command.mailboxId())) {
            return new Failure(
                    ErrorCode.MOVE_ABORTED,
                    "shard " + state.shardId + " has a suspended copy of '" + command.name()
                            + "' from a forced recovery; see 'postrider status'");
        }
        if (existing != null && existing.header().moveId() == command.moveId()) {
            return new DataResponse.Reserved(existing.header().id());
        }
        if (existing != null) {
            // A source sends a higher move id only after its log has ended the earlier move.
            discardReservation(existing);
        }
        Reservation.Header header = new Reservation.Header(
                ++state.lastReservationId, command.moveId(), command.sourceShardId(), 0, 0, command.heapBytes());
        state.heap.addReservedBytes(header.heapBytes());
        state.reservations.put(
                command.mailboxId(),
                new Reservation(header, new Mailbox(command.mailboxId(), command.name(), state.store)));
        return new DataResponse.Reserved(header.id());
    }

    /** An id above the last one comes from a lost recovery whose clock was ahead. */
    private boolean isReservationLost(long reservationId) {
        return state.recovery.isReservationLost(reservationId)
                || (state.recoveryCount > 0 && reservationId > state.lastReservationId);
    }

    /** Applies once for each lost id. If this shard has a later copy of the mailbox, the departed one counts as arrived. */
    private void restoreReservation(DataRequest.RestoreReservation request) {
        state.recovery.addLostReservations(state.lastReservationId + 1, request.reservationId());
        state.lastReservationId = Math.max(state.lastReservationId, request.reservationId());
        Mailbox copy = state.findCopy(request.mailboxId());
        Mailbox served = state.findForUpdate(request.mailboxId());
        Reservation existing = state.reservations.get(request.mailboxId());
        if (!state.recovery.removeLostReservation(request.reservationId())
                || (copy != null && copy.epoch > request.epoch())
                || (existing != null && existing.header().moveId() > request.moveId())
                || state.hasLeft(request.mailboxId(), request.moveId() + 1)) {
            return;
        }
        state.recovery.discardSuspendedCopy(request.mailboxId());
        if (served != null) {
            state.removeMailbox(served);
            state.discardContent(served);
        }
        if (existing != null) {
            discardReservation(existing);
        }
        state.reservations.put(
                request.mailboxId(),
                new Reservation(
                        new Reservation.Header(
                                request.reservationId(), request.moveId(), request.sourceShardId(), 0, 0, 0),
                        new Mailbox(request.mailboxId(), request.name(), state.store)));
    }

    private void discardReservation(Reservation reservation) {
        state.reservations.remove(reservation.mailbox().id);
        state.heap.addReservedBytes(-reservation.header().heapBytes());
        state.heap.removeCopy(reservation.mailbox());
        state.discardContent(reservation.mailbox());
    }

    /** Returns the index of the next chunk of this chunk's stream, or -1 without the reservation. */
    private int applyChunk(DataRequest.CopyChunk chunk) {
        Reservation reservation = state.reservations.get(chunk.mailboxId());
        if (reservation == null || reservation.header().id() != chunk.reservationId()) {
            return -1;
        }
        Reservation.Header header = reservation.header();
        int expectedIndex = chunk.streamId() == header.streamId() ? header.nextChunkIndex() : 0;
        if (chunk.streamId() < header.streamId() || chunk.chunkIndex() != expectedIndex) {
            return expectedIndex;
        }
        Reservation.Header nextHeader = new Reservation.Header(
                header.id(),
                header.moveId(),
                header.sourceShardId(),
                chunk.streamId(),
                expectedIndex + 1,
                chunk.heapBytes());
        state.heap.addReservedBytes((chunk.last() ? 0 : chunk.heapBytes()) - header.heapBytes());
        Mailbox mailbox = reservation.mailbox();
        if (chunk.chunkIndex() == 0) {
            state.heap.removeCopy(mailbox);
            state.discardContent(mailbox);
            mailbox = new Mailbox(mailbox.id, mailbox.name, state.store);
        }
        MailboxAssembler assembler = new MailboxAssembler(state.interner);
        chunk.codes().forEach(assembler::addCode);
        for (ByteReader reader = new ByteReader(chunk.parts()); reader.hasRemaining(); ) {
            assembler.applyPart(mailbox, MailboxPart.CODEC.read(reader));
        }
        if (chunk.last()) {
            state.adoptLimits(chunk.limits());
            state.reservations.remove(mailbox.id);
            state.heap.removeCopy(mailbox);
            boolean isReservationLost = header.id() <= state.recovery.maxLostReservationId;
            if (isReservationLost) {
                RecoveryApplier.skipLostIdentifiers(state, mailbox);
            }
            completeArrival(mailbox, isReservationLost);
            state.listener.onArrived(mailbox, nextHeader);
            return -1;
        }
        state.reservations.put(mailbox.id, new Reservation(nextHeader, mailbox));
        return expectedIndex + 1;
    }

    private void completeArrival(Mailbox mailbox, boolean isReservationLost) {
        mailbox.epoch++;
        // A mailbox that departed in format 1 has no clock of its own.
        mailbox.clockOffsetMs -= mailbox.clockOffsetMs == 0 ? 0 : state.clockMs;
        mailbox.arrivalMs = state.getFormatVersion() >= 4 ? state.clockMs + mailbox.clockOffsetMs : 0;
        RequestId moveId = mailbox.moves.isEmpty()
                ? RequestId.NONE
                : mailbox.moves.getFirst().requestId();
        completeSatisfiedMoves(mailbox);
        // A group that replays the history may have the handler.
        if (mailbox.needsEvent(Handler.ARRIVAL)
                || (mailbox.history != null && (state.getFormatVersion() >= 5 || !mailbox.isRetaining()))) {
            mailbox.addOwnerEvent(Handler.ARRIVAL, state.timeMs);
        }
        if (isReservationLost) {
            RecoveryApplier.extendDoubt(mailbox);
        } else if (moveId.sessionId() < 0) {
            RecoveryApplier.checkRepeatedControl(mailbox, moveId);
        }
        state.addMailbox(mailbox);
        new Format2Migration(state).migrateMailbox(mailbox);
        new Format1Migration(state).migrateMailbox(mailbox);
        Format4Migration.migrateMailbox(state, mailbox);
    }
}
