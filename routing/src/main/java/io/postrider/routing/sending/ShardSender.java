package io.postrider.routing.sending;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.TcpSlowStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Batches the messages of all channels whose mailboxes are on one shard.
 *
 * <p>A message to an idle shard leaves at once, and so does a full batch. Other batches are paced, because a log entry
 * costs the replicas much the same however small it is. The interval follows the response time, so batches grow when
 * the shard slows down. Channels take turns, and a blocked channel is not in the queue.
 */
final class ShardSender {
    static final int FULL_BATCH_BYTES = 256 << 10;
    private static final int MAX_RUN_BYTES = 64 << 10;
    /** With its headers and the TLS records that enclose it, such a batch fits TCP's initial window. */
    private static final int INITIAL_BATCH_BYTES = TcpSlowStart.INITIAL_WINDOW_BYTES - (2 << 10);

    private static final int MAX_BYTES_IN_FLIGHT = 4 << 20;
    private static final int MAX_PARTIAL_BATCHES_IN_FLIGHT = 8;

    /** See {@link ClientTime}. */
    long lastDeliveryBlockMs;

    private final SendContext context;
    final int shardId;
    private final @Nullable RemoteClock remoteClock;
    private final LeaderClock leaderClock = new LeaderClock();
    private final BacklogOrder backlogs;

    private ArrayDeque<SendChannel> readyChannels = new ArrayDeque<>();
    private final Map<AppendBatch, Integer> bytesByBatch = new LinkedHashMap<>();
    /** An estimate, since a queued channel may have moved or failed. */
    private long readyBytes;

    /** No unsent message of a queued channel has an earlier stamp. */
    private long minReadyStampMs = Long.MAX_VALUE;

    private @Nullable Long wallOffsetMs;

    /** Unlike {@link #minRoundTripNs}, it starts at the first sample, however long. */
    private long baseRoundTripMs;

    private int fullBatchBytes = FULL_BATCH_BYTES;
    private List<Integer> connectingShardIds = List.of();
    private int bytesInFlight;

    private int lastMessageCount;
    private long lastBatchAtNs;
    /** When a batch last left no message behind. */
    private long lastCompleteBatchAtNs;

    private long firstReadyAtNs;
    private long minRoundTripNs;
    private long fillTimeNs = BatchClock.MAX_SATURATED_INTERVAL_NS;
    private long bytesSinceCompleteBatch;
    private boolean urgent;
    private boolean flushScheduled;
    private @Nullable Cancellable timer;
    private long timerDeadlineNs;

    ShardSender(SendContext context, int shardId, @Nullable RemoteClock remoteClock) {
        this.remoteClock = remoteClock;
        this.context = context;
        this.shardId = shardId;
        backlogs = new BacklogOrder(shardId, context.clock.settings.maxBacklogLeadMs());
    }

    /** {@code firstStampMs} is that of the channel's first unsent message. */
    void enqueueChannel(SendChannel channel, long firstStampMs) {
        minReadyStampMs = Math.min(minReadyStampMs, firstStampMs);
        readyChannels.add(channel);
        if (readyChannels.size() == 1) {
            firstReadyAtNs = context.batchClock.getSendTimeNs();
            scheduleFlush();
        }
    }

    void addReadyBytes(int byteCount) {
        readyBytes += byteCount;

        if (readyBytes >= fullBatchBytes) {
            scheduleFlush();
        }
    }

    /** Connects ahead of a mailbox's arrival. Batches start small, so that the first ones fit the window of an idle connection. */
    void prepareForArrival() {
        context.shards.connectToShard(shardId);
        if (isIdle()) {
            fullBatchBytes = INITIAL_BATCH_BYTES;
        }
    }

    /** Exempts the next batch from pacing, for a channel that has already waited. */
    void skipPacing() {
        urgent = true;
        scheduleFlush();
    }

    /** Lets the channels that wait for this unreachable shard find out whether their mailboxes have left it. */
    void verifyLocations() {
        readyChannels.removeIf(channel -> !channel.isQueuedAt(shardId));
        Set<SendChannel> waiting = new LinkedHashSet<>(readyChannels);
        for (AppendBatch batch : List.copyOf(bytesByBatch.keySet())) {
            if (!batch.collectWaitingChannels(waiting)) {
                releaseBatch(batch);
                batch.abandonRuns();
            }
        }
        waiting.forEach(SendChannel::verifyLocation);
    }

