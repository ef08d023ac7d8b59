package io.postrider.routing.access;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.Batcher;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.CreationDispatcher;
import io.postrider.routing.DirectoryCaller;
import io.postrider.routing.DirectoryMonitor;
import io.postrider.routing.DirectoryRelay;
import io.postrider.routing.FenceDispatcher;
import io.postrider.routing.LocationHints;
import io.postrider.routing.Locator;
import io.postrider.routing.OperationDispatcher;
import io.postrider.routing.PageFetcher;
import io.postrider.routing.RemoteTopologySource;
import io.postrider.routing.RpcCaller;
import io.postrider.routing.ShardCaller;
import io.postrider.routing.SiteLookup;
import io.postrider.routing.placement.TargetResolver;
import io.postrider.routing.sending.ClockSettings;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SendContext;
import io.postrider.routing.sending.Witnesses;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One event loop's access to the cluster, on a node or in a client. It receives the loop's response frames. */
public final class Router implements ClusterAccess {
    private static final int NODE_CACHE_CAPACITY = 1 << 14;
    private static final int CLIENT_CACHE_CAPACITY = 1 << 18;
    private static final int MAX_CONNECTION_SILENCE_MS = 15_000;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final TopologySource topology;
    private final ShardCaller shards;
    private final Batcher.RequestSender directory;
    private final DirectoryRelay relay;
    private final Locator locator;
    private final OperationDispatcher operations;
    private final PageFetcher pages;
    private final CreationDispatcher creations;
    private final FenceDispatcher fences;
    private final TargetResolver targets;
    private final Witnesses witnesses;
    private final SendContext sendContext;

    /** Creates the router of a node's loop. */
    public Router(EventLoop loop, Network network, TopologySource topology, NodeInfo self) {
        this(loop, network, new RpcCaller(loop, network), topology, self, ClockSettings.DEFAULT);
    }

    private Router(
            EventLoop loop,
            Network network,
            RpcCaller caller,
            TopologySource topology,
            @Nullable NodeInfo self,
            ClockSettings settings) {
        this.loop = loop;
        this.caller = caller;
        this.topology = topology;
        shards = new ShardCaller(loop, network, caller, topology);
        directory = new DirectoryCaller(loop, shards, topology, self)::callDirectory;
        relay = new DirectoryRelay(loop, shards);
        locator = new Locator(
                loop,
                new DirectoryMonitor(loop, directory),
                shards::callUntilAvailable,
                new SiteLookup(loop, shards, topology),
                // Nodes avoid connections to the directory.
                self == null ? new LocationHints(loop, caller, shards, topology) : null,
                topology,
                self == null ? CLIENT_CACHE_CAPACITY : NODE_CACHE_CAPACITY);
        operations = new OperationDispatcher(loop, shards, locator);
        pages = new PageFetcher(shards, locator);
        creations = new CreationDispatcher(loop, shards, operations);
        fences = new FenceDispatcher(loop, shards);
        targets = new TargetResolver(loop, caller, shards, topology);
        witnesses = new Witnesses(loop, caller, shards, topology);
        sendContext = new SendContext(loop, shards, locator, operations, topology, witnesses, self == null, settings);
    }

    /** Creates a router that fetches the topology from {@code seeds}, and later from any node. */
    public static Router createForClient(EventLoop loop, Network network, List<NodeInfo> seeds) {
        return createForClient(loop, network, seeds, ClockSettings.DEFAULT, _ -> {});
    }

    /** Passes the topology source to {@code configuration} before its first fetch. */
    public static Router createForClient(
            EventLoop loop,
            Network network,
            List<NodeInfo> seeds,
            ClockSettings settings,
            Consumer<RemoteTopologySource> configuration) {
        RpcCaller caller = new RpcCaller(loop, network);
        RemoteTopologySource topology = new RemoteTopologySource(loop, caller, seeds);
        configuration.accept(topology);
        return new Router(loop, network, caller, topology, null, settings);
    }

    public EventLoop getLoop() {
        return loop;
    }

    public TopologySource getTopology() {
        return topology;
    }

    public DirectoryRelay getRelay() {
        return relay;
    }

    public CreationDispatcher getCreations() {
        return creations;
    }

    public FenceDispatcher getFences() {
        return fences;
    }

    public OperationDispatcher getOperations() {
        return operations;
    }

    public PageFetcher getPages() {
        return pages;
    }

    public TargetResolver getTargets() {
        return targets;
    }

    public SendContext getSendContext() {
        return sendContext;
    }

    public Optional<Integer> findCachedShardId(String mailbox) {
        return Optional.ofNullable(locator.getCachedLocation(mailbox)).map(MailboxLocation::shardId);
    }

    public Locator getLocator() {
        return locator;
    }

    /** See {@link ShardCaller#describeSilentSites}. */
    public String describeSilentSites() {
        return shards.describeSilentSites();
    }

    /** Records a membership that may be newer than the catalog's. */
    public void learnMembership(Membership membership) {
        shards.learnMembership(membership);
    }

    /**
     * Calls the loop of {@code node} that hosts {@code shardId}. The response may be {@code NotLeader}, and is an
     * {@code UNAVAILABLE} failure after a disconnect or {@code timeoutMs}.
     */
    public Cancellable callNode(
            NodeInfo node, int shardId, Request request, long timeoutMs, Consumer<Response> callback) {
        return caller.callNode(node, shardId, request, timeoutMs, callback);
    }

