package io.postrider.core.shard.move;

import io.postrider.core.mailbox.ChangeTracker;
import io.postrider.core.mailbox.HeapAccount;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.TcpSlowStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a mailbox to its reservation: all of it at first, and in each later round what has changed. */
final class MailboxTransfer implements MoveLink.Flow {
    /** Bounds the chunks that do not wait for the window of the link. */
    private static final int MAX_URGENT_CHUNKS = 6;

    private static final long RETRY_DELAY_MS = 100;
    private static final long MAX_PRE_COPIED_OUTBOX_BYTES = 2 << 20;

    /** A quarter of a disk's reserve. A new leader sends the whole backlog again, which could use up all of it. */
    private static final long MAX_RESERVE_BYTES = 256 << 20;

    private final Leadership leadership;
    private final MoveLink link;
    private final Mailbox mailbox;
    private final int destinationShardId;
    private final long reservationId;
    private final int chunkBytes;
    private final ArrayDeque<MailboxPart> parts = new ArrayDeque<>();
    /** For each header in {@link #parts}, the large code that it omits. */
    private final ArrayDeque<List<GroupCode>> headerCodes = new ArrayDeque<>();

    private final ArrayDeque<SentChunk> unconfirmed = new ArrayDeque<>();
    private Runnable onRoundCopied = () -> {};
    private @Nullable Consumer<Failure> onRefused;
    private long streamId;
    private int nextChunkIndex;
    private long copiedOffset;
    private long copiedOutboxBytes;
    private long roundEndOffset;
    private long roundBytes;
    private long creditBytes;
    /** The heap that the destination has been asked to reserve. */
    private long reservedHeapBytes;

    private boolean hasUnsentData;
    private long lastProgressMs;

    private static final class SentChunk {
        final DataRequest.CopyChunk request;
        /** Null after the destination refused the chunk because an earlier one was missing. */
        @Nullable
        Cancellable call;

        SentChunk(DataRequest.CopyChunk request) {
            this.request = request;
        }
    }

    MailboxTransfer(
            Leadership leadership,
            MoveLink link,
            Mailbox mailbox,
            int destinationShardId,
            long reservationId,
            long reservedHeapBytes) {
        this.reservedHeapBytes = reservedHeapBytes;
        this.leadership = leadership;
        this.link = link;
        this.mailbox = mailbox;
        this.destinationShardId = destinationShardId;
        this.reservationId = reservationId;
        streamId = leadership.getFirstStreamId();
        chunkBytes = leadership.context.settings().chunkBytes();
        lastProgressMs = leadership.getMonotonicMs();
    }

    boolean isBusy() {
        return hasUnsentData || !unconfirmed.isEmpty();
    }

    long getLastProgressMs() {
        return hasUnsentData && unconfirmed.isEmpty() ? link.getLastProgressMs() : lastProgressMs;
    }

    /** Exempts {@code byteCount} bytes from the window, because the copy of a busy mailbox must outrun its new messages. */
    void addCredit(long byteCount) {
        creditBytes = Math.min(creditBytes + byteCount, (long) MAX_URGENT_CHUNKS * chunkBytes);
    }

    long estimateRemainingBytes() {
        if (mailbox.changeTracker == null) {
            return MailboxWriter.estimateBulkBytes(mailbox) + mailbox.getUndeliveredBytes();
        }
        return mailbox.changeTracker.estimateBytes() + mailbox.inbox.estimateBytesFrom(copiedOffset);
    }

    /** Returns whether the outbox has outgrown the TCP window that the rounds so far have opened for it. */
    boolean hasOutboxOutgrownWindow() {
        long outboxBytes = mailbox.getUndeliveredBytes();
        return outboxBytes > TcpSlowStart.INITIAL_WINDOW_BYTES + 2 * copiedOutboxBytes
                && outboxBytes <= MAX_PRE_COPIED_OUTBOX_BYTES;
    }

    /** Returns whether the destination must agree to a larger size, which it does in a round, before the mailbox may depart. */
    boolean hasOutgrownReservation() {
        return HeapAccount.measureArrival(mailbox) - reservedHeapBytes
                > reservedHeapBytes / 16 + leadership.growth.budget.getMaxUnreservedMoveBytes();
    }

    /** Copies the current state of the mailbox, which keeps serving. */
    void copyRound(Runnable onCopied, Consumer<Failure> onFailure) {
        MailboxWriter writer = captureChanges();
        if (hasOutboxOutgrownWindow()) {
            // The remainder replaces this copy, which only widens the connection's TCP window to fit it.
            writer.writeOutbox(mailbox);
            copiedOutboxBytes = mailbox.getUndeliveredBytes();
        }
        onRefused = onFailure;
        startRound(mailbox.inbox.getNextOffset(), onCopied);
    }

    /** Frees the destination's copy with an empty first chunk of a new stream. The next round copies everything. */
    void discardCopy(Runnable onDiscarded, Consumer<Failure> onFailure) {
        beginStream();
        mailbox.changeTracker = null;
        copiedOutboxBytes = 0;
        reservedHeapBytes = 0;
        onRefused = onFailure;
        startRound(0, onDiscarded);
    }

    /** Completes the copy of the departed mailbox. This cannot fail, and is retried until the mailbox has arrived. */
    void copyRemainder(Runnable onArrived) {
        captureChanges().writeRemainder(mailbox);
        mailbox.changeTracker = null;
        onRefused = null;
        startRound(mailbox.inbox.getNextOffset(), onArrived);
    }

    void cancel() {
        confirmChunks(Integer.MAX_VALUE);
        hasUnsentData = false;
        mailbox.changeTracker = null;
    }

    private void restartStream() {
        beginStream();
        copyRemainder(onRoundCopied);
    }

