package io.postrider.core.heap;

import io.postrider.protocol.log.HeapUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Makes the replicas of a node catch up in the order in which their entries were proposed. It is thread-safe.
 *
 * <p>The leaders have admitted only the sum of the replicas at each moment. After a bulk move, the old state of the source and the new
 * state of the destination together can exceed the heap. A replica that is ahead of another therefore grows only by a small allowance.
 */
public final class CatchUpOrder {
    /** The replicas that catch up share this part of the heap as their allowances. */
    private static final int ALLOWANCE_DIVISOR = 8;
    /** A shard without a quorum must not keep the others from serving. */
    private static final int STALL_TIMEOUT_MS = 5000;
    /** Above this part of the heap, a replica waits even for one that makes no progress. */
    private static final int MAX_USED_PERCENT = 84;

    private final HeapBudget budget;
    private final List<Position> positions = new ArrayList<>();
    private int openingStoreCount;

    /** The progress of one replica. Only that replica's event loop calls it. */
    public final class Position {
        /** The wall clock up to which the state is valid. It is 0 while unknown, and the maximum for a snapshot without a later entry. */
        private volatile long timeMs;

        /** The number of steps that did not have to wait. */
        private long stepCount;

        private boolean isCatchingUp;
        /** The replica's size when no other was behind it. */
        private long orderedBytes;

        private long awaitedStepCount = -1;
        private long lastProgressMs;

        private Position() {}

        public void setCatchingUp(boolean value) {
            if (value != isCatchingUp) {
                isCatchingUp = value;
                updatePositions(this);
            }
        }

        public void setTimeMs(long value) {
            timeMs = value;
        }

        /** Returns whether a replica of {@code byteCount} bytes must wait before its next entries or snapshot chunk. */
        public boolean mustWait(long byteCount, LongSupplier monotonicMs) {
            if (!isCatchingUp) {
                orderedBytes = byteCount;
                return false;
            }
            return !tryStartStep(this, byteCount, monotonicMs.getAsLong());
        }
    }

    CatchUpOrder(HeapBudget budget) {
        this.budget = budget;
    }

    /** The caller must end with {@code setCatchingUp(false)}. */
    public Position createPosition() {
        return new Position();
    }

    /** A store that is still being read may have replicas of any age. A negative {@code count} reports the end. */
    public synchronized void addOpeningStores(int count) {
        openingStoreCount += count;
    }

    private synchronized void updatePositions(Position position) {
        if (position.isCatchingUp) {
            positions.add(position);
        } else {
            positions.remove(position);
        }
    }

    private synchronized boolean tryStartStep(Position position, long byteCount, long nowMs) {
        boolean mayStart = !awaitsOthers(position, byteCount, nowMs);
        position.stepCount += mayStart ? 1 : 0;
        return mayStart;
    }

    private boolean awaitsOthers(Position position, long byteCount, long nowMs) {
        boolean isAhead = openingStoreCount > 0;
        long stepCount = 0;
        for (Position other : positions) {
            if (other.timeMs < position.timeMs) {
                isAhead = true;
                stepCount += other.stepCount;
            }
        }
        if (!isAhead) {
            position.orderedBytes = byteCount;
        }
        HeapUsage usage = budget.getUsage();
        long allowanceBytes = usage.maxBytes() / ALLOWANCE_DIVISOR / (positions.size() + openingStoreCount);
        if (byteCount - position.orderedBytes <= allowanceBytes) {
            position.awaitedStepCount = -1;
            return false;
        }
        if (stepCount != position.awaitedStepCount || openingStoreCount > 0) {
            position.awaitedStepCount = stepCount;
            position.lastProgressMs = nowMs;
        }
        return nowMs - position.lastProgressMs < STALL_TIMEOUT_MS
                || usage.usedBytes() > usage.maxBytes() / 100 * MAX_USED_PERCENT;
    }
}
