package io.postrider.routing.placement;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The live shards of one target. They take turns, and {@link PlacementRule} passes a turn on within a pack or to the next shard. */
public final class Placement {
    /** Bounds the time per mailbox, and the size of a move. */
    private static final int MAX_COMPARED_COUNT = 8;

    private final Target target;
    private final List<ShardUsage> destinations;
    private final Map<ShardUsage, List<ShardUsage>> packsByMember = new HashMap<>();
    private final List<Integer> acceptableShardIds;

    /** A request groups the items that share an operation instance. */
    private final Map<Integer, Operation.Move> movesByShard = new HashMap<>();

    private int nextIndex;

    /** Each of {@code destinations} is in one of {@code packs}. */
    Placement(
            Target target,
            List<ShardUsage> destinations,
            List<List<ShardUsage>> packs,
            List<Integer> acceptableShardIds) {
        this.target = target;
        this.destinations = destinations;
        this.acceptableShardIds = acceptableShardIds;
        packs.forEach(pack -> pack.forEach(member -> packsByMember.put(member, pack)));
    }

    /** Returns the shard for one new mailbox. */
    public int assignShard() {
        return assignDestination(ShardUsage::predictPercentAfterCreation).getShardId();
    }

    /** Returns the operation that moves one mailbox to the target unless it is there already. */
    public Operation.Move assignMove() {
        ShardUsage destination = assignDestination(usage -> usage.predictPercent(0));
        return movesByShard.computeIfAbsent(
                destination.getShardId(),
                shardId -> new Operation.Move(shardId, acceptableShardIds, target, listCandidates(destination)));
    }

    public List<ShardLoad> listLoads() {
        return destinations.stream().map(ShardUsage::getLoad).toList();
    }

    /** Returns the live shards in the pack of {@code shardId}, which is empty unless that shard is a destination. */
    public List<ShardLoad> listPackLoads(int shardId) {
        return destinations.stream()
                .filter(usage -> usage.getShardId() == shardId)
                .flatMap(usage -> getPack(usage).stream())
                .map(ShardUsage::getLoad)
                .toList();
    }

    private ShardUsage assignDestination(ToDoubleFunction<ShardUsage> predictor) {
        List<ShardUsage> turns = listNextTurns();
        double limitPercent = PlacementRule.computeLimitPercent(turns, predictor);
        for (ShardUsage turn : turns) {
            nextIndex = (nextIndex + 1) % destinations.size();
            ShardUsage destination = PlacementRule.choosePackedShard(turn, getPack(turn), predictor, limitPercent);
            if (predictor.applyAsDouble(destination) <= limitPercent) {
                destination.addUnmeasuredMailbox();
                return destination;
            }
        }
        throw new AssertionError("limitPercent " + limitPercent + " is below the load of every shard");
    }

    private List<ShardUsage> listNextTurns() {
        int count = Math.min(MAX_COMPARED_COUNT, destinations.size());
        List<ShardUsage> turns = new ArrayList<>(count);
        for (int offset = 0; offset < count; offset++) {
            turns.add(destinations.get((nextIndex + offset) % destinations.size()));
        }
        return turns;
    }

    private List<ShardLoad> listCandidates(ShardUsage destination) {
        return destinations.size() == 1
                ? List.of()
                : Stream.concat(getPack(destination).stream(), listNextTurns().stream())
                        .distinct()
                        .limit(MAX_COMPARED_COUNT)
                        .map(ShardUsage::getLoad)
                        .toList();
    }

    private List<ShardUsage> getPack(ShardUsage member) {
        return packsByMember.getOrDefault(member, List.of(member));
    }
}