    /** Like {@link #callNode}. If its connection fails or it is silent for half of {@code timeoutMs}, the node is called through the supplied relay, if any. */
    public Cancellable callNodeOrRelay(
            NodeInfo node,
            int shardId,
            @Nullable Supplier<@Nullable NodeInfo> relaySupplier,
            Request request,
            long timeoutMs,
            Consumer<Response> callback) {
        return caller.callNode(node, relaySupplier, shardId, request, timeoutMs, callback);
    }

    @Override
    public Cancellable callShard(int shardId, Request request, Consumer<Response> callback) {
        return request instanceof DirectoryRequest.UpdateLocations
                ? directory.sendRequest(shardId, request, callback)
                : shards.callShard(shardId, request, callback);
    }

    @Override
    public Cancellable queryClient(ClientId client, DataRequest.QueryClient request, Consumer<Response> callback) {
        return witnesses.queryClient(client, request, callback);
    }

    @Override
    public Cancellable checkShardAbsence(int shardId, Runnable onAbsent) {
        TopologySnapshot snapshot = topology.getSnapshot();
        if (snapshot.getShard(shardId) != null) {
            return Cancellable.NONE;
        }
        return shards.callUntilAvailable(
                ShardIds.CATALOG, new ClusterRequest.GetTopology(snapshot.getVersion()), response -> {
                    if (response instanceof ClusterResponse.TopologyChanges changes
                            && changes.topology().version() > 0
                            && snapshot.merge(changes.topology()).getShard(shardId) == null) {
                        onAbsent.run();
                    }
                });
    }

    @Override
    public boolean isConnectedTo(String mailbox) {
        MailboxLocation location = locator.getCachedLocation(mailbox);
        return location != null && shards.getConfirmedLeader(location.shardId(), MAX_CONNECTION_SILENCE_MS) != null;
    }

    @Override
    public @Nullable MailboxLocation getCachedLocation(String mailbox) {
        return locator.getCachedLocation(mailbox);
    }

    @Override
    public boolean prepareRoute(String mailbox, MailboxLocation location) {
        locator.suggestLocation(mailbox, location);
        if (!shards.isRemoteShard(location.shardId())) {
            return false;
        }
        shards.connectToShard(location.shardId());
        return shards.isConnectedToShard(location.shardId());
    }

    /** Like {@link #callShard}, but also retries after an {@code UNAVAILABLE} failure. */
    public Cancellable callUntilAvailable(int shardId, Request request, Consumer<Response> callback) {
        return shards.callUntilAvailable(shardId, request, callback);
    }

    @Override
    public Cancellable execute(
            String mailbox, long mailboxId, RequestId requestId, Operation operation, OperationCallback callback) {
        return operations.executeByName(mailbox, mailboxId, requestId, operation, callback);
    }

    @Override
    public Cancellable moveMailbox(
            String mailbox, long mailboxId, Target target, RequestId requestId, OperationCallback callback) {
        CancellableSlot slot = new CancellableSlot();
        OperationCallback onResult = (resultId, result) -> {
            if (Refusals.NEEDS_CROSS_SITE_SHARD.equals(result) && !target.survivesSite()) {
                slot.setStep(moveMailbox(mailbox, mailboxId, target.withSurvivesSite(true), requestId, callback));
            } else {
                callback.onResult(resultId, result);
            }
        };
        slot.setStep(targets.resolveMoveTarget(
                target,
                1,
                placement -> slot.setStep(execute(mailbox, mailboxId, requestId, placement.assignMove(), onResult)),
                // An earlier owner of the outbox may have sent the move, so the mailbox must log the refusal.
                failure ->
                        slot.setStep(execute(mailbox, mailboxId, requestId, new Operation.Refuse(failure), callback))));
        return slot;
    }

    @Override
    public Cancellable probeSite(String site, int shardId, Consumer<SiteLoads> callback) {
        return targets.probeSite(site, shardId, placement -> {
            NodeInfo owner = getTopology().getSnapshot().findPreferredLeader(shardId);
            callback.accept(new SiteLoads(
                    owner != null && owner.site().equals(site),
                    placement.listPackLoads(shardId),
                    placement.listLoads()));
        });
    }

    @Override
    public Cancellable chooseShards(
            Target target, int count, Consumer<IntSupplier> onResolved, Consumer<Failure> onFailed) {
        return targets.resolveTarget(target, count, placement -> onResolved.accept(placement::assignShard), onFailed);
    }

    @Override
    public Cancellable createMailbox(
            MailboxSpec spec, RequestId requestId, long doubtMs, Consumer<@Nullable Failure> callback) {
        CancellableSlot slot = new CancellableSlot();
        slot.setStep(targets.resolveTarget(
                spec.target(),
                1,
                placement -> slot.setStep(
                        creations.createMailbox(spec, placement.assignShard(), requestId, doubtMs, callback)),
                failure -> slot.setStep(creations.failUnlessExists(spec, failure, requestId, callback))));
        return slot;
    }

    @Override
    public OutboundChannel resumeChannel(
            String mailbox, long mailboxId, int channelId, long nextSequence, ChannelListener listener) {
        return SendChannel.resume(sendContext, mailbox, mailboxId, channelId, nextSequence, listener);
    }
}
