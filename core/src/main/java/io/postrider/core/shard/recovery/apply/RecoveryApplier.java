package io.postrider.core.shard.recovery.apply;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.subscription.state.ReaderOffsets;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.CounterFloors;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps a shard from using an identifier again that the history which a forced recovery has lost may have used. */
public final class RecoveryApplier {
    /** An effect that is refused leaves its announcement behind. */
    private static final int MAX_ANNOUNCED_CONTROL_COUNT = 1024;

    private static final int RESERVATION_ID_BITS = 24;
    private static final int CHANNEL_ID_MASK = (1 << 22) - 1;

    private RecoveryApplier() {}

    public static void recordRecovery(ShardState state, Command.RecordRecovery command) {
        int count = command.count();
        if (count <= state.recoveryCount) {
            return;
        }
        state.recoveryCount = count;
        state.history.skipLostPositions();
        // A snapshot of an earlier format lacks these, so a replay must not set them.
        if (state.getFormatVersion() >= 3) {
            state.recovery.clockMs = state.clockMs;
            state.recovery.timeMs = state.timeMs;
        }
        state.recovery.lostDurationMs = command.maxLostDurationMs();
        state.recovery.suspendedCopies.values().forEach(copy -> skipLostIdentifiers(state, copy.mailbox()));
        for (long mailboxId : state.copyMailboxIds()) {
            skipLostIdentifiers(state, Objects.requireNonNull(state.findForUpdate(mailboxId)));
        }
        // The command that ran an earlier release's recovery has ended, so nothing would resume the shard.
        if (count >= CounterFloors.MIN_COARSE_FLOOR) {
            state.recovery.isSuspended = true;
            discardReservations(state);
        }
    }

    /** All shards return to the same moment, so only the identifiers that clients hold can repeat. */
    public static void recordRestore(ShardState state, Command.RecordRestore command) {
        state.recovery.copyTimeMs = command.copyTimeMs();
        List<Mailbox> mailboxes = new ArrayList<>(state.getMailboxes());
        mailboxes.forEach(state::prepareUpdate);
        state.departures.values().forEach(departure -> mailboxes.add(departure.mailbox()));
        state.recovery.suspendedCopies.values().forEach(copy -> mailboxes.add(copy.mailbox()));
        for (Mailbox mailbox : mailboxes) {
            if (state.getFormatVersion() < 5) {
                StageApplier.releaseAllEvents(state, mailbox);
            }
            mailbox.skipLostIdentifiers(state.timeMs);
            mailbox.lastChannelId += command.channelIdGap() & CHANNEL_ID_MASK;
        }
    }

    public static void skipLostIdentifiers(ShardState state, Mailbox mailbox) {
        if (state.getFormatVersion() < 5) {
            StageApplier.releaseAllEvents(state, mailbox);
        }
        mailbox.skipLostIdentifiers(state.getFormatVersion() >= 3 ? state.timeMs : 0);
        // The lost history may have run them, or given their offsets to others that a reader has passed.
        StageApplier.releaseAllEvents(state, mailbox);
        if (state.getFormatVersion() >= 3) {
            // The lost history may include a recovery too, which skipped the same fixed gap.
            mailbox.lastChannelId += HashCommon.murmurHash3(state.recoveryCount) & CHANNEL_ID_MASK;
            mailbox.getOrCreateOutbox().recordRecovery(state.recoveryCount, state.recovery.lostDurationMs);
            if (state.recoveryCount >= CounterFloors.MIN_COARSE_FLOOR) {
                markRepeatableEvents(state, mailbox);
            }
        }
    }

    /** Treats a new mailbox as one that was recovered at its creation, so that its routes count the sends of the lost one. */
    public static void recordRepeatedCreation(Mailbox mailbox, long doubtMs) {
        mailbox.readerOffsets = ReaderOffsets.RECOVERED_AT_CREATION;
        mailbox.getOrCreateOutbox().recordRecovery(0, doubtMs);
    }

