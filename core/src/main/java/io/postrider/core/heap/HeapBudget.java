package io.postrider.core.heap;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which state may grow on a node, before an exhausted heap halts one replica after another. It is thread-safe.
 * Only leaders consult it, before they propose, so it never affects how a log entry applies.
 */
public final class HeapBudget {
    /** A reference in an inbox, whose array is at least half full. */
    public static final int EVENT_BYTES = 16;

    /** A result of at most this size never waits for other responses, and does not count as one. */
    public static final int MAX_SMALL_RESPONSE_BYTES = 16 << 10;

    /** Larger responses have their own quota, so that the slow download of a briefcase delays no subscriber. */
    private static final int MAX_ORDINARY_RESPONSE_BYTES = 16 << 20;

    private static final long MIN_BACKLOG_COUNT = 16;
    private static final long MIN_COMMIT_WINDOW_BYTES = 64 << 10;
    private static final long UNLIMITED_HEAP_BYTES = 1L << 50;

    /** During a shortage, state may grow only while it is this many times smaller than the remaining allowance. */
    private static final int ALLOWANCE_FACTOR = 8;

    /** The retained events of all replicas. */
    public final SharedQuota backlogs = new SharedQuota();

    /** The briefcases of all replicas, as last measured. */
    public final SharedQuota briefcases = new SharedQuota();

    /** The outboxes of the mailboxes that this node leads. */
    public final SharedQuota outboxes = new SharedQuota();

    /** Their dead letters, which do not drain and so must not use up the space of outboxes. */
    public final SharedQuota deadLetters = new SharedQuota();

    /** The results above {@link #getLargeResultBytes}, from their admission until their commits apply. */
    public final SharedQuota largeResults = new SharedQuota();

    /** The batches that wait for the logs of the shards that this node leads. */
    public final SharedQuota queuedAppends = new SharedQuota();

    private final AtomicLong ordinaryResponseBytes = new AtomicLong();
    private final AtomicLong bulkResponseBytes = new AtomicLong();
    private final AtomicLong movingBytes = new AtomicLong();
    private final AtomicLong oversizedMovingBytes = new AtomicLong();
    private final AtomicLong refusalCount = new AtomicLong();
    private final AtomicInteger endangeredShardCount = new AtomicInteger();
    private final long maxHeapBytes;
    private final LongSupplier liveBytesEstimator;

    private volatile long liveBytes;
    private volatile long backlogLimitBytes;
    private long allowanceBytes;

    /** {@code liveBytesEstimator} is called often, and must not count garbage. */
    public HeapBudget(long maxHeapBytes, LongSupplier liveBytesEstimator) {
        this.maxHeapBytes = maxHeapBytes;
        this.liveBytesEstimator = liveBytesEstimator;
        backlogLimitBytes = getMaxStateBytes();
        allowanceBytes = getFullAllowanceBytes();
    }

    public static HeapBudget createUnlimited() {
        return new HeapBudget(UNLIMITED_HEAP_BYTES, () -> 0);
    }

    /** Returns null unless the heap is too full for new mailboxes and groups. */
    public @Nullable Failure checkSpace() {
        return detectShortage() ? new Failure(ErrorCode.LIMIT_EXCEEDED, describeShortage()) : null;
    }

    /**
     * Like {@link #reserveSpace}, with a lower limit, so that four copies cause no shortage. A leader held that many while
     * a handler rewrote every key, and three during a move or a read. An idle briefcase has one, which the replica and the
     * worker share. See journal/design/heap-budget.md.
     */
    public @Nullable String reserveBriefcaseSpace(long previousByteCount, long byteCount) {
        long maxBytes = maxHeapBytes / 8;
        return byteCount > Math.max(previousByteCount, maxBytes)
                ? "the limit on this node is " + maxBytes + " bytes, an eighth of its heap"
                : reserveSpace(previousByteCount, byteCount);
    }

    /**
     * Returns null if one collection of timers, channels or subscriptions may change its size to
     * {@code byteCount}, and otherwise the reason. During a shortage the largest are refused first.
     */
    public @Nullable String reserveSpace(long previousByteCount, long byteCount) {
        if (byteCount > Math.max(previousByteCount, getMaxStateBytes())) {
            return "the limit on this node is " + getMaxStateBytes() + " bytes, a fifth of its heap";
        }
        boolean isShort = byteCount != previousByteCount && detectShortage();
        if (byteCount == previousByteCount
                || !(isShort || hasEndangeredShard())
                || takeAllowance(previousByteCount, byteCount)) {
            return null;
        }
        recordRefusal(byteCount);
        return isShort
                ? describeShortage()
                : "the heap of a node with replicas of this node's shards is nearly full; see 'postrider status'";
    }

