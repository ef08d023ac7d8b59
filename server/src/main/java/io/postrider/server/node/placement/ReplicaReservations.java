package io.postrider.server.node.placement;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapCharge;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.replication.api.Replica;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Charges the heap that the new replicas of one event loop will need, from their admission until they have caught up. */
public final class ReplicaReservations {
    /** The leader may write a snapshot before it adds the replica. */
    private static final int TIMEOUT_MS = 30_000;

    private final LoopContext loop;
    private final HeapBudget budget;
    private final IntToLongFunction loadedBytesByShardId;
    private final Map<Integer, Reservation> reservations = new TreeMap<>();

    private record Reservation(long byteCount, HeapCharge charge, long startMs) {}

    /** {@code loadedBytesByShardId} returns the heap that this loop's replica of a shard already has, or 0. */
    public ReplicaReservations(LoopContext loop, HeapBudget budget, IntToLongFunction loadedBytesByShardId) {
        this.loop = loop;
        this.budget = budget;
        this.loadedBytesByShardId = loadedBytesByShardId;
    }

    public Response reserveReplica(int shardId, ClusterRequest.ReserveReplica request) {
        Reservation previous = reservations.get(shardId);
        HeapCharge charge = previous == null ? new HeapCharge(budget) : previous.charge();
        String reason =
                budget.reserveReplica(charge, measureMissingBytes(shardId, request.heapBytes()), request.leaderUsage());
        if (reason != null) {
            return new Failure(ErrorCode.LIMIT_EXCEEDED, reason);
        }
        reservations.put(shardId, new Reservation(request.heapBytes(), charge, loop.getUptimeMs()));
        return Response.DONE;
    }

    public void onTick() {
        reservations.entrySet().removeIf(entry -> {
            Reservation reservation = entry.getValue();
            Replica replica = loop.getHost().getReplica(entry.getKey());
            boolean isLearner = replica != null
                    && loop.getConfig().node().isIn(replica.getMembership().learners());
            boolean hasEnded = !isLearner
                    && (loop.getUptimeMs() - reservation.startMs() > TIMEOUT_MS
                            || (replica != null && replica.isConnected()));
            reservation.charge().setBytes(hasEnded ? 0 : measureMissingBytes(entry.getKey(), reservation.byteCount()));
            return hasEnded;
        });
    }

    private long measureMissingBytes(int shardId, long byteCount) {
        return Math.max(0, byteCount - loadedBytesByShardId.applyAsLong(shardId));
    }
}
