package io.postrider.server.warmup;

import io.postrider.core.context.PlacementSettings;
import io.postrider.core.context.ShardContext;
import io.postrider.core.context.ShardSettings;
import io.postrider.core.context.WebhookClient;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.log.PageAllocator;
import io.postrider.core.policy.RequestValidator;
import io.postrider.core.shard.DataShard;
import io.postrider.core.shard.history.state.HistoryArchive;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.access.Router;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Two data shards and a client on one event loop. They share no state or connection with the node's own shards. */
final class LoopbackCluster implements TopologySource, PageAllocator {
    static final int SHARD_COUNT = 2;

    private static final int PAGE_BYTES = 64 << 10;
    /** With these values a small mailbox warms its destination and is copied in rounds. */
    private static final ShardSettings SETTINGS = new ShardSettings(100, 64, 512, 60_000, 0, Integer.MAX_VALUE)
            .withPlacement(PlacementSettings.createDefault(false));

    final Router router;
    final Router client;

    private final EventLoop loop;
    private final Topology catalog;
    private final TopologySnapshot topology;
    private final List<DataShard> leaders = new ArrayList<>();
    private final List<LoopbackLog> logs = new ArrayList<>();
    private final Map<String, MailboxLocation> locations = new HashMap<>();
    private boolean closed;

    LoopbackCluster(EventLoop loop, HandlerEngine engine, NodeInfo node) {
        this.loop = loop;
        List<Topology.ShardEntry> entries = new ArrayList<>();
        for (int shardId = 0; shardId < ShardIds.FIRST_DATA_SHARD + SHARD_COUNT; shardId++) {
            entries.add(new Topology.ShardEntry(
                    new Membership(shardId, Membership.INITIAL_VERSION, List.of(node), List.of()), node.id()));
        }
        catalog = new Topology(1, Limits.DEFAULT, List.of(), entries);
        topology = TopologySnapshot.EMPTY.merge(catalog);
        router = new Router(loop, createLink(node, Principal.NODE), this, node);
        client = Router.createForClient(loop, createLink(node, Principal.SHARED_DEVICE), List.of(node));
        for (int index = 0; index < SHARD_COUNT; index++) {
            startShard(new ShardContext(
                    ShardIds.FIRST_DATA_SHARD + index,
                    node,
                    loop,
                    router,
                    engine,
                    (checks, callback) -> callback.accept(Collections.<@Nullable Failure>nCopies(checks.size(), null)),
                    this,
                    new RequestValidator(Limits.DEFAULT, false),
                    SETTINGS,
                    HistoryArchive.NONE,
                    WebhookClient.NONE));
        }
    }

    void createMailbox(String name, List<GroupSpec> groups, Runnable onCreated) {
        long mailboxId = locations.size() + 1L;
        locations.put(name, new MailboxLocation(mailboxId, ShardIds.FIRST_DATA_SHARD, 1));
        DataRequest.Installation installation =
                new DataRequest.Installation(List.of(new DataRequest.NamedId(name, mailboxId)), groups, null);
        router.callShard(
                ShardIds.FIRST_DATA_SHARD,
                new DataRequest.Install(ShardIds.getDirectoryShard(name), List.of(installation)),
                _ -> onCreated.run());
    }

    void close() {
        closed = true;
        logs.forEach(LoopbackLog::close);
    }

    @Override
    public TopologySnapshot getSnapshot() {
        return topology;
    }

    @Override
    public List<String> listLocalSites() {
        return List.of();
    }

    @Override
    public void refresh(Runnable onDone) {
        loop.execute(onDone);
    }

    @Override
    public HeapBudget getHeapBudget() {
        return HeapBudget.createUnlimited();
    }

    @Override
    public int getPageBytes() {
        return PAGE_BYTES;
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
        // Direct like the node's pages, so that the compiled message store sees one buffer class.
        return ByteBuffer.allocateDirect(Math.max(byteCount, PAGE_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public void releasePage(ByteBuffer page) {}

    private void startShard(ShardContext context) {
        DataShard leader = new DataShard(context);
        DataShard follower = new DataShard(context);
        LoopbackLog log = new LoopbackLog(loop, leader, follower);
        follower.start(log);
        leader.start(log);
        leader.onLeadershipAcquired(LoopbackLog.TERM);
        leaders.add(leader);
        logs.add(log);
    }

    private LoopbackLink createLink(NodeInfo node, Principal principal) {
        return new LoopbackLink(loop, node.id(), (frame, responder) -> dispatchRequest(frame, principal, responder));
    }

    private void dispatchRequest(RequestFrame frame, Principal principal, Consumer<Response> responder) {
        switch (frame.request()) {
            case DataRequest request -> {
                if (!closed) {
                    leaders.get(frame.shardId() - ShardIds.FIRST_DATA_SHARD).onRequest(request, principal, responder);
                }
            }
            case DirectoryRequest.LookUp lookUp ->
                responder.accept(new DirectoryResponse.Locations(lookUp.names().stream()
                        .map(name -> new DirectoryResponse.NameResult(locations.get(name), null))
                        .toList()));
            case ClusterRequest.GetTopology _ -> responder.accept(new ClusterResponse.TopologyChanges(catalog));
            case ClusterRequest.Ping _ ->
                responder.accept(new Response.Leading(ShardLoad.createUnknown(frame.shardId())));
            default -> responder.accept(Response.DONE);
        }
    }
}