    private static void markRepeatableEvents(ShardState state, Mailbox mailbox) {
        // The offset of a mailbox that no shard serves is its clock.
        long nowMs = mailbox.clockOffsetMs + (state.findMailbox(mailbox.id) == mailbox ? state.clockMs : 0);
        long lostEndMs = nowMs + state.recovery.lostDurationMs + 1;
        for (Group group : mailbox.groups) {
            for (Timer timer : group.getTimers()) {
                group.putTimer(timer.withDoubt(Math.max(timer.doubtMs(), lostEndMs - timer.dueMs())));
            }
        }
        // A sender retransmits a message that the lost history accepted and did not acknowledge.
        for (Channel channel : mailbox.channels.asList()) {
            channel.lastRepeatSequence = Math.max(channel.lastRepeatSequence, channel.getLastSequence() + 1);
            mailbox.recordChannelChange(channel.id);
        }
    }

    /** Tells a recovered mailbox that the messages of a channel up to a sequence may have run in its lost history. */
    public static OperationResult recordRepeats(Mailbox mailbox, Operation.AnnounceRepeats repeats) {
        Channel channel = mailbox.channels.findById(repeats.channelId());
        if (channel != null && mailbox.outbox != null && mailbox.outbox.isRecovered()) {
            channel.lastRepeatSequence = Math.max(channel.lastRepeatSequence, repeats.lastSequence());
            mailbox.outbox.hasMixedInput |= repeats.isMixed();
            mailbox.recordChannelChange(channel.id);
        }
        return OperationResult.COMPLETED;
    }

    public static OperationResult recordRepeatedControl(Mailbox mailbox, RequestId lastAttemptId) {
        if (mailbox.outbox != null && mailbox.outbox.isRecovered()) {
            mailbox.outbox.announcedControls = Stream.concat(
                            Stream.of(lastAttemptId), streamOtherSessions(mailbox.outbox, lastAttemptId))
                    .limit(MAX_ANNOUNCED_CONTROL_COUNT)
                    .toList();
        }
        return OperationResult.COMPLETED;
    }

    /** Must be called when a control effect acts on {@code mailbox}. */
    public static void checkRepeatedControl(Mailbox mailbox, RequestId effectId) {
        Outbox outbox = mailbox.outbox;
        if (outbox == null || outbox.announcedControls.isEmpty()) {
            return;
        }
        if (outbox.announcedControls.stream()
                .anyMatch(id -> id.sessionId() == effectId.sessionId() && id.sequence() >= effectId.sequence())) {
            outbox.extendDoubt();
        }
        outbox.announcedControls = streamOtherSessions(outbox, effectId).toList();
    }

    private static Stream<RequestId> streamOtherSessions(Outbox outbox, RequestId effectId) {
        return outbox.announcedControls.stream().filter(id -> id.sessionId() != effectId.sessionId());
    }

    /** Puts the events that a recovered mailbox has now, and its next lifecycle handler, in doubt. */
    public static void extendDoubt(Mailbox mailbox) {
        if (mailbox.outbox != null) {
            mailbox.outbox.extendDoubt();
        }
    }

    /** Like an announcement and its message, for a send of {@code source} that a mailbox of the same shard has accepted. */
    public static void recordLocalRepeat(Mailbox mailbox, Outbox source) {
        if (mailbox.outbox != null && mailbox.outbox.isRecovered()) {
            mailbox.outbox.hasMixedInput |= source.hasMixedSends();
            mailbox.outbox.extendDoubt();
        }
    }

    /** Must follow the acceptance of the messages after {@code previousSequence}. */
    public static void checkRepeats(ShardState state, Mailbox mailbox, int channelId, long previousSequence) {
        if (!mailbox.readerOffsets.recoveryOffsets().isEmpty()
                && previousSequence < Objects.requireNonNull(mailbox.channels.findById(channelId)).lastRepeatSequence) {
            StageApplier.releaseAllEvents(state, mailbox);
            extendDoubt(mailbox);
        }
    }

    /** A remaining reservation may lack chunks that its source will not send again. */
    private static void discardReservations(ShardState state) {
        for (Reservation reservation : state.reservations.values()) {
            state.recovery.addLostReservations(
                    reservation.header().id(), reservation.header().id());
            state.discardContent(reservation.mailbox());
        }
        state.reservations.clear();
        long lastLostId = Math.max(
                state.lastReservationId + (1L << RESERVATION_ID_BITS),
                (long) state.recoveryCount << RESERVATION_ID_BITS);
        state.recovery.addLostReservations(state.lastReservationId + 1, lastLostId);
        state.lastReservationId = lastLostId;
    }
}
