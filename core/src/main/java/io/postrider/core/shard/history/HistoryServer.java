package io.postrider.core.shard.history;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.history.state.ShardHistory;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.HistoryScan;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The leader's service for history: it reads that of its mailboxes, and answers for the events that others have left here. */
public final class HistoryServer {
    private static final int CHUNKS_PER_PAGE = 4;
    private static final int MAX_READ_COUNT = 32;
    private static final int HEAP_RETRY_DELAY_MS = 5;

    /** Exceeds a failover, and the time for which the shard's leader waits for its peers. */
    private static final int SHARD_TIMEOUT_MS = 6000;

    /** A caller whose request was answered as pending returns within a round trip. */
    private static final int RESULT_LIFETIME_MS = 3000;

    private final Leadership leadership;
    private final LongConsumer onReadFinished;
    private final Map<Long, Read> readsByToken = new HashMap<>();
    private final LinkedHashSet<Long> waitingMailboxIds = new LinkedHashSet<>();

    private static final class Read {
        final long mailboxId;
        final HistoryQuery query;
        Cancellable expiry = Cancellable.NONE;

        OperationResult.@Nullable HistoryPage page;

        Read(long mailboxId, HistoryQuery query) {
            this.mailboxId = mailboxId;
            this.query = query;
        }
    }

    /** {@code onReadFinished} gets the id of a mailbox whose waiting reads should be evaluated again. */
    public HistoryServer(Leadership leadership, LongConsumer onReadFinished) {
        this.leadership = leadership;
        this.onReadFinished = onReadFinished;
        var _ = new TrimSender(leadership);
    }

    public void close() {
        leadership.state.history.setTrimListener(null);
    }

    public boolean hasRead(long token, long mailboxId, HistoryQuery query) {
        Read read = readsByToken.get(token);
        return read != null && read.mailboxId == mailboxId && read.query.equals(query);
    }

    /** Starts to read a page, and returns its token, or 0 if it must wait for other reads. */
    public long startRead(Mailbox mailbox, RetainedHistory history, Operation.ReadMessages operation) {
        HistoryQuery query = operation.query();
        if (readsByToken.size() >= MAX_READ_COUNT) {
            waitingMailboxIds.add(mailbox.id);
            return 0;
        }
        long token = leadership.context.loop().getRandom().nextLong(1, Long.MAX_VALUE);
        Read read = new Read(mailbox.id, query);
        readsByToken.put(token, read);
        int maxBytes = CHUNKS_PER_PAGE * leadership.context.settings().chunkBytes();
        PageRead pageRead =
                new PageRead(mailbox, history.createView(mailbox, leadership.clock.getNowMs()), query, maxBytes);
        pageRead.start(mailbox.id, this::scanShard, operation.silentShardIds(), () -> {
            read.page = pageRead.buildPage(mailbox.readerOffsets.toReaderOffset(history.getFirstOffset()));
            read.expiry = leadership.schedule(RESULT_LIFETIME_MS, () -> endRead(token));
            leadership.execute(() -> onReadFinished.accept(mailbox.id));
        });
        return token;
    }

    /** Returns null until the read with {@code token} is finished. */
    public @Nullable OperationResult findPage(long token) {
        Read read = readsByToken.get(token);
        return read == null ? null : read.page;
    }

    /** Forgets a finished read. */
    public void endRead(long token) {
        Objects.requireNonNull(readsByToken.remove(token)).expiry.cancel();
        if (!waitingMailboxIds.isEmpty()) {
            long mailboxId = waitingMailboxIds.removeFirst();
            leadership.execute(() -> onReadFinished.accept(mailboxId));
        }
    }

    /** A leader that has been replaced could lack the events that a mailbox has archived under its successor. */
    public void onScan(DataRequest.ScanHistory request, Consumer<Response> responder) {
        leadership.log.confirmLeadership(() -> scanShard(
                leadership.state.shardId,
                request.scan(),
                excerpt -> responder.accept(new DataResponse.Scanned(excerpt))));
    }

    public void onBulkScan(DataRequest.ScanHistoryInBulk request, Consumer<Response> responder) {
        leadership.log.confirmLeadership(() -> scanInBulk(
                leadership.state.shardId,
                request.scan(),
                result -> responder.accept(new DataResponse.BulkScanned(result))));
    }

    public void scanInBulk(int shardId, BulkScan scan, Consumer<BulkScan.Result> callback) {
        if (shardId == leadership.state.shardId) {
            scanArchive(scan, callback);
            return;
        }
        callShard(
                leadership,
                shardId,
                new DataRequest.ScanHistoryInBulk(scan),
                SHARD_TIMEOUT_MS,
                response -> callback.accept(
                        response instanceof DataResponse.BulkScanned scanned
                                ? scanned.result()
                                : BulkScan.Result.UNREACHABLE));
    }

    /** Waits for space in the heap. The last run can exceed the scan's limit by one message, and growing buffers hold each run twice. */
    private void scanArchive(BulkScan scan, Consumer<BulkScan.Result> callback) {
        HeapBudget budget = leadership.growth.budget;
        long byteCount = 2 * (scan.maxBytes() + leadership.context.getLimits().maxMessageBytes());
        if (!budget.tryReserveScan(byteCount)) {
            int delayMs = leadership.context.loop().getRandom().nextInt(1, 2 * HEAP_RETRY_DELAY_MS);
            leadership.schedule(delayMs, () -> scanArchive(scan, callback));
            return;
        }
        ShardHistory history = leadership.state.history;
        history.getArchive().scanInBulk(scan, result -> {
            // The shard's next scan must not take the space before those that wait.
            leadership
                    .context
                    .loop()
                    .schedule(HEAP_RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> budget.releaseScan(byteCount));
            leadership.execute(
                    () -> callback.accept(history.formerOwners.locateRuns(result, leadership.context.node())));
        });
    }

    static void callShard(
            Leadership leadership, int shardId, Request request, int timeoutMs, Consumer<Response> callback) {
        CancellableSlot timeout = new CancellableSlot();
        Cancellable call = leadership.callShard(shardId, request, response -> {
            timeout.cancel();
            callback.accept(response);
        });
        timeout.setStep(leadership.schedule(timeoutMs, () -> {
            call.cancel();
            callback.accept(new Failure(
                    ErrorCode.TIMEOUT, "shard " + shardId + " did not respond within " + timeoutMs + " ms"));
        }));
    }

    private void scanShard(int shardId, HistoryScan scan, Consumer<Excerpt> callback) {
        if (shardId == leadership.state.shardId) {
            leadership.state.history.getArchive().scanEvents(scan, excerpt -> {
                if (!leadership.hasEnded()) {
                    callback.accept(excerpt);
                }
            });
            return;
        }
        callShard(
                leadership,
                shardId,
                new DataRequest.ScanHistory(scan),
                SHARD_TIMEOUT_MS,
                response -> callback.accept(
                        response instanceof DataResponse.Scanned scanned
                                ? scanned.excerpt()
                                : Excerpt.createEmpty(scan.query(), true)));
    }
}