    private boolean isIdle() {
        return lastMessageCount == 0 || context.loop.getNanoTime() - lastBatchAtNs > TcpSlowStart.IDLE_NS;
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            context.loop.execute(() -> {
                sendDueBatches();
                flushScheduled = false;
            });
        }
    }

    private void sendDueBatches() {
        long dueNs = context.batchClock.getNextBatchNs(lastCompleteBatchAtNs, minRoundTripNs, fillTimeNs);
        boolean isEarly = isStream() && context.loop.getNanoTime() - dueNs < 0;
        boolean isDue = !isEarly && bytesByBatch.size() < MAX_PARTIAL_BATCHES_IN_FLIGHT;
        while (!readyChannels.isEmpty()
                && bytesInFlight < MAX_BYTES_IN_FLIGHT
                && (isDue || urgent || readyBytes >= fullBatchBytes)) {
            sendBatch();
        }
        if (isEarly && !readyChannels.isEmpty()) {
            startTimer(dueNs + BatchClock.TIMER_DELAY_NS);
        }
    }

    /** A caller that awaits each acknowledgement before its next message is not a stream. */
    private boolean isStream() {
        return lastMessageCount > 1 || bytesByBatch.size() > 1;
    }

    private void startTimer(long deadlineNs) {
        if (timer != null) {
            if (deadlineNs - timerDeadlineNs >= 0) {
                return;
            }
            timer.cancel();
        }
        timerDeadlineNs = deadlineNs;
        long delayNs = Math.max(0, deadlineNs - context.loop.getNanoTime());
        timer = context.loop.schedule(delayNs, TimeUnit.NANOSECONDS, () -> {
            timer = null;
            sendDueBatches();
        });
    }

    private void sendBatch() {
        long nowMs = context.loop.getMonotonicMs();
        long waitMicros = TimeUnit.NANOSECONDS.toMicros(context.loop.getNanoTime() - firstReadyAtNs);
        ByteWriter writer = context.resetBatchWriter();
        AppendBatch batch = new AppendBatch(Math.min(readyChannels.size(), 2048), minReadyStampMs);
        int messageCount = 0;
        // The shard can answer a short first batch while the rest waits for the window to grow.
        boolean isFirstBatch = isIdle();
        int targetBytes = isFirstBatch ? INITIAL_BATCH_BYTES : fullBatchBytes;
        for (int index = 0; !readyChannels.isEmpty() && writer.getSize() < targetBytes; index++) {
            if (index % SendContext.PREFETCH_COUNT == 0) {
                prefetchChannels();
            }
            SendChannel channel = readyChannels.removeFirst();
            if (channel.isQueuedAt(shardId)) {
                int maxBytes = Math.min(MAX_RUN_BYTES, targetBytes - writer.getSize());
                messageCount += channel.hasStampedBacklog()
                        ? writeBacklog(channel, writer, batch, maxBytes)
                        : channel.writeRuns(writer, batch, maxBytes);
            }
        }
        boolean isUrgent = urgent;
        urgent = (urgent || isFirstBatch) && !readyChannels.isEmpty();
        if (readyChannels.isEmpty()) {
            // Storing a reference in an old array costs a memory fence and work for the collector.
            readyChannels = new ArrayDeque<>(2 * batch.getRunCount());
            minReadyStampMs = Long.MAX_VALUE;
            backlogs.clear();
        }
        readyBytes = readyChannels.isEmpty() ? 0 : Math.max(0, readyBytes - writer.getSize());
        if (messageCount == 0) {
            return;
        }
        long sentAtNs = context.loop.getNanoTime();
        lastBatchAtNs = sentAtNs;
        // The leader must not take the remainder of a split batch for a small one, which would wait for the next.
        boolean isRemainder = bytesSinceCompleteBatch > 0 && readyChannels.isEmpty();
        bytesSinceCompleteBatch += writer.getSize();
        if (readyChannels.isEmpty()) {
            // The stream of a mailbox that has just moved here starts with an urgent batch.
            long elapsedNs = isUrgent ? BatchClock.MAX_INTERVAL_NS : sentAtNs - lastCompleteBatchAtNs;
            fillTimeNs = BatchClock.updateFillTimeNs(fillTimeNs, Math.max(0, elapsedNs), bytesSinceCompleteBatch);
            bytesSinceCompleteBatch = 0;
            lastCompleteBatchAtNs = sentAtNs;
        }
        lastMessageCount = messageCount;
        bytesByBatch.put(batch, writer.getSize());
        bytesInFlight += writer.getSize();
        // In slow start, each round trip delivers as much as all earlier ones together.
        fullBatchBytes = Math.min(FULL_BATCH_BYTES, fullBatchBytes + writer.getSize());
        if (isStream() && minRoundTripNs > 0) {
            context.batchClock.recordStreamBatch(minRoundTripNs, fillTimeNs);
        }
        if (!connectingShardIds.isEmpty()) {
            connectingShardIds = connectingShardIds.stream()
                    .filter(id -> !context.shards.isConnectedToShard(id))
                    .toList();
        }
        batch.setCall(context.shards.callShard(
                shardId,
                new DataRequest.Append(
                        writer.toSlice(),
                        waitMicros,
                        isUrgent || isRemainder,
                        connectingShardIds,
                        batch.listRegistrations(),
                        remoteClock == null ? leaderClock.estimateTime(nowMs) : null,
                        createBatchTime(nowMs, batch.blocks),
                        batch.gatewayWaitMs),
                response -> {
                    if (response instanceof DataResponse.Appended appended) {
                        connectingShardIds = appended.destinationShardIds();
                        wallOffsetMs = appended.wallOffsetMs();
                        context.wallOffsetMs = remoteClock == null ? wallOffsetMs : context.wallOffsetMs;
                        long roundTripMs = context.loop.getMonotonicMs() - nowMs + 1;
                        baseRoundTripMs =
                                baseRoundTripMs == 0 ? roundTripMs : Math.min(roundTripMs, baseRoundTripMs + 1);
                        context.clock.setRoundTripMs(baseRoundTripMs);
                        leaderClock.recordTime(appended.time(), Math.ceilDiv(context.loop.getNanoTime(), 1_000_000));
                    }
                    minRoundTripNs =
                            BatchClock.updateRoundTripNs(minRoundTripNs, context.loop.getNanoTime() - sentAtNs);
                    releaseBatch(batch);
                    batch.deliverResponse(context, response);
                }));
    }

    /** Takes the turn of {@code channel}, and returns the number of messages written. */
    private int writeBacklog(SendChannel channel, ByteWriter writer, AppendBatch batch, int maxBytes) {
        int byteCount = backlogs.beginTurn(channel, maxBytes);
        int messageCount = 0;
        if (byteCount == 0) {
            readyChannels.add(channel);
        } else {
            messageCount = channel.writeRuns(writer, batch, byteCount);
        }
        backlogs.endTurn(channel);
        return messageCount;
    }

    private @Nullable ClientTime createBatchTime(long nowMs, List<ClientTime.Block> blocks) {
        blocks.sort(ClientTime.Block.ORDER);
        if (remoteClock != null) {
            return remoteClock.createTime(blocks);
        }
        return context.isStamping() ? createClientTime(context.clock.readTime(nowMs), blocks) : null;
    }

    /** The messages that the loop has yet to get must follow a queued or unacknowledged one, or {@code presentMs}. */
    ClientTime createClientTime(long presentMs, List<ClientTime.Block> blocks) {
        long streamPromiseMs = context.isStamping() ? Math.min(presentMs, findMinStampMs()) : 0;
        List<Long> delayedMailboxIds = new ArrayList<>(0);
        long promiseMs = context.delayedChannels.limitPromise(streamPromiseMs, delayedMailboxIds);
        ClientId client = context.reporter.getId();
        return new ClientTime(
                client == null ? 0 : client.key(),
                presentMs,
                wallOffsetMs == null ? context.wallOffsetMs : wallOffsetMs,
                promiseMs,
                delayedMailboxIds,
                context.clock.recordPromise(promiseMs),
                lastDeliveryBlockMs,
                blocks,
                false,
                context.getSharedPromise());
    }

    /** No queued or unacknowledged message has an earlier stamp. */
    long findMinStampMs() {
        long stampMs = minReadyStampMs;
        if (!bytesByBatch.isEmpty()) {
            for (AppendBatch batch : bytesByBatch.keySet()) {
                stampMs = Math.min(stampMs, batch.minStampMs);
            }
        }
        return stampMs;
    }

    private void prefetchChannels() {
        long sum = 0;
        for (int depth = 0; depth < 3; depth++) {
            Iterator<SendChannel> iterator = readyChannels.iterator();
            for (int count = 0; count < SendContext.PREFETCH_COUNT && iterator.hasNext(); count++) {
                sum += iterator.next().prefetchForRun(depth);
            }
        }
        context.prefetchResult = sum;
    }

    private void releaseBatch(AppendBatch batch) {
        bytesInFlight -= Objects.requireNonNull(bytesByBatch.remove(batch));
        if (!readyChannels.isEmpty()) {
            scheduleFlush();
        }
    }
}
