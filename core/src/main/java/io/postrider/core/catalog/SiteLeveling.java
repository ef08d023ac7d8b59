package io.postrider.core.catalog;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.routing.placement.PlacementRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** For one round of a rebalancing policy, plans how the shards of each site fill those with few mailboxes, such as a new machine's. */
final class SiteLeveling {
    private final Map<Scope, List<ShardLoad>> loadsByScope =
            new TreeMap<>(Comparator.comparing(Scope::site).thenComparing(Scope::isCrossSite));

    /** The shards between which a mailbox may move without leaving its target. */
    record Scope(String site, boolean isCrossSite) {}

    record Transfer(int sourceShardId, ShardLoad destination, int mailboxCount) {}

    /** One-core machines are left out, because {@link PlacementRule} packs their mailboxes. */
    void addShard(Scope scope, ShardLoad load) {
        if (!load.isPacked()) {
            loadsByScope.computeIfAbsent(scope, _ -> new ArrayList<>()).add(load);
        }
    }

    /** Raises to its site's mean each shard that is more than the fraction {@code minGain} below it. A source has at most one transfer. */
    List<Transfer> planTransfers(double minGain, int maxMailboxCount) {
        List<Transfer> transfers = new ArrayList<>();
        int remainingCount = maxMailboxCount;
        for (List<ShardLoad> loads : loadsByScope.values()) {
            loads.sort(Comparator.comparingInt(ShardLoad::mailboxCount).thenComparingInt(ShardLoad::shardId));
            int meanCount = (int)
                    loads.stream().mapToInt(ShardLoad::mailboxCount).average().orElseThrow();
            int sourceIndex = loads.size() - 1;
            for (ShardLoad destination : loads) {
                int deficitCount = meanCount - destination.mailboxCount();
                if (deficitCount <= minGain * meanCount) {
                    break;
                }
                while (deficitCount > 0
                        && remainingCount > 0
                        && PlacementRule.hasSpareCapacity(destination)
                        && loads.get(sourceIndex).mailboxCount() > meanCount) {
                    ShardLoad source = loads.get(sourceIndex--);
                    int count = Math.min(Math.min(deficitCount, remainingCount), source.mailboxCount() - meanCount);
                    transfers.add(new Transfer(source.shardId(), destination, count));
                    deficitCount -= count;
                    remainingCount -= count;
                }
            }
        }
        return transfers;
    }
}
