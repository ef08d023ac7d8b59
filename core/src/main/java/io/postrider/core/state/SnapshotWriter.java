package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.recovery.state.SuspendedCopy;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.GroupCode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes a snapshot while commands keep applying.
 *
 * <p>A mailbox is captured when the writer reaches it or just before a command changes it, whichever is first. Its
 * events stay in pinned pages until their chunk is written, so a backlog is never copied to the heap as a whole.
 */
public final class SnapshotWriter implements StateMachine.SnapshotSource {
    /** Keeps a chunk near 0.5 ms, because a request waits for one at each of its steps. See journal/design/apply-path.md. */
    private static final int MAX_SOURCES_PER_CHUNK = 96;

    private static final int MAX_SMALL_MAILBOX_BYTES = 1024;

    private final ShardState state;
    private final int chunkBytes;
    private final long[] mailboxIds;
    private final ArrayDeque<ItemSource> captured = new ArrayDeque<>();
    private final MailboxWriter mailboxWriter;
    private final Prefetcher prefetcher = new Prefetcher();
    private final ByteWriter chunk = new ByteWriter();
    private final ByteWriter earlyItems = new ByteWriter();
    private int nextMailboxIndex;
    private @Nullable ByteWriter encodedItems;

    /** The approximate size of the state that {@link #captured} refers to. */
    private long capturedBytes;

    /** An upper bound of the part of that which the shard no longer has. */
    private long retainedBytes;

    private interface ItemSource {
        /** Writes at least one item, and returns whether more remain. */
        boolean writeNext(ByteWriter target);
    }

    public SnapshotWriter(ShardState state, int chunkBytes) {
        this.state = state;
        this.chunkBytes = chunkBytes;
        Set<String> tableHashes =
                state.codes.listCodes().stream().map(GroupCode::computeHash).collect(Collectors.toSet());
        mailboxWriter = new MailboxWriter(
                chunkBytes,
                part -> addItem(new SnapshotItem.Part(part)),
                definition -> tableHashes.contains(definition.codeHash()));
        mailboxIds = state.copyMailboxIds();
        Arrays.sort(mailboxIds);
        state.snapshotNumber++;
        state.openSnapshot = this;
        state.store.setPinned(true);
        addItem(new SnapshotItem.Shard(
                state.owner,
                state.limits,
                state.lastReservationId,
                Arrays.stream(state.lastInstalledIds).boxed().toList(),
                List.copyOf(state.deletions.values()),
                List.copyOf(state.closures),
                state.clockMs,
                state.recoveryCount,
                state.limitsVersion));
        if (state.recoveryCount > 0 || state.recovery.copyTimeMs > 0 || !state.recovery.unnamedMailboxIds.isEmpty()) {
            addItem(SnapshotItem.Recovery.of(state.recovery));
        }
        state.codes.listCodes().forEach(code -> addItem(new SnapshotItem.Code(code)));
        state.history.listImages().forEach(image -> addItem(new SnapshotItem.History(image)));
        state.deletionNotices.values().forEach(notice -> addItem(new SnapshotItem.Notice(notice)));
        state.reservations
                .values()
                .forEach(reservation -> capture(reservation.mailbox(), reservation.header(), null, null));
        state.departures
                .values()
                .forEach(departure -> capture(departure.mailbox(), null, departure.reservationId(), null));
        for (SuspendedCopy copy : state.recovery.suspendedCopies.values()) {
            copy.mailbox().snapshotNumber = state.snapshotNumber;
            capture(copy.mailbox(), null, null, null);
            addItem(new SnapshotItem.Suspension(copy.hasNewMessages()));
        }
    }

    @Override
    public @Nullable Slice readChunk() {
        chunk.truncate(0);
        for (int sourceCount = 0;
                chunk.getSize() < chunkBytes
                        && (sourceCount < MAX_SOURCES_PER_CHUNK || chunk.getSize() == 0)
                        && (!captured.isEmpty() || nextMailboxIndex < mailboxIds.length); ) {
            if (captured.isEmpty()) {
                if (nextMailboxIndex % Prefetcher.BATCH_SIZE == 0) {
                    prefetchMailboxes();
                }
                Mailbox mailbox = state.findMailbox(mailboxIds[nextMailboxIndex++]);
                if (mailbox != null && markCaptured(mailbox)) {
                    capture(mailbox, null, null, chunk);
                    sourceCount++;
                }
            } else if (!captured.getFirst().writeNext(chunk)) {
                captured.removeFirst();
                sourceCount++;
            }
        }
        capturedBytes = captured.isEmpty() ? 0 : capturedBytes;
        recordDiscardedBytes(0);
        return chunk.getSize() == 0 ? null : Slice.of(chunk.toByteArray());
    }

