package io.postrider.core.shard.move;

import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import java.util.ArrayDeque;

/** Holds a shard's moves until their copies fit in the node's heap quota. */
final class MoveAdmission {
    /** The window of the link bounds the copies of smaller mailboxes. */
    private static final long MAX_UNRESERVED_BYTES = 64 << 10;

    private static final int SPACE_CHECK_INTERVAL_MS = 50;

    private final ArrayDeque<OutgoingMove> movesAwaitingSpace = new ArrayDeque<>();
    private final DeferredTask spaceCheck;
    private final Leadership leadership;

    MoveAdmission(Leadership leadership) {
        this.leadership = leadership;
        spaceCheck = new DeferredTask(leadership, SPACE_CHECK_INTERVAL_MS, this::admitWaitingMoves);
    }

    void enqueueMove(OutgoingMove move) {
        if (tryReserveHeap(move)) {
            move.awaitTurn();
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
            movesAwaitingSpace.removeFirst().awaitTurn();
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
}
