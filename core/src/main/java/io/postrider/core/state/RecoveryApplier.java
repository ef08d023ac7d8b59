package io.postrider.core.state;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.runtime.CounterFloors;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Keeps a shard from using an identifier again that the history which a forced recovery has lost may have used. */
final class RecoveryApplier {
    private static final int RESERVATION_ID_BITS = 24;
    private static final int CHANNEL_ID_MASK = (1 << 22) - 1;

    private RecoveryApplier() {}

    static void recordRecovery(ShardState state, Command.RecordRecovery command) {
        int count = command.count();
        if (count <= state.recoveryCount) {
            return;
        }
        state.recoveryCount = count;
        state.recovery.clockMs = state.clockMs;
        state.recovery.timeMs = state.timeMs;
        state.recovery.suspendedCopies.values().forEach(copy -> skipLostIdentifiers(state, copy.mailbox()));
        for (long mailboxId : state.copyMailboxIds()) {
            skipLostIdentifiers(state, Objects.requireNonNull(state.findForUpdate(mailboxId)));
        }
        // The command that ran an earlier release's recovery has ended, so nothing would resume the shard.
        if (count >= CounterFloors.MIN_COARSE_FLOOR) {
            state.recovery.isSuspended = true;
            markDueTimers(state, command.maxLostDurationMs());
            discardReservations(state);
        }
    }

    /** All shards return to the same moment, so only the identifiers that clients hold can repeat. */
    static void recordRestore(ShardState state, Command.RecordRestore command) {
        state.recovery.copyTimeMs = command.copyTimeMs();
        List<Mailbox> mailboxes = new ArrayList<>(state.getMailboxes());
        mailboxes.forEach(state::prepareUpdate);
        state.departures.values().forEach(departure -> mailboxes.add(departure.mailbox()));
        state.recovery.suspendedCopies.values().forEach(copy -> mailboxes.add(copy.mailbox()));
        for (Mailbox mailbox : mailboxes) {
            mailbox.skipLostIdentifiers(state.timeMs);
            mailbox.lastChannelId += command.channelIdGap() & CHANNEL_ID_MASK;
        }
    }

    static void skipLostIdentifiers(ShardState state, Mailbox mailbox) {
        mailbox.skipLostIdentifiers(state.getFormatVersion() >= 3 ? state.timeMs : 0);
        if (state.getFormatVersion() >= 3) {
            // The lost history may include a recovery too, which skipped the same fixed gap.
            mailbox.lastChannelId += HashCommon.murmurHash3(state.recoveryCount) & CHANNEL_ID_MASK;
            mailbox.getOrCreateOutbox().recordRecovery(state.recoveryCount);
        }
    }

    static void recordUnnamedMailboxes(ShardState state, Command.RecordUnnamed command) {
        state.recovery.unnamedMailboxIds.clear();
        state.recovery.unnamedMailboxIds.addAll(command.mailboxIds());
    }

    private static void markDueTimers(ShardState state, long maxLostDurationMs) {
        for (Mailbox mailbox : state.getMailboxes()) {
            long maxDueMs = state.clockMs + mailbox.clockOffsetMs + maxLostDurationMs;
            for (Group group : mailbox.groups) {
                group.getTimers().stream()
                        .filter(timer -> timer.dueMs() <= maxDueMs)
                        .forEach(timer -> group.putTimer(timer.markInDoubt()));
            }
        }
    }

    /** A remaining reservation may lack chunks that its source will not send again. */
    private static void discardReservations(ShardState state) {
        for (Reservation reservation : state.reservations.values()) {
            state.recovery.addLostReservations(
                    reservation.header().id(), reservation.header().id());
            reservation.mailbox().inbox.clear();
        }
        state.reservations.clear();
        long lastLostId = Math.max(
                state.lastReservationId + (1L << RESERVATION_ID_BITS),
                (long) state.recoveryCount << RESERVATION_ID_BITS);
        state.recovery.addLostReservations(state.lastReservationId + 1, lastLostId);
        state.lastReservationId = lastLostId;
    }
}
