package io.postrider.server.node.serving;

import io.postrider.core.log.ShardService;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import io.postrider.replication.api.Replica;
import io.postrider.server.node.discovery.AddressBook;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a shard's service to its replica, and answers the open requests when leadership is lost. */
public final class HostedShard implements StateMachine {
    /** Beyond this, the oldest open request gets no {@code NotLeader}, and its caller finds the new leader by timeout. */
    private static final int MAX_TRACKED_REQUESTS = 65_536;

    private static final int MAX_ISOLATION_MS = 300;

    private final Replica replica;
    private final ShardService service;
    private final AddressBook addresses;
    private final Runnable leadershipListener;
    private final RecentResponses recentResponses = new RecentResponses();
    private Set<Consumer<Response>> openResponders = new LinkedHashSet<>();
    private boolean isLeader;
    private long successorId;

    public HostedShard(Replica replica, ShardService service, AddressBook addresses, Runnable leadershipListener) {
        this.replica = replica;
        this.service = service;
        this.addresses = addresses;
        this.leadershipListener = leadershipListener;
    }

    public boolean isLeader() {
        return isLeader;
    }

    public void onRequest(Request request, Principal principal, Consumer<Response> responder) {
        // The empty polls of an isolated leader would hide its successor from a caller with many subscriptions.
        if (!isLeader
                || ((request instanceof DataRequest.Execute
                                || request instanceof DataRequest.Fetch
                                || request instanceof DataRequest.PollLeases)
                        && replica.getIsolationMs() > MAX_ISOLATION_MS)) {
            responder.accept(createRedirect());
            return;
        }
        Response refusal = request instanceof DataRequest.Append ? recentResponses.findRefusal(responder) : null;
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        Set<Consumer<Response>> termResponders = openResponders;
        if (termResponders.size() == MAX_TRACKED_REQUESTS) {
            termResponders.remove(termResponders.iterator().next());
        }
        boolean isRetransmission = !termResponders.add(responder);
        if (isRetransmission && request instanceof DataRequest.Append) {
            // Logging each retransmission of a batch that is still pending would keep a slow log from ever catching up.
            if (replica.isDiskFull()) {
                responder.accept(createDiskFullFailure(true));
            }
            return;
        }
        if (isRetransmission && request instanceof DataRequest.QueryClient) {
            // Each copy would become another query to a client that is already slow.
            return;
        }
        if (isRetransmission && (request instanceof DataRequest.Fetch || request instanceof DataRequest.PollLeases)) {
            // The pages of two streams would have one call id.
            return;
        }
        if (isRetransmission && opensChannels(request) && replica.isDiskFull()) {
            // An open has no effect on messages, so a send that waits for it is definitely not applied.
            responder.accept(createDiskFullFailure(false));
            return;
        }
        service.onRequest(request, principal, response -> {
            if (termResponders == openResponders) {
                if (successorId != 0 && request instanceof DataRequest.Append) {
                    responder.accept(new Response.Successor(successorId));
                }
                if (!DataResponse.Page.isPartialPage(response)) {
                    termResponders.remove(responder);
                }
                responder.accept(
                        response instanceof DataResponse.Appended appended
                                ? recentResponses.recordResponse(responder, appended)
                                : response);
            }
        });
    }

    private static boolean opensChannels(Request request) {
        return request instanceof DataRequest.Execute execute
                && execute.groups().stream().allMatch(group -> group.operation() instanceof Operation.OpenChannel);
    }

    private Failure createDiskFullFailure(boolean isPending) {
        return new Failure(
                ErrorCode.DISK_FULL,
                "shard " + replica.getShardId() + " cannot write its log, because a disk is full",
                isPending);
    }

    /** Makes the senders connect to the voter {@code nodeId}, which is about to lead. 0 ends the announcement. */
    public void announceSuccessor(long nodeId) {
        successorId = nodeId;
    }

    public void logClock() {
        service.logClock();
    }

    public void prepareHandover() {
        service.prepareHandover();
    }

    public Response createRedirect() {
        NodeInfo leader = replica.getLeader();
        return new Response.NotLeader(
                leader == null ? 0 : leader.id(), replica.getMembership().mapNodes(addresses::resolveNode));
    }

    /** Returns null unless this replica leads a data shard. */
    public @Nullable ShardReport readShardReport() {
        List<Response> responses = new ArrayList<>();
        if (isLeader && ShardIds.isDataShard(replica.getShardId())) {
            service.onRequest(new DataRequest.GetReport(), Principal.NODE, responses::add);
        }
        return !responses.isEmpty() && responses.getFirst() instanceof DataResponse.Reported reported
                ? reported.report()
                : null;
    }

    @Override
    public void apply(long index, long term, Slice entry, @Nullable Object attachment) {
        service.apply(index, term, entry, attachment);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        isLeader = true;
        service.onLeadershipAcquired(term);
        leadershipListener.run();
    }

    @Override
    public void onLeadershipLost() {
        isLeader = false;
        Set<Consumer<Response>> responders = openResponders;
        openResponders = new LinkedHashSet<>();
        Response redirect = createRedirect();
        responders.forEach(responder -> responder.accept(redirect));
        responders.clear();
        service.onLeadershipLost();
        leadershipListener.run();
    }

    @Override
    public long getStateBytes() {
        return service.getStateBytes();
    }

    @Override
    public long getHeapBytes() {
        return service.getHeapBytes();
    }

    @Override
    public void setCatchingUp(boolean isCatchingUp) {
        service.setCatchingUp(isCatchingUp);
    }

    @Override
    public void previewEntry(@Nullable Slice entry) {
        service.previewEntry(entry);
    }

    @Override
    public void updateFollowerHeapUsages(List<HeapUsage> usages) {
        service.updateFollowerHeapUsages(usages);
    }

    @Override
    public HeapUsage getHeapUsage() {
        return service.getHeapUsage();
    }

    @Override
    public void setFollowerHeapUsages(List<HeapUsage> usages) {
        service.setFollowerHeapUsages(usages);
    }

    @Override
    public @Nullable Cancellable tryReserveEntry(long byteCount) {
        return service.tryReserveEntry(byteCount);
    }

    @Override
    public boolean isSaturated() {
        return service.isSaturated();
    }

    @Override
    public long getCheckpointIndex() {
        return service.getCheckpointIndex();
    }

    @Override
    public SnapshotSource beginSnapshot() {
        return service.beginSnapshot();
    }

    @Override
    public SnapshotSink beginRestore() {
        return service.beginRestore();
    }
}