    @Override
    public void close() {
        state.openSnapshot = null;
        state.store.setPinned(false);
        state.heap.setSnapshotBytes(0);
    }

    /** Keeps {@code byteCount} bytes that have left the state in the node's account, because captured items may refer to them. */
    void recordDiscardedBytes(long byteCount) {
        retainedBytes = Math.min(retainedBytes + byteCount, capturedBytes);
        state.heap.setSnapshotBytes(retainedBytes);
    }

    private void prefetchMailboxes() {
        int count = Math.min(Prefetcher.BATCH_SIZE, mailboxIds.length - nextMailboxIndex);
        @Nullable Mailbox[] mailboxes = new Mailbox[count];
        state.findAllForUpdate(
                Arrays.copyOfRange(mailboxIds, nextMailboxIndex, nextMailboxIndex + count), count, mailboxes);
    }

    void prefetchUncaptured(@Nullable Mailbox[] mailboxes, int count) {
        @Nullable Mailbox[] uncaptured = new Mailbox[count];
        int uncapturedCount = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox != null && mailbox.snapshotNumber != state.snapshotNumber) {
                uncaptured[uncapturedCount++] = mailbox;
            }
        }
        if (uncapturedCount > 0) {
            prefetcher.prefetchForSnapshot(state.store, uncaptured, uncapturedCount);
        }
    }

    void captureMailbox(Mailbox mailbox) {
        if (markCaptured(mailbox)) {
            capture(mailbox, null, null, null);
        }
    }

    /** Returns false if the snapshot already has the mailbox. */
    private boolean markCaptured(Mailbox mailbox) {
        boolean isNew = mailbox.snapshotNumber != state.snapshotNumber;
        mailbox.snapshotNumber = state.snapshotNumber;
        return isNew;
    }

    /** A small mailbox goes straight to {@code output}, if that is not null. Nothing may be queued in that case. */
    private void capture(
            Mailbox mailbox,
            Reservation.@Nullable Header reservation,
            @Nullable Long departureReservationId,
            @Nullable ByteWriter output) {
        // A small mailbox is encoded at once, so that the collector copies one array instead of dozens of objects.
        Inbox inbox = mailbox.inbox;
        long byteCount = MailboxWriter.estimateBulkBytes(mailbox)
                + MailboxWriter.estimateRemainderBytes(mailbox)
                + mailboxWriter.estimateNewCodeBytes(mailbox);
        boolean isSmall = byteCount - inbox.getByteCount() < MAX_SMALL_MAILBOX_BYTES && mailbox.diagnostics == null;
        boolean includesEvents = isSmall && byteCount < MAX_SMALL_MAILBOX_BYTES;
        capturedBytes += isSmall ? 0 : byteCount - inbox.getByteCount();
        encodedItems = !isSmall ? null : output == null ? earlyItems : output;
        addItem(new SnapshotItem.Begin(mailbox.id, mailbox.name, reservation, departureReservationId));
        mailboxWriter.writeBulk(mailbox);
        mailboxWriter.writeRemainder(mailbox);
        if (includesEvents && inbox.getByteCount() > 0) {
            addItem(new SnapshotItem.Part(
                    MailboxPart.Events.readEvents(inbox, inbox.getFirstOffset(), MAX_SMALL_MAILBOX_BYTES)));
        }
        encodedItems = null;
        if (earlyItems.getSize() > 0) {
            byte[] encoded = earlyItems.toByteArray();
            earlyItems.truncate(0);
            captured.add(target -> {
                target.writeRaw(encoded, 0, encoded.length);
                return false;
            });
        }
        if (!includesEvents && inbox.getByteCount() > 0) {
            captured.add(new EventSource(inbox.createView()));
        }
    }

    private void addItem(SnapshotItem item) {
        if (encodedItems != null) {
            SnapshotItem.CODEC.write(encodedItems, item);
            return;
        }
        captured.add(target -> {
            int previousSize = target.getSize();
            SnapshotItem.CODEC.write(target, item);
            capturedBytes = Math.max(0, capturedBytes - (target.getSize() - previousSize));
            return false;
        });
    }

    private final class EventSource implements ItemSource {
        private final Inbox view;
        private long offset;

        EventSource(Inbox view) {
            this.view = view;
            offset = view.getFirstOffset();
        }

        @Override
        public boolean writeNext(ByteWriter target) {
            MailboxPart.Events events = MailboxPart.Events.readEvents(view, offset, chunkBytes - target.getSize());
            SnapshotItem.CODEC.write(target, new SnapshotItem.Part(events));
            offset = events.nextOffset();
            return offset < view.getNextOffset();
        }
    }
}
