package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads locations from a directory replica in a client's own region, while the lookup waits for other regions. A hint may be
 * stale, and so is only as good as a cached location. See journal/design/wan-round-trips.md.
 */
public final class LocationHints extends Batcher<Integer, LocationHints.Read> {
    private static final int TIMEOUT_MS = 500;

    private final TopologySource topology;

    record Read(String name, Consumer<MailboxLocation> onFound) {}

    public LocationHints(EventLoop loop, RpcCaller caller, ShardCaller shards, TopologySource topology) {
        super(
                loop,
                (shardId, request, callback) -> listVoters(topology, shardId).stream()
                        .filter(voter -> !shards.isRemoteNode(voter))
                        .findFirst()
                        .map(voter -> caller.callNode(voter, shardId, request, TIMEOUT_MS, callback))
                        .orElseGet(
                                () -> loop.schedule(0, TimeUnit.MILLISECONDS, () -> callback.accept(Response.DONE))));
        this.topology = topology;
    }

    /** Calls {@code onFound} later, or never. */
    Cancellable readHint(String name, Consumer<MailboxLocation> onFound) {
        int shardId = ShardIds.getDirectoryShard(name);
        List<NodeInfo> voters = listVoters(topology, shardId);
        boolean spansRegions = voters.stream()
                .anyMatch(voter -> !voter.region().equals(voters.getFirst().region()));
        return spansRegions ? addItem(shardId, new Read(name, onFound)) : Cancellable.NONE;
    }

    private static List<NodeInfo> listVoters(TopologySource topology, int shardId) {
        Topology.ShardEntry shard = topology.getSnapshot().getShard(shardId);
        return shard == null ? List.of() : shard.membership().voters();
    }

    @Override
    int getShardId(Integer key) {
        return key;
    }

    @Override
    Request buildRequest(List<Entry> entries) {
        return new ClusterRequest.ReadHints(
                entries.stream().map(entry -> entry.item.name()).toList());
    }

    @Override
    void deliverResult(Read item, int index, Response response) {
        MailboxLocation location = response instanceof DirectoryResponse.Locations locations
                ? locations.results().get(index).location()
                : null;
        if (location != null) {
            item.onFound().accept(location);
        }
    }
}
