package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.MessageRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts each message that has its channel's next sequence number. This decision keeps promises P1 and P2. */
final class AppendApplier {
    private static final DataResponse.Appended ALL_ACCEPTED = new DataResponse.Appended(List.of());

    private static final int PREFETCH_BYTES = 64 << 10;

    private final ShardState state;
    private final Prefetcher prefetcher = new Prefetcher();
    private final int[] runPositions = new int[Prefetcher.BATCH_SIZE];
    private final long[] mailboxIds = new long[Prefetcher.BATCH_SIZE];

    AppendApplier(ShardState state) {
        this.state = state;
    }

    /** Applies runs whose layout the leader has validated. */
    DataResponse.Appended apply(Slice runs, String device) {
        byte[] array = runs.array();
        int end = runs.offset() + runs.length();
        List<RunRefusal> refusals = null;
        int prefetchedPosition = 0;
        @Nullable Mailbox[] mailboxes = new Mailbox[Prefetcher.BATCH_SIZE];
        for (int position = runs.offset(), runIndex = 0; position < end; ) {
            int count = 0;
            // Each run's position depends on the previous run's content, so without this every run would stall.
            int prefetchEnd = Math.min(end, position + PREFETCH_BYTES);
            prefetcher.checksum += Slice.prefetchBytes(array, Math.max(position, prefetchedPosition), prefetchEnd);
            prefetchedPosition = prefetchEnd;
            for (; position < end && count < mailboxes.length; position = MessageRun.findEnd(array, position)) {
                mailboxIds[count] = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
                runPositions[count++] = position;
            }
            state.findMailboxes(mailboxIds, count, mailboxes);
            prefetcher.prefetchForAppend(mailboxes, count);
            for (int index = 0; index < count; index++) {
                RunRefusal refusal =
                        applyRun(state.prepareUpdate(mailboxes[index]), array, runPositions[index], runIndex++, device);
                if (refusal != null) {
                    refusals = refusals == null ? new ArrayList<>() : refusals;
                    refusals.add(refusal);
                }
            }
        }
        return refusals == null ? ALL_ACCEPTED : new DataResponse.Appended(refusals);
    }

    private @Nullable RunRefusal applyRun(
            @Nullable Mailbox mailbox, byte[] array, int position, int runIndex, String device) {
        if (mailbox == null) {
            long mailboxId = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
            return state.reservations.containsKey(mailboxId)
                    ? new RunRefusal(runIndex, Reason.NOT_ARRIVED, 0, null)
                    : new RunRefusal(runIndex, Reason.NOT_HERE, 0, state.findHint(mailboxId));
        }
        int channelId = LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID);
        if (!mailbox.selectChannel(channelId) || !(device.isEmpty() || device.equals(mailbox.getSelectedOwner()))) {
            return new RunRefusal(runIndex, Reason.UNKNOWN_CHANNEL, 0, null);
        }
        long previousSequence = mailbox.getSelectedSequence();
        Reason reason = acceptMessages(mailbox, array, position);
        if (mailbox.getSelectedSequence() != previousSequence) {
            mailbox.recordChannelChange(channelId);
            state.listener.onMessagesAccepted(mailbox, (int) (mailbox.getSelectedSequence() - previousSequence));
        }
        if (reason == null && LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE) <= previousSequence) {
            return new RunRefusal(runIndex, Reason.REPEATED, previousSequence, null);
        }
        return reason == null ? null : new RunRefusal(runIndex, reason, mailbox.getSelectedSequence(), null);
    }

    private @Nullable Reason acceptMessages(Mailbox mailbox, byte[] array, int runPosition) {
        long sequence = LittleEndian.getLong(array, runPosition + MessageRun.FIRST_SEQUENCE);
        if (sequence > mailbox.getSelectedSequence() + 1) {
            return Reason.SEQUENCE_GAP;
        }
        int position = runPosition + MessageRun.HEADER_BYTES;
        for (int remaining = LittleEndian.getInt(array, runPosition + MessageRun.MESSAGE_COUNT);
                remaining > 0;
                remaining--, sequence++) {
            int length = LittleEndian.getInt(array, position);
            position += Integer.BYTES;
            if (sequence > mailbox.getSelectedSequence()) {
                if (mailbox.deleting) {
                    return Reason.DELETING;
                }
                if (isBacklogFull(mailbox)) {
                    state.listener.onMessagesRefused(mailbox);
                    return Reason.BACKLOG_FULL;
                }
                mailbox.acceptMessage(state.timeMs, sequence, array, position, length);
            }
            position += length;
        }
        return null;
    }

    /** Outboxes may use twice the limit, so that outside senders stop first and a cycle of mailboxes can drain. */
    private boolean isBacklogFull(Mailbox mailbox) {
        long byteCount = mailbox.inbox.getByteCount();
        long limit = state.limits.maxBacklogBytes();
        return byteCount >= limit
                && (mailbox.getSelectedSender().kind() != SenderIdentity.Kind.OUTBOX || byteCount / 2 >= limit);
    }
}
