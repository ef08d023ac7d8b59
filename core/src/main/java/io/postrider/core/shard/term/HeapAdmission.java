package io.postrider.core.shard.term;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.topology.Membership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the heaps of all replicas of a shard have space for more of its state. Every proposal that can add state passes
 * {@link #isWithinShare}: messages and ticks in {@link MessageAdmission}, the outcomes of runs in {@link HeapPauses}, and operations in
 * {@link GrowthControl}.
 */
public final class HeapAdmission {
    /** After this time, an admitted creation has been installed or has failed. */
    private static final int RESERVATION_MS = 5000;

    private static final String FOLLOWER_HEAP = "the heap of a node with a replica of the mailbox ";

    private final Leadership leadership;
    private final HeapBudget budget;
    private final ArrayDeque<Reservation> reservations = new ArrayDeque<>();
    private long reservedBytes;
    private List<HeapUsage> tickUsages = List.of();
    private List<HeapUsage> followerUsages = List.of();

    /** The shard's charge one tick before those reports. They may lack its growth since then. */
    private long reportedShardBytes;

    private long lastTickShardBytes;

    /** The shard's charge up to which no follower limits anything. */
    private long maxUnrestrictedShardBytes = Long.MAX_VALUE;

    private record Reservation(long byteCount, long expiryMs) {}

    HeapAdmission(Leadership leadership) {
        this.leadership = leadership;
        budget = leadership.context.pages().getHeapBudget();
        lastTickShardBytes = getShardBytes();
        reportedShardBytes = lastTickShardBytes;
    }

    public void setFollowerUsages(List<HeapUsage> usages) {
        reportedShardBytes = lastTickShardBytes;
        lastTickShardBytes = getShardBytes();
        tickUsages = usages;
        adoptUsages(usages);
    }

    /** Takes reports that have arrived since the last tick. Only growth beyond the shard's own is news. */
    public void updateFollowerUsages(List<HeapUsage> usages) {
        List<HeapUsage> merged = new ArrayList<>(usages);
        for (int index = 0; usages.size() == tickUsages.size() && index < usages.size(); index++) {
            HeapUsage usage = usages.get(index);
            HeapUsage previous = tickUsages.get(index);
            if (usage.maxBytes() == previous.maxBytes()) {
                long usedBytes = Math.max(previous.usedBytes(), usage.usedBytes() - getUnreportedBytes());
                merged.set(index, new HeapUsage(usedBytes, usage.maxBytes()));
            }
        }
        adoptUsages(merged);
    }

    private void adoptUsages(List<HeapUsage> usages) {
        followerUsages = usages;
        maxUnrestrictedShardBytes = Long.MAX_VALUE;
        for (HeapUsage usage : usages) {
            long freeBytes = HeapLevel.AVOIDABLE.computeLimitBytes(usage.maxBytes()) - usage.usedBytes();
            maxUnrestrictedShardBytes = Math.min(maxUnrestrictedShardBytes, reportedShardBytes + freeBytes);
        }
    }

    /** Returns whether every replica stays below all levels with {@code byteCount} more bytes. */
    public boolean isUnrestricted(long byteCount) {
        return getShardBytes() + byteCount <= maxUnrestrictedShardBytes
                && byteCount <= budget.getFreeBytes(HeapLevel.AVOIDABLE);
    }

    /** Returns whether a follower is above a level only if its report lacks the shard's latest growth. The next reports decide. */
    public boolean isShortageUnconfirmed() {
        return followerUsages.stream().anyMatch(usage -> {
            long freeBytes = HeapLevel.GROWTH.computeLimitBytes(usage.maxBytes()) - usage.usedBytes();
            return freeBytes >= 0 && freeBytes < getUnreportedBytes();
        });
    }

    /** Returns null unless a heap is too full for new mailboxes and groups. */
    public @Nullable Failure checkSpace() {
        Failure failure = budget.checkSpace();
        HeapUsage follower = failure == null ? findFullFollower(getUnreportedBytes()) : null;
        return follower == null
                ? failure
                : new Failure(
                        isShortageUnconfirmed() ? ErrorCode.UNAVAILABLE : ErrorCode.LIMIT_EXCEEDED,
                        FOLLOWER_HEAP + HeapBudget.describeUsage(follower, HeapLevel.FOLLOWER_CREATION));
    }

    /** Returns null if a directory shard may create mailboxes of {@code byteCount} bytes, whose installation cannot be refused. */
    public @Nullable Failure reserveCreations(long byteCount) {
        while (!reservations.isEmpty() && reservations.getFirst().expiryMs() <= leadership.getMonotonicMs()) {
            reservedBytes -= reservations.removeFirst().byteCount();
        }
        Failure failure = checkSpace();
        if (failure != null) {
            return failure;
        }
        // The leaders of the node's other replicas admit as much at the same time.
        long pendingBytes = Membership.REPLICA_COUNT * (reservedBytes + byteCount);
        if (reservedBytes > 0
                && (pendingBytes > budget.getFreeBytes(HeapLevel.CREATION)
                        || findFullFollower(getUnreportedBytes() + pendingBytes) != null)) {
            return new Failure(ErrorCode.UNAVAILABLE, "earlier creations may use up the heap of the mailbox's node");
        }
        if (byteCount > budget.getFreeBytes(HeapLevel.FOLLOWER_CREATION)) {
            return new Failure(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the new mailboxes need " + byteCount + " bytes, but the node's heap "
                            + HeapBudget.describeUsage(budget.getUsage(), HeapLevel.CREATION));
        }
        reservations.add(new Reservation(byteCount, leadership.getMonotonicMs() + RESERVATION_MS));
        reservedBytes += byteCount;
        return null;
    }

    /** Returns null if the shard may reserve {@code byteCount} bytes for a mailbox that moves here, beside {@code pendingBytes} for others. */
    public @Nullable Failure checkArrival(long byteCount, long pendingBytes) {
        Failure failure = checkSpace();
        return failure != null ? failure : checkCopy(byteCount, pendingBytes, getUnreportedBytes());
    }

    /** Returns null if a reservation may grow by {@code byteCount} bytes. The followers' reports may already include it. */
    public @Nullable Failure checkReservationGrowth(long byteCount) {
        return checkCopy(byteCount, 0, 0);
    }

    private @Nullable Failure checkCopy(long byteCount, long pendingBytes, long unreportedBytes) {
        HeapLevel level = HeapLevel.FOLLOWER_CREATION;
        boolean isOwnHeap = byteCount + pendingBytes > budget.getFreeBytes(level);
        HeapUsage usage = isOwnHeap ? budget.getUsage() : findFullFollower(unreportedBytes + pendingBytes + byteCount);
        return usage == null
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the mailbox needs " + (byteCount == 0 ? "space" : byteCount + " more bytes")
                                + " at its destination, but "
                                + (isOwnHeap ? "the node's heap " : FOLLOWER_HEAP)
                                + HeapBudget.describeUsage(usage, level));
    }

    /** Call it when mailboxes of {@code byteCount} bytes have been installed. */
    public void releaseCreations(long byteCount) {
        long remainingBytes = Math.min(byteCount, reservedBytes);
        reservedBytes -= remainingBytes;
        while (remainingBytes > 0) {
            Reservation first = reservations.removeFirst();
            remainingBytes -= first.byteCount();
            if (remainingBytes < 0) {
                reservations.addFirst(new Reservation(-remainingBytes, first.expiryMs()));
            }
        }
    }

    /**
     * Charges {@code byteCount} more bytes for {@code mailbox} and returns null, or returns the reason for a refusal.
     *
     * @param totalBytes the new size of what grows, of which the largest are refused first
     */
    public @Nullable String reserveGrowth(HeapLevel level, Mailbox mailbox, long totalBytes, long byteCount) {
        if (byteCount <= 0) {
            return null;
        }
        if (!isWithinShare(level, totalBytes, byteCount)) {
            return describeShortage(level, totalBytes, byteCount);
        }
        leadership.state.heap.chargeInAdvance(mailbox, byteCount);
        return null;
    }

    /** Returns whether a mailbox may have {@code mailboxBytes} once the shard has grown by {@code growthBytes}. */
    boolean isWithinShare(HeapLevel level, long mailboxBytes, long growthBytes) {
        return mailboxBytes <= computeShareBytes(level, growthBytes);
    }

    /** Returns the size that every replica permits one mailbox once the shard has grown by {@code growthBytes}. */
    long computeShareBytes(HeapLevel level, long growthBytes) {
        if (isUnrestricted(growthBytes)) {
            return Long.MAX_VALUE;
        }
        long shareBytes = level.computeShareBytes(addBytes(budget.getUsage(), growthBytes));
        for (HeapUsage usage : followerUsages) {
            shareBytes =
                    Math.min(shareBytes, level.computeShareBytes(addBytes(usage, getUnreportedBytes() + growthBytes)));
        }
        return shareBytes;
    }

    /** Returns the reason for a false result of {@link #isWithinShare}. */
    String describeShortage(HeapLevel level, long mailboxBytes, long growthBytes) {
        HeapUsage follower = findRefusingFollower(level, mailboxBytes, growthBytes);
        boolean isOwnHeap =
                follower == null || mailboxBytes > level.computeShareBytes(addBytes(budget.getUsage(), growthBytes));
        return "it needs " + mailboxBytes + " bytes, but " + (isOwnHeap ? "the node's heap " : FOLLOWER_HEAP)
                + HeapBudget.describeUsage(follower == null || isOwnHeap ? budget.getUsage() : follower, level);
    }

    private @Nullable HeapUsage findRefusingFollower(HeapLevel level, long mailboxBytes, long growthBytes) {
        for (HeapUsage usage : followerUsages) {
            if (mailboxBytes > level.computeShareBytes(addBytes(usage, getUnreportedBytes() + growthBytes))) {
                return usage;
            }
        }
        return null;
    }

    private @Nullable HeapUsage findFullFollower(long growthBytes) {
        for (HeapUsage usage : followerUsages) {
            if (usage.usedBytes() + growthBytes > HeapLevel.FOLLOWER_CREATION.computeLimitBytes(usage.maxBytes())) {
                return usage;
            }
        }
        return null;
    }

    private long getUnreportedBytes() {
        return Math.max(0, getShardBytes() - reportedShardBytes);
    }

    private long getShardBytes() {
        return leadership.state.heap.getBytes();
    }

    private static HeapUsage addBytes(HeapUsage usage, long byteCount) {
        return new HeapUsage(usage.usedBytes() + byteCount, usage.maxBytes());
    }
}
