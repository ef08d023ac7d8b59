package io.postrider.core.shard.move;

import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.BackgroundWindow;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Shares one {@link BackgroundWindow} among a shard's moves to one destination. Each copy and each caller's queue of moves
 * sends one request in turn, so a single move does not wait for a bulk move or for a large mailbox.
 */
final class MoveLink {
    /** The fixed steps of a move count as this fraction of a chunk. */
    private static final int MOVES_PER_CHUNK = 64;

    private static final long STALL_CHECK_INTERVAL_MS = 2000;

    private final Leadership leadership;
    private final BackgroundQueue background;
    private final int destinationShardId;
    private final BackgroundWindow window;
    private final LinkedHashSet<Flow> flows = new LinkedHashSet<>();
    private final Map<Long, CallerQueue> queuesBySessionId = new LinkedHashMap<>();
    private final DeferredTask stallCheck;
    private boolean isTurnQueued;
    private long lastProgressMs;

    /** A sequence of requests that wait for the window. */
    interface Flow {
        /** Sends at most one request, and returns whether more are waiting. */
        boolean sendNext();
    }

    private final class CallerQueue implements Flow {
        final ArrayDeque<OutgoingMove> moves = new ArrayDeque<>();
        final long sessionId;

        CallerQueue(long sessionId) {
            this.sessionId = sessionId;
        }

        @Override
        public boolean sendNext() {
            OutgoingMove move = moves.poll();
            if (move != null && move.isQueued()) {
                move.start();
            }
            if (moves.isEmpty()) {
                queuesBySessionId.remove(sessionId, this);
            }
            return !moves.isEmpty();
        }
    }

    MoveLink(Leadership leadership, BackgroundQueue background, int destinationShardId) {
        this.leadership = leadership;
        this.background = background;
        this.destinationShardId = destinationShardId;
        window = new BackgroundWindow(
                leadership.context.loop(), leadership.context.settings().chunkBytes());
        stallCheck = new DeferredTask(leadership, STALL_CHECK_INTERVAL_MS, this::checkProgress);
    }

    /** Returns when the destination last answered, or was last expected to answer nothing. */
    long getLastProgressMs() {
        return window.isEmpty() ? leadership.getMonotonicMs() : lastProgressMs;
    }

    int getChunkBytes() {
        return window.getRequestBytes();
    }

    void enqueueMove(OutgoingMove move, long sessionId) {
        CallerQueue queue = queuesBySessionId.computeIfAbsent(sessionId, CallerQueue::new);
        queue.moves.add(move);
        addFlow(queue);
    }

    void addFlow(Flow flow) {
        flows.add(flow);
        requestTurn();
    }

    /** Sends a reservation request. The time that the destination takes to warm a mailbox's code is no sign of a queue. */
    Cancellable sendReservation(Request request, boolean mayWarmUp, Consumer<Response> callback) {
        return sendRequest(request, getReservationBytes(), !mayWarmUp, callback);
    }

    /** Occupies the window for a reservation request that is sent shortly. */
    Cancellable announceReservation() {
        return requestTurnOnCancel(acquirePermit(getReservationBytes()));
    }

    /** Sends {@code request} even if the window is full. */
    Cancellable sendChunk(Request request, int byteCount, Consumer<Response> callback) {
        return sendRequest(request, Math.max(1, byteCount), true, callback);
    }

    private Cancellable sendRequest(Request request, int byteCount, boolean isSampled, Consumer<Response> callback) {
        BackgroundWindow.Permit permit = acquirePermit(byteCount);
        Cancellable call = leadership.callShard(destinationShardId, request, response -> {
            lastProgressMs = leadership.getMonotonicMs();
            if (isSampled && !(response instanceof Failure)) {
                permit.complete();
            } else {
                permit.cancel();
            }
            callback.accept(response);
            requestTurn();
        });
        return requestTurnOnCancel(() -> {
            call.cancel();
            permit.cancel();
        });
    }

    private int getReservationBytes() {
        return Math.ceilDiv(leadership.context.settings().chunkBytes(), MOVES_PER_CHUNK);
    }

    private BackgroundWindow.Permit acquirePermit(int byteCount) {
        lastProgressMs = getLastProgressMs();
        return window.acquirePermit(byteCount);
    }

    private Cancellable requestTurnOnCancel(Cancellable request) {
        return () -> {
            request.cancel();
            if (!flows.isEmpty()) {
                leadership.execute(this::requestTurn);
            }
        };
    }

    private void requestTurn() {
        if (isTurnQueued || flows.isEmpty()) {
            return;
        }
        if (window.hasSpace()) {
            isTurnQueued = true;
            background.submitStep(this::runTurn);
        } else {
            stallCheck.request();
        }
    }

    private void runTurn() {
        if (window.hasSpace()) {
            Flow flow = flows.removeFirst();
            if (flow.sendNext()) {
                flows.add(flow);
            }
        }
        isTurnQueued = false;
        requestTurn();
    }

    /** Queued moves release their heap quota and fail with the started ones, instead of taking one timeout for each window. */
    private void checkProgress() {
        long idleMs = leadership.getMonotonicMs() - getLastProgressMs();
        if (idleMs >= STALL_CHECK_INTERVAL_MS) {
            queuesBySessionId.values().stream()
                    .flatMap(queue -> queue.moves.stream())
                    .filter(OutgoingMove::isQueued)
                    .toList()
                    .forEach(
                            idleMs >= OutgoingMove.STALL_TIMEOUT_MS
                                    ? OutgoingMove::abortStalledMove
                                    : OutgoingMove::releaseHeap);
        }
        requestTurn();
    }
}
