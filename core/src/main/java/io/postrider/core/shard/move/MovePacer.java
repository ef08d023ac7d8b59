package io.postrider.core.shard.move;

import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import java.util.ArrayDeque;

/**
 * Spreads the starts of a shard's moves, so that messages do not wait behind the steps of hundreds at once. The unit of time
 * is the interval of log entries, which grows when the machines are slow or busy. See journal/measurements/workload-shapes.md.
 */
final class MovePacer {

    private static final long BYTES_PER_INTERVAL = 128 << 10;

    /** Copying this much costs about as much as the other steps of a move. */
    private static final long FIXED_COST_BYTES = 32 << 10;

    /** The window of a transfer spreads the copy of a larger mailbox. */
    private static final long MAX_COST_BYTES = 1 << 20;

    /** The rate rises in proportion to a longer queue, so that the time to start all moves grows only logarithmically. */
    private static final int SHORT_QUEUE_LENGTH = 128;

    /** The rate alone bounds the copies of smaller mailboxes. */
    private static final long MAX_UNRESERVED_BYTES = 64 << 10;

    private static final int SPACE_CHECK_INTERVAL_MS = 50;

    private final ArrayDeque<OutgoingMove> movesAwaitingSpace = new ArrayDeque<>();
    private final DeferredTask spaceCheck;
    private final Leadership leadership;
    private final ArrayDeque<OutgoingMove> queue = new ArrayDeque<>();
    private boolean isWaiting;

    /** When the next move would start if all earlier ones had been evenly spaced. */
    private long scheduledNs;

    MovePacer(Leadership leadership) {
        this.leadership = leadership;
        spaceCheck = new DeferredTask(leadership, SPACE_CHECK_INTERVAL_MS, this::admitWaitingMoves);
        scheduledNs = leadership.context.loop().getNanoTime();
    }

    void enqueueMove(OutgoingMove move) {
        if (tryReserveHeap(move)) {
            scheduleMove(move);
        } else {
            movesAwaitingSpace.add(move);
            spaceCheck.request();
        }
    }

    /** Queues a move that has released its part of the heap quota. It goes first, because its groups may be stopped. */
    void requeueMove(OutgoingMove move) {
        movesAwaitingSpace.addFirst(move);
        spaceCheck.request();
    }

    private void admitWaitingMoves() {
        while (!movesAwaitingSpace.isEmpty()) {
            OutgoingMove move = movesAwaitingSpace.getFirst();
            if (move.isQueued() && !tryReserveHeap(move)) {
                spaceCheck.request();
                return;
            }
            scheduleMove(movesAwaitingSpace.removeFirst());
        }
    }

    private boolean tryReserveHeap(OutgoingMove move) {
        long byteCount = MailboxWriter.estimateCopyBytes(move.mailbox);
        if (byteCount <= MAX_UNRESERVED_BYTES || leadership.hasEnded()) {
            return true;
        }
        boolean isReserved = leadership.growth.budget.tryReserveMove(byteCount);
        if (isReserved) {
            move.heapReservation = leadership.track(_ -> () -> leadership.growth.budget.releaseMove(byteCount));
        }
        return isReserved;
    }

    private void scheduleMove(OutgoingMove move) {
        queue.add(move);
        if (!isWaiting) {
            startDueMoves();
        }
    }

    /** Starts the moves of one interval together, so that they share packets and entries. */
    private void startDueMoves() {
        long nowNs = leadership.context.loop().getNanoTime();
        long intervalNs = leadership.entries.getIntervalNs();
        long bytesPerInterval = BYTES_PER_INTERVAL * Math.max(queue.size(), SHORT_QUEUE_LENGTH) / SHORT_QUEUE_LENGTH;
        while (!queue.isEmpty() && scheduledNs - nowNs <= intervalNs) {
            OutgoingMove move = queue.removeFirst();
            if (move.isQueued()) {
                long costBytes =
                        Math.min(FIXED_COST_BYTES + MailboxWriter.estimateBulkBytes(move.mailbox), MAX_COST_BYTES);
                scheduledNs = nowNs + Math.max(0, scheduledNs - nowNs) + intervalNs * costBytes / bytesPerInterval;
                move.start();
            }
        }
        isWaiting = !queue.isEmpty();
        if (isWaiting) {
            leadership.schedule(Math.ceilDiv(scheduledNs - nowNs, 1_000_000), this::startDueMoves);
        }
    }
}