    private void beginStream() {
        streamId++;
        nextChunkIndex = 0;
        copiedOffset = 0;
        parts.clear();
        headerCodes.clear();
    }

    private MailboxWriter captureChanges() {
        reservedHeapBytes = HeapAccount.measureArrival(mailbox);
        List<GroupCode> codes = new ArrayList<>();
        headerCodes.add(codes);
        MailboxWriter writer = new MailboxWriter(
                link.getChunkBytes(),
                parts::add,
                definition -> definition.code().isLarge() && codes.add(definition.code()));
        if (mailbox.changeTracker == null) {
            writer.writeBulk(mailbox);
            mailbox.changeTracker = new ChangeTracker();
        } else {
            mailbox.changeTracker.writeChanges(mailbox, writer);
        }
        return writer;
    }

    private void startRound(long endOffset, Runnable onCopied) {
        onRoundCopied = onCopied;
        roundEndOffset = endOffset;
        roundBytes = 0;
        hasUnsentData = true;
        sendChunks();
    }

    /** Senders wait for a departed mailbox, so its remainder is not background work. */
    private void sendChunks() {
        while (hasUnsentData
                && unconfirmed.size() < MAX_URGENT_CHUNKS
                && (onRefused == null || creditBytes >= link.getChunkBytes())) {
            int byteCount = sendChunk(onRefused == null ? chunkBytes : (int) Math.min(creditBytes, chunkBytes));
            creditBytes = Math.max(0, creditBytes - byteCount);
        }
        if (hasUnsentData && onRefused != null) {
            link.addFlow(this);
        }
    }

    @Override
    public boolean sendNext() {
        if (hasUnsentData && onRefused != null) {
            sendChunk(link.getChunkBytes());
        }
        return hasUnsentData && onRefused != null;
    }

    /** Returns the size of the chunk. */
    private int sendChunk(int targetBytes) {
        if (unconfirmed.isEmpty()) {
            lastProgressMs = leadership.getMonotonicMs();
        }
        List<GroupCode> codes = new ArrayList<>();
        Slice content = encodeChunk(targetBytes, codes);
        roundBytes += content.length();
        hasUnsentData = !parts.isEmpty() || copiedOffset < roundEndOffset;
        SentChunk chunk = new SentChunk(new DataRequest.CopyChunk(
                mailbox.id,
                reservationId,
                streamId,
                nextChunkIndex++,
                onRefused == null && !hasUnsentData,
                content,
                codes,
                onRefused == null && roundBytes <= MAX_RESERVE_BYTES,
                onRefused == null,
                onRefused == null && !hasUnsentData
                        ? leadership.context.getNodeLimits().getRevision()
                        : null,
                reservedHeapBytes));
        unconfirmed.add(chunk);
        send(chunk);
        return content.length();
    }

    /** Adds the code that the chunk needs to {@code codes}. */
    private Slice encodeChunk(int targetBytes, List<GroupCode> codes) {
        ByteWriter chunk = new ByteWriter(1024);
        while (!parts.isEmpty() && chunk.getSize() < targetBytes) {
            if (parts.getFirst() instanceof MailboxPart.Header) {
                codes.addAll(headerCodes.removeFirst());
            }
            MailboxPart.CODEC.write(chunk, parts.removeFirst());
        }
        copiedOffset = Math.max(copiedOffset, mailbox.inbox.getFirstOffset());
        if (chunk.getSize() < targetBytes && copiedOffset < roundEndOffset) {
            MailboxPart.Events events =
                    MailboxPart.Events.readEvents(mailbox.inbox, copiedOffset, targetBytes - chunk.getSize());
            MailboxPart.CODEC.write(chunk, events);
            copiedOffset = events.nextOffset();
        }
        return chunk.toSlice();
    }

    private void send(SentChunk chunk) {
        chunk.call =
                link.sendChunk(chunk.request, chunk.request.parts().length(), response -> onResponse(chunk, response));
    }

    private void onResponse(SentChunk chunk, Response response) {
        chunk.call = null;
        if (response instanceof Failure failure) {
            if (onRefused == null) {
                chunk.call = leadership.schedule(RETRY_DELAY_MS, () -> send(chunk));
            } else {
                onRefused.accept(failure);
            }
        } else if (response instanceof DataResponse.Copied copied && copied.nextChunkIndex() >= 0) {
            onProgress(copied.nextChunkIndex());
        } else if (onRefused == null && response instanceof DataResponse.ReservationLost) {
            cancel();
            new ReservationRestorer(
                            leadership, mailbox, destinationShardId, reservationId, this::restartStream, onRoundCopied)
                    .queryDirectory(null);
        } else if (onRefused == null) {
            // Unless it is lost, the reservation of a departed mailbox ends only with its arrival.
            cancel();
            onRoundCopied.run();
        } else {
            onRefused.accept(new Failure(
                    ErrorCode.MOVE_ABORTED,
                    "destination shard " + destinationShardId + " has no reservation for '" + mailbox.name + "'"));
        }
    }

    private void onProgress(int expectedIndex) {
        confirmChunks(expectedIndex);
        if (!unconfirmed.isEmpty() && unconfirmed.getFirst().call == null) {
            unconfirmed.stream().filter(chunk -> chunk.call == null).forEach(this::send);
        }
        sendChunks();
        if (!isBusy()) {
            onRoundCopied.run();
        }
    }

    private void confirmChunks(int expectedIndex) {
        while (!unconfirmed.isEmpty() && unconfirmed.getFirst().request.chunkIndex() < expectedIndex) {
            Cancellable call = unconfirmed.removeFirst().call;
            if (call != null) {
                call.cancel();
            }
            lastProgressMs = leadership.getMonotonicMs();
        }
    }
}
