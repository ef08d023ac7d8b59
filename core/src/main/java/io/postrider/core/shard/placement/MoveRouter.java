package io.postrider.core.shard.placement;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.Operation;
import io.postrider.routing.placement.PlacementRule;
import io.postrider.routing.placement.ShardUsage;
import java.util.List;

/** Settles the destinations of one requested move on the source's leader, which alone knows the cost of each mailbox. */
public final class MoveRouter {
    private final Leadership leadership;
    private final Operation.Move request;
    private final List<Integer> acceptableShardIds;
    private final List<ShardUsage> candidates;

    public MoveRouter(Leadership leadership, Operation.Move request) {
        this.leadership = leadership;
        this.request = request;
        // The caller assumes that each shard is on its preferred leader, but this one may have failed over out of the
        // target.
        acceptableShardIds = request.target().matchesNode(leadership.context.node())
                ? request.acceptableShardIds()
                : request.acceptableShardIds().stream()
                        .filter(shardId -> shardId != leadership.state.shardId)
                        .toList();
        candidates = request.candidates().stream()
                .filter(load -> ShardIds.isDataShard(load.shardId()) && load.shardId() != leadership.state.shardId)
                .map(ShardUsage::new)
                .toList();
    }

    /** Returns the operation to log for {@code mailbox}, which has no candidates. */
    public Operation.Move routeMailbox(Mailbox mailbox) {
        int shardId = request.destinationShardId();
        for (ShardUsage proposed : candidates) {
            if (proposed.getShardId() == request.destinationShardId()) {
                double costPercent = leadership.rates.estimateCostPercent(mailbox);
                ShardUsage destination = PlacementRule.reviseChoice(proposed, candidates, costPercent);
                destination.addMailbox(costPercent);
                shardId = destination.getShardId();
            }
        }
        return new Operation.Move(shardId, acceptableShardIds, request.target(), List.of());
    }
}
