package io.postrider.core.heap;

import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The account of a node's heap, which decides what may grow. It is thread-safe. Every replica charges its state, so the account
 * needs no garbage collection. Only leaders consult it, before they propose, so it never affects how a log entry applies.
 */
public final class HeapBudget {
    /** A reference in an inbox, whose array is at least half full. */
    public static final int EVENT_BYTES = 16;

    /** A result of at most this size never waits for other responses, and does not count as one. */
    public static final int MAX_SMALL_RESPONSE_BYTES = 16 << 10;

    /** Larger responses have their own quota, so that the slow download of a briefcase delays no subscriber. */
    private static final int MAX_ORDINARY_RESPONSE_BYTES = 16 << 20;

    /** No shortage limits a backlog of this many events. */
    public static final long MIN_BACKLOG_COUNT = 16;

    private static final long MIN_COMMIT_WINDOW_BYTES = 64 << 10;

    /** A replica holds a log entry, its decoded commit, and parts that are in transit or cached. */
    private static final int RESULT_COPY_COUNT = 3;

    private static final int MAX_REPLICA_PERCENT = 80;

    /** The retained events of all replicas. */
    public final SharedQuota backlogs = new SharedQuota();

    /** The outboxes of the mailboxes that this node leads. */
    public final SharedQuota outboxes = new SharedQuota();

    /** Their dead letters, which do not drain and so must not use up the space of outboxes. */
    public final SharedQuota deadLetters = new SharedQuota();

    /** The results above {@link #getLargeResultBytes}, from their admission until their commits apply, and such entries of other leaders. */
    public final SharedQuota largeResults = new SharedQuota();

    /** The batches that wait for the logs of the shards that this node leads. */
    public final SharedQuota queuedAppends = new SharedQuota();

    /** The messages that sinks are posting. */
    public final OriginQuota postedMessages;

    /** Their JSON trees. A post waits for one while it holds its message, so they cannot share a quota. */
    public final OriginQuota postedTrees;

    public final CatchUpOrder catchUpOrder = new CatchUpOrder(this);

    private final AtomicLong ordinaryResponseBytes = new AtomicLong();
    private final AtomicLong bulkResponseBytes = new AtomicLong();
    private final AtomicLong movingBytes = new AtomicLong();
    private final AtomicLong oversizedMovingBytes = new AtomicLong();
    private final AtomicLong refusalCount = new AtomicLong();
    private final AtomicLong requestBytes = new AtomicLong();
    private final AtomicLong scanBytes = new AtomicLong();
    private final AtomicLong stateBytes = new AtomicLong();
    private final long maxHeapBytes;
    private final LongSupplier otherBytesSupplier;

    private volatile long minUsedBytes;

    /** {@code otherBytesSupplier} returns the long-lived data that belongs to no replica. It is called often. */
    public HeapBudget(long maxHeapBytes, LongSupplier otherBytesSupplier) {
        this.maxHeapBytes = maxHeapBytes;
        this.otherBytesSupplier = otherBytesSupplier;
        postedMessages = new OriginQuota(this, maxHeapBytes / 32, maxHeapBytes / 16);
        postedTrees = new OriginQuota(this, maxHeapBytes / 32, maxHeapBytes / 4);
    }

    public static HeapBudget createUnlimited() {
        return new HeapBudget(HeapUsage.UNLIMITED.maxBytes(), () -> 0);
    }

    void addStateBytes(long byteCount) {
        stateBytes.addAndGet(byteCount);
    }

    /** Returns the sum of all {@link HeapCharge}s. */
    public long getStateBytes() {
        return stateBytes.get();
    }

    /** Stands in for the replicas that a restarted node has not loaded yet. */
    public void setMinUsedBytes(long byteCount) {
        minUsedBytes = byteCount;
    }

    /** Returns the size of all long-lived data. */
    public long getUsedBytes() {
        return Math.max(minUsedBytes, otherBytesSupplier.getAsLong() + stateBytes.get() + backlogs.getUsedBytes());
    }

    public HeapUsage getUsage() {
        return new HeapUsage(getUsedBytes(), maxHeapBytes);
    }

    /** Returns the long-lived data that the node can add below {@code level}. It is negative above that level. */
    public long getFreeBytes(HeapLevel level) {
        return level.computeLimitBytes(maxHeapBytes) - getUsedBytes();
    }

