package io.postrider.protocol.routing;

import io.postrider.protocol.rpc.Operation;
import java.util.List;
import java.util.function.IntConsumer;

/** The live shards of one target, handed out in turn. */
public final class Placement {
    private final List<Operation.Move> moves;
    private final IntConsumer assignmentListener;
    private int nextIndex;

    Placement(List<Integer> shardIds, List<Integer> acceptableShardIds, IntConsumer assignmentListener) {
        moves = shardIds.stream()
                .map(shardId -> new Operation.Move(shardId, acceptableShardIds))
                .toList();
        this.assignmentListener = assignmentListener;
    }

    /** Returns the shard for one new mailbox. */
    public int assignShard() {
        return assignMove().destinationShardId();
    }

    /** Returns the operation that moves one mailbox to the target unless it is there already. */
    public Operation.Move assignMove() {
        Operation.Move move = moves.get(nextIndex);
        nextIndex = (nextIndex + 1) % moves.size();
        assignmentListener.accept(move.destinationShardId());
        return move;
    }
}