    /** Returns whether the heap is so full that the leaders of this node's replicas must limit their growth too. */
    public boolean isCritical() {
        return hasExcessBriefcases() || (detectShortage() && liveBytes >= getCriticalBytes());
    }

    /** Returns whether the briefcases alone amount to a shortage. */
    public boolean hasExcessBriefcases() {
        return briefcases.getUsedBytes() > getMaxLiveBytes();
    }

    /** Returns the size of the entries after which a replica must measure its briefcases again. */
    public long getMaxUnmeasuredBytes() {
        return maxHeapBytes / 32;
    }

    /** Counts the shards that this node leads and that have a follower with a critical heap. */
    public synchronized void addEndangeredShards(int count) {
        if (endangeredShardCount.addAndGet(count) == 0 && liveBytes < getCriticalBytes()) {
            allowanceBytes = getFullAllowanceBytes();
        }
    }

    private boolean hasEndangeredShard() {
        return endangeredShardCount.get() > 0;
    }

    private long getCriticalBytes() {
        return maxHeapBytes / 5 * 4;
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
        detectShortage();
        long limitBytes = isForOutbox ? backlogLimitBytes / 8 * 9 : backlogLimitBytes;
        return Math.max(MIN_BACKLOG_COUNT, backlogs.computeShareBytes(limitBytes) / EVENT_BYTES);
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

    /** Counts a response from its creation until the socket has taken it. A negative {@code byteCount} releases it. */
    public void addResponseBytes(long byteCount) {
        if (Math.abs(byteCount) > MAX_SMALL_RESPONSE_BYTES) {
            getResponseCounter(Math.abs(byteCount)).addAndGet(byteCount);
        }
    }

    public boolean hasResponseSpace(long byteCount) {
        return byteCount <= MAX_SMALL_RESPONSE_BYTES
                || getResponseCounter(byteCount).get() < maxHeapBytes / 16;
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

    private long getMaxMovingBytes() {
        return maxHeapBytes / 32;
    }

    /** Returns the size of the batches that may wait for the log of one shard. It shrinks while the node's queues are full. */
    public long getMaxQueuedAppendBytes() {
        long maxTotalBytes = maxHeapBytes / 8;
        return Math.clamp(
                queuedAppends.getUsedBytes() > maxTotalBytes ? maxHeapBytes / 128 : maxTotalBytes, 2 << 20, 32 << 20);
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

    public long getMaxLiveBytes() {
        return maxHeapBytes / 3 * 2;
    }

    private boolean detectShortage() {
        long estimateBytes = liveBytesEstimator.getAsLong();
        if (estimateBytes != liveBytes) {
            adoptEstimate(estimateBytes);
        }
        return estimateBytes > getMaxLiveBytes();
    }

    private synchronized void adoptEstimate(long estimateBytes) {
        boolean wasShort = liveBytes > getMaxLiveBytes();
        if (!hasEndangeredShard() && (!wasShort || estimateBytes < getCriticalBytes())) {
            allowanceBytes = getFullAllowanceBytes();
        }
        if (estimateBytes <= getMaxLiveBytes()) {
            backlogLimitBytes = getMaxStateBytes();
        } else if (!wasShort) {
            backlogLimitBytes = Math.clamp(backlogs.getUsedBytes(), maxHeapBytes / 32, getMaxStateBytes());
        }
        liveBytes = estimateBytes;
    }

    private synchronized boolean takeAllowance(long previousByteCount, long byteCount) {
        if (byteCount > Math.max(previousByteCount, allowanceBytes / ALLOWANCE_FACTOR)) {
            return false;
        }
        allowanceBytes = Math.min(getFullAllowanceBytes(), allowanceBytes + previousByteCount - byteCount);
        return true;
    }

    /** A decoded briefcase can be ten times larger than the bytes that count here. */
    private long getFullAllowanceBytes() {
        return maxHeapBytes / 256;
    }

    private String describeShortage() {
        return "the node's heap holds " + (liveBytes >> 20) + " MiB of live data; the limit is "
                + (getMaxLiveBytes() >> 20) + " MiB";
    }
}