    /** Returns null unless the heap is too full for new mailboxes and groups. */
    public @Nullable Failure checkSpace() {
        return getFreeBytes(HeapLevel.CREATION) >= 0
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED, "the node's heap " + describeUsage(getUsage(), HeapLevel.CREATION));
    }

    /**
     * Sets {@code charge} to {@code byteCount} for a new replica and returns null, or returns the reason for a refusal. The replica must
     * restrict no other mailbox, or leave this node no fuller than its leader's, so that a lost machine can always be replaced.
     */
    public synchronized @Nullable String reserveReplica(HeapCharge charge, long byteCount, HeapUsage leaderUsage) {
        HeapUsage usage = new HeapUsage(getUsedBytes() - charge.getBytes(), maxHeapBytes);
        HeapUsage newUsage = new HeapUsage(usage.usedBytes() + byteCount, maxHeapBytes);
        long maxPercent = Math.min(MAX_REPLICA_PERCENT, 100 * leaderUsage.usedBytes() / leaderUsage.maxBytes() + 2);
        if (byteCount > HeapLevel.GROWTH.computeShareBytes(newUsage)
                && newUsage.usedBytes() > maxHeapBytes / 100 * maxPercent) {
            return "the replica needs " + Math.ceilDiv(byteCount, 1 << 20) + " MiB, but that node's heap "
                    + describeUsage(usage, HeapLevel.GROWTH);
        }
        charge.setBytes(byteCount);
        return null;
    }

    public static String describeUsage(HeapUsage usage, HeapLevel level) {
        return "holds " + (usage.usedBytes() >> 20) + " MiB of live data; the limit is "
                + (level.computeLimitBytes(usage.maxBytes()) >> 20) + " MiB";
    }

    /**
     * Returns null if the briefcase is small enough for four copies, and otherwise the reason. A leader held that many while
     * a handler rewrote every key, and three during a move or a read. See journal/design/heap-budget.md.
     */
    public @Nullable String checkBriefcaseSize(long previousByteCount, long byteCount) {
        long maxBytes = maxHeapBytes / 8;
        return byteCount > Math.max(previousByteCount, maxBytes)
                ? "briefcase cannot grow to " + byteCount + " bytes: the limit on this node is " + maxBytes
                        + " bytes, an eighth of its heap"
                : null;
    }

    /** Returns null if one collection of timers, channels or subscriptions may have {@code byteCount} bytes, and otherwise the reason. */
    public @Nullable String checkCollectionSize(long byteCount) {
        return byteCount > getMaxStateBytes()
                ? "the limit on this node is " + getMaxStateBytes() + " bytes, a fifth of its heap"
                : null;
    }

    /** Returns the space for further requests, results and responses. */
    private long getFreeTransientBytes() {
        return getFreeBytes(HeapLevel.TRANSIENT)
                - requestBytes.get()
                - scanBytes.get()
                - queuedAppends.getUsedBytes()
                - ordinaryResponseBytes.get()
                - bulkResponseBytes.get();
    }

    /** Returns whether the heap can hold {@code byteCount} more bytes for a short time. */
    public boolean hasTransientSpace(long byteCount) {
        return byteCount <= getFreeTransientBytes() - RESULT_COPY_COUNT * largeResults.getUsedBytes();
    }

    /** Counts the heap of HTTP requests. A negative {@code byteCount} releases it. */
    public void addRequestBytes(long byteCount) {
        requestBytes.addAndGet(byteCount);
    }

    /** Returns the size of the large results that the heap can commit together. */
    public long getResultSpaceBytes() {
        return Math.max(0, getFreeTransientBytes()) / RESULT_COPY_COUNT;
    }

    /** Counts the refusal of a value of {@code byteCount} bytes, unless it is too large even for an empty heap. */
    public void recordRefusal(long byteCount) {
        if (byteCount <= getMaxStateBytes()) {
            refusalCount.incrementAndGet();
        }
    }

    public long getRefusalCount() {
        return refusalCount.get();
    }

    /**
     * Returns the number of retained events above which a mailbox must refuse messages. Outboxes get more, so that
     * outside senders stop first and a cycle of mailboxes can drain.
     */
    public long getMaxBacklogCount(boolean isForOutbox) {
        // Backlogs stay below the level that would pause the handlers that drain them.
        long backlogLimitBytes = Math.clamp(
                getFreeBytes(HeapLevel.GROWTH) + backlogs.getUsedBytes(), maxHeapBytes / 32, getMaxStateBytes());
        long limitBytes = isForOutbox ? backlogLimitBytes / 8 * 9 : backlogLimitBytes;
        return Math.max(MIN_BACKLOG_COUNT, backlogs.computeShareBytes(limitBytes) / EVENT_BYTES);
    }

    /** Returns the size below which the stages, or the backlogs, of one shard are too small to be the cause of a shortage. */
    public long getMinQueueBytes() {
        return maxHeapBytes / 64;
    }

    /** The limit leaves space for the copies in send buffers, and for the outboxes of the shards that this node follows. */
    public long getMaxOutboxBytes() {
        return outboxes.computeShareBytes(maxHeapBytes / 32);
    }

    /** Returns the size above which the dead letters of one group must not grow. */
    public long getMaxDeadLetterBytes() {
        return deadLetters.computeShareBytes(maxHeapBytes / 32);
    }

    /** Returns the size of a shard's unapplied commits above which its handlers wait for the log. */
    public long getCommitWindowBytes() {
        return Math.max(MIN_COMMIT_WINDOW_BYTES, maxHeapBytes / 128);
    }

    /** Bounds an estimate, so that one large commit does not pause the other groups of its shard. */
    public long getMaxConcurrentGrowthBytes() {
        return maxHeapBytes / 10;
    }

    /** Returns the size of results at which a batch ends. A single result above it needs {@link #tryReserveLargeResult}. */
    public long getLargeResultBytes() {
        return getCommitWindowBytes() / 2;
    }

    /**
     * Adds {@code byteCount} to {@link #largeResults}, or returns false if earlier results must apply first. They need not if
     * the sum is at most {@code maxTotalBytes}.
     */
    public synchronized boolean tryReserveLargeResult(long byteCount, long maxTotalBytes) {
        if (largeResults.getUsedBytes() > Math.max(getCommitWindowBytes(), maxTotalBytes - byteCount)) {
            return false;
        }
        largeResults.addUsedBytes(byteCount);
        return true;
    }

    /** Like {@link #tryReserveLargeResult}, for a log entry that another node has proposed. Returns null instead of false. */
    public @Nullable Cancellable tryReserveEntry(long byteCount) {
        if (byteCount <= getLargeResultBytes()) {
            return Cancellable.NONE;
        }
        return tryReserveLargeResult(byteCount, getResultSpaceBytes())
                ? () -> largeResults.addUsedBytes(-byteCount)
                : null;
    }

    /** Counts a response from its creation until the socket has taken it. A negative {@code byteCount} releases it. */
    public void addResponseBytes(long byteCount) {
        if (Math.abs(byteCount) > MAX_SMALL_RESPONSE_BYTES) {
            getResponseCounter(Math.abs(byteCount)).addAndGet(byteCount);
        }
    }

    public boolean hasResponseSpace(long byteCount) {
        if (byteCount <= MAX_SMALL_RESPONSE_BYTES) {
            return true;
        }
        long usedBytes = getResponseCounter(byteCount).get();
        return usedBytes == 0 || (usedBytes < maxHeapBytes / 16 && hasTransientSpace(byteCount));
    }

    /** Pages shrink before any response must wait, so that slow readers with backlogs do not use up the quota. */
    public int limitPageBytes(int byteCount) {
        return ordinaryResponseBytes.get() < maxHeapBytes / 32
                ? byteCount
                : Math.min(byteCount, MAX_SMALL_RESPONSE_BYTES / 2);
    }

    private AtomicLong getResponseCounter(long byteCount) {
        return byteCount <= MAX_ORDINARY_RESPONSE_BYTES ? ordinaryResponseBytes : bulkResponseBytes;
    }

    /** Returns false if a replay's scan of the history must wait for others. */
    public synchronized boolean tryReserveScan(long byteCount) {
        long usedBytes = scanBytes.get();
        if (usedBytes > 0 && (usedBytes + byteCount > maxHeapBytes / 16 || !hasTransientSpace(byteCount))) {
            return false;
        }
        scanBytes.addAndGet(byteCount);
        return true;
    }

    public void releaseScan(long byteCount) {
        scanBytes.addAndGet(-byteCount);
    }

    /** Returns false if the move must wait, because a node may hold both the source's and the destination's copy. */
    public boolean tryReserveMove(long byteCount) {
        long maxBytes = getMaxMovingBytes();
        return selectMoveCounter(byteCount)
                        .getAndUpdate(usedBytes -> usedBytes <= maxBytes ? usedBytes + byteCount : usedBytes)
                <= maxBytes;
    }

    public void releaseMove(long byteCount) {
        selectMoveCounter(byteCount).addAndGet(-byteCount);
    }

    /** A move that exceeds the quota by itself is counted separately, so that it does not block smaller moves. */
    private AtomicLong selectMoveCounter(long byteCount) {
        return byteCount > getMaxMovingBytes() ? oversizedMovingBytes : movingBytes;
    }

    /** Returns by how much a mailbox may outgrow the heap that its destination has reserved, and still depart. */
    public long getMaxUnreservedMoveBytes() {
        return maxHeapBytes / 256;
    }

    public long getMaxMovingStageBytes() {
        return maxHeapBytes / 16;
    }

    private long getMaxMovingBytes() {
        return maxHeapBytes / 32;
    }

    /** Returns the size of the batches that may wait for the log of one shard. It shrinks while the node's queues are full. */
    public long getMaxQueuedAppendBytes() {
        long maxTotalBytes = maxHeapBytes / 8;
        return Math.clamp(
                queuedAppends.getUsedBytes() > maxTotalBytes || !hasTransientSpace(0)
                        ? maxHeapBytes / 128
                        : maxTotalBytes,
                2 << 20,
                32 << 20);
    }

    /** Only a raised {@code maxMessageBytes} can exceed it. */
    public long getMaxMessageBytes() {
        return Math.max(Limits.DEFAULT.maxMessageBytes(), maxHeapBytes / 32);
    }

    /** Returns the limit of the code and params of one mailbox. */
    public long getMaxDefinitionBytes() {
        return maxHeapBytes / 16;
    }

    private long getMaxStateBytes() {
        return maxHeapBytes / 5;
    }
}
