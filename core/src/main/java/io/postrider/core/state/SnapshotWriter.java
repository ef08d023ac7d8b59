package io.postrider.core.state;

import io.postrider.core.log.StateMachine;
import io.postrider.core.mailbox.Inbox;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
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
    /** Keeps a chunk near 0.5 ms, because a request waits for one at each of its steps. See journal/apply-path.md. */
    private static final int MAX_SOURCES_PER_CHUNK = 96;

    private static final int MAX_SMALL_MAILBOX_BYTES = 1024;

    private final ShardState state;
    private final int chunkBytes;
    private final long[] mailboxIds;
    private final ArrayDeque<ItemSource> captured = new ArrayDeque<>();
    private final MailboxWriter mailboxWriter;
    private final Prefetcher prefetcher = new Prefetcher();
    private int nextMailboxIndex;
    private @Nullable ByteWriter encodedItems;

    private interface ItemSource {
        /** Writes at least one item, and returns whether more remain. */
        boolean writeNext(ByteWriter chunk);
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
                state.recoveryCount));
        state.codes.listCodes().forEach(code -> addItem(new SnapshotItem.Code(code)));
        state.deletionNotices.values().forEach(notice -> addItem(new SnapshotItem.Notice(notice)));
        state.reservations.values().forEach(reservation -> capture(reservation.mailbox(), reservation.header(), null));
        state.departures.values().forEach(departure -> capture(departure.mailbox(), null, departure.reservationId()));
    }

    @Override
    public @Nullable Slice readChunk() {
        ByteWriter chunk = new ByteWriter(Math.min(
                chunkBytes + chunkBytes / 8, 512 * (1 + Math.min(mailboxIds.length, 2 * MAX_SOURCES_PER_CHUNK))));
        int sourceCount = 0;
        while (chunk.getSize() < chunkBytes
                && sourceCount < MAX_SOURCES_PER_CHUNK
                && (!captured.isEmpty() || nextMailboxIndex < mailboxIds.length)) {
            if (captured.isEmpty()) {
                if (nextMailboxIndex % Prefetcher.BATCH_SIZE == 0) {
                    prefetchMailboxes();
                }
                Mailbox mailbox = state.findMailbox(mailboxIds[nextMailboxIndex++]);
                if (mailbox != null) {
                    captureMailbox(mailbox);
                }
            } else if (!captured.getFirst().writeNext(chunk)) {
                captured.removeFirst();
                sourceCount++;
            }
        }
        return chunk.getSize() == 0 ? null : chunk.toSlice();
    }

    @Override
    public void close() {
        state.openSnapshot = null;
        state.store.setPinned(false);
    }

    private void prefetchMailboxes() {
        int count = Math.min(Prefetcher.BATCH_SIZE, mailboxIds.length - nextMailboxIndex);
        @Nullable Mailbox[] mailboxes = new Mailbox[count];
        state.findMailboxes(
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
        prefetcher.prefetchForSnapshot(uncaptured, uncapturedCount);
    }

    void captureMailbox(Mailbox mailbox) {
        if (mailbox.snapshotNumber != state.snapshotNumber) {
            mailbox.snapshotNumber = state.snapshotNumber;
            capture(mailbox, null, null);
        }
    }

    private void capture(
            Mailbox mailbox, Reservation.@Nullable Header reservation, @Nullable Long departureReservationId) {
        // A small mailbox is encoded at once, so that the collector copies one array instead of dozens of objects.
        long byteCount =
                MailboxWriter.estimateBulkBytes(mailbox) - mailbox.inbox.getByteCount() + mailbox.getOutboxBytes();
        ByteWriter encoded = byteCount < MAX_SMALL_MAILBOX_BYTES && mailbox.diagnostics == null
                ? new ByteWriter(256 + (int) byteCount)
                : null;
        encodedItems = encoded;
        addItem(new SnapshotItem.Begin(mailbox.id, mailbox.name, reservation, departureReservationId));
        mailboxWriter.writeBulk(mailbox);
        mailboxWriter.writeRemainder(mailbox);
        encodedItems = null;
        if (encoded != null) {
            captured.add(chunk -> {
                chunk.writeRaw(encoded.getArray(), 0, encoded.getSize());
                return false;
            });
        }
        if (mailbox.inbox.getByteCount() > 0) {
            captured.add(new EventSource(mailbox.inbox.createView()));
        }
    }

    private void addItem(SnapshotItem item) {
        if (encodedItems != null) {
            SnapshotItem.CODEC.write(encodedItems, item);
            return;
        }
        captured.add(chunk -> {
            SnapshotItem.CODEC.write(chunk, item);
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
        public boolean writeNext(ByteWriter chunk) {
            MailboxPart.Events events = view.readEvents(offset, chunkBytes - chunk.getSize());
            SnapshotItem.CODEC.write(chunk, new SnapshotItem.Part(events));
            offset = events.nextOffset();
            return offset < view.getNextOffset();
        }
    }
}
