package io.postrider.routing.placement;

import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The live shards of one target, handed out in turn. See journal/design/destinations-by-load.md. */
public final class Placement {
    private final Target target;
    private final List<ShardUsage> destinations;
    private final List<Integer> acceptableShardIds;

    /** A request groups the items that share an operation instance. */
    private final Map<Integer, Operation.Move> movesByShard = new HashMap<>();

    private int nextIndex;

    Placement(Target target, List<ShardUsage> destinations, List<Integer> acceptableShardIds) {
        this.target = target;
        this.destinations = destinations;
        this.acceptableShardIds = acceptableShardIds;
    }

    /** Returns the shard for one new mailbox. */
    public int assignShard() {
        ShardUsage destination = takeNextDestination();
        destination.recordCreation();
        return destination.shardId;
    }

    /** Returns the operation that moves one mailbox to the target unless it is there already. It skips busier machines. */
    public Operation.Move assignMove() {
        int minCpuPercent = Integer.MAX_VALUE;
        for (ShardUsage usage : destinations) {
            minCpuPercent = Math.min(minCpuPercent, usage.getCpuPercent());
        }
        // A difference matters more when there is less headroom.
        int toleratedPercent = (99 - minCpuPercent) * ShardUsage.CPU_PERCENT_PER_MOVE / 100;
        ShardUsage destination = takeNextDestination();
        while (destination.getCpuPercent() - minCpuPercent > toleratedPercent) {
            destination = takeNextDestination();
        }
        destination.recordMove();
        return movesByShard.computeIfAbsent(
                destination.shardId, shardId -> new Operation.Move(shardId, acceptableShardIds, target));
    }

    private ShardUsage takeNextDestination() {
        ShardUsage destination = destinations.get(nextIndex);
        nextIndex = (nextIndex + 1) % destinations.size();
        return destination;
    }
}
