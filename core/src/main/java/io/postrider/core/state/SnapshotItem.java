package io.postrider.core.state;

import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.shard.history.state.ShardHistory;
import io.postrider.core.shard.lifecycle.state.DeletionNotice;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.outbox.state.ChannelClosure;
import io.postrider.core.shard.recovery.state.RecoveryState;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.DirectoryRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A data shard's snapshot is a sequence of these items. Parts belong to the preceding {@link Begin}. */
sealed interface SnapshotItem {
    Codec<SnapshotItem> CODEC = Codec.ofStored(SnapshotItem.class);

    @Tag(1)
    record Shard(
            @Nullable NodeInfo owner,
            Limits limits,
            long lastReservationId,
            List<Long> lastInstalledIds,
            List<DirectoryRequest.NamedLocation> deletions,
            List<ChannelClosure> closures,
            long clockMs,
            int recoveryCount,
            @Field(8) long limitsVersion)
            implements SnapshotItem {}

    /** Starts a served mailbox, or the copy of a reservation or departure if the respective component is present. */
    @Tag(2)
    record Begin(
            long mailboxId,
            String name,
            Reservation.@Nullable Header reservation,
            @Nullable Long departureReservationId)
            implements SnapshotItem {}

    @Tag(3)
    record Part(MailboxPart part) implements SnapshotItem {}

    @Tag(4)
    record Notice(DeletionNotice notice) implements SnapshotItem {}

    /** An entry of the code table. Later parts omit this code. */
    @Tag(60)
    record Code(GroupCode code) implements SnapshotItem {}

    @Tag(110)
    record Recovery(
            boolean isSuspended,
            List<Long> unnamedMailboxIds,
            long maxLostReservationId,
            List<RecoveryState.IdRange> lostReservations,
            long copyTimeMs,
            long clockMs,
            long timeMs,
            long lostDurationMs)
            implements SnapshotItem {
        static Recovery of(RecoveryState state) {
            return new Recovery(
                    state.isSuspended,
                    List.copyOf(state.unnamedMailboxIds),
                    state.maxLostReservationId,
                    state.listLostReservations(),
                    state.copyTimeMs,
                    state.clockMs,
                    state.timeMs,
                    state.lostDurationMs);
        }

        void restoreState(RecoveryState state) {
            state.isSuspended = isSuspended;
            state.copyTimeMs = copyTimeMs;
            state.clockMs = clockMs;
            state.timeMs = timeMs;
            state.lostDurationMs = lostDurationMs;
            state.unnamedMailboxIds.addAll(unnamedMailboxIds);
            state.maxLostReservationId = maxLostReservationId;
            lostReservations.forEach(range -> state.addLostReservations(range.firstId(), range.lastId()));
        }
    }

    @Tag(220)
    record History(ShardHistory.Image image) implements SnapshotItem {}

    /** Marks the preceding mailbox as a suspended copy. */
    @Tag(111)
    record Suspension(boolean hasNewMessages) implements SnapshotItem {}
}
