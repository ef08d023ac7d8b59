package io.postrider.replication.host;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.HostListener;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.SupersededException;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.Incarnations;
import io.postrider.replication.store.SegmentStore;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Envelope;
import io.postrider.replication.wire.FrameBatcher;
import io.postrider.replication.wire.Message;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The replicas of one event loop, with their shared store and connections. Call it on that loop. */
public final class ReplicaHost {

    private final HostEnvironment environment;
    private final HostListener listener;
    private final SegmentStore store;
    private final FrameBatcher batcher;
    private final DelayMonitor delayMonitor;
    private final Map<Integer, ShardReplica> replicas = new TreeMap<>();

    /** The shards whose only replica on this disk so far was created by this process. */
    private final Set<Integer> newShardIds = new HashSet<>();

    private Cancellable tickTimer = Cancellable.NONE;
    private boolean isStopping;
    private boolean isClosed;

    private ReplicaHost(HostEnvironment environment, HostListener listener) throws IOException {
        this.environment = environment;
        this.listener = listener;
        batcher = new FrameBatcher(environment.loop());
        store = new SegmentStore(environment, this::onFatalError);
        delayMonitor =
                new DelayMonitor(environment, store, () -> replicas.values().forEach(ShardReplica::sampleDelays));
    }

    /** Reads the store, which blocks, reports each stored replica to {@code listener}, and starts receiving frames. */
    public static ReplicaHost open(HostEnvironment environment, HostListener listener) throws IOException {
        EntryCompressor.loadLibrary();
        ReplicaHost host = new ReplicaHost(environment, listener);
        host.store.listLogs().forEach(host::startReplicaIfMember);
        environment.network().setReceiver(FrameType.REPLICATION, host::onFrame);
        environment.network().addDisconnectListener(host::onDisconnect);
        host.scheduleTick(0);
        return host;
    }

    /** Returns the replicas in the order of their shard ids. */
    public List<Replica> listReplicas() {
        return replicas.values().stream().map(ShardReplica::getHandle).toList();
    }

    /** Returns whether a replica restores a snapshot or has much of its log left to apply. */
    public boolean hasApplyBacklog() {
        return replicas.values().stream().anyMatch(ShardReplica::hasApplyBacklog);
    }

    /** Returns whether a replica follows a leader that it has yet to catch up with. */
    public boolean isCatchingUp() {
        return replicas.values().stream().anyMatch(replica -> replica.getLeaderId() != 0 && replica.isLagging());
    }

    public boolean isDiskFull() {
        return store.isDiskFull();
    }

    public DelayMonitor getDelayMonitor() {
        return delayMonitor;
    }

    public @Nullable Replica getReplica(int shardId) {
        ShardReplica replica = replicas.get(shardId);
        return replica == null ? null : replica.getHandle();
    }

    /**
     * Creates this node's replica of a new shard, unless the node has or had one. One voter's call is enough: it
     * invites the others. Every call for a shard, on any node, must pass the same {@code initialMembership}. Its first
     * voter campaigns first.
     *
     * @param isProvenNew whether the shard is known not to have existed when this process started. Otherwise the disk
     *     may have lost an earlier replica, so the new one is recovering until the other voters have answered.
     */
    public void bootstrapShard(Membership initialMembership, boolean isProvenNew) {
        int voterCount = initialMembership.voters().size();
        if (voterCount < 1 || voterCount > Memberships.MAX_VOTER_COUNT) {
            throw new IllegalArgumentException(
                    "initialMembership has " + voterCount + " voters, not 1 to " + Memberships.MAX_VOTER_COUNT);
        }
        ShardLog log = store.findLog(initialMembership.shardId());
        // The replacement of a lost shard may start on a node that was a member long ago.
        if (log == null || !isSameEpoch(log, initialMembership)) {
            adoptMembership(initialMembership);
        }
        ShardReplica replica = replicas.get(initialMembership.shardId());
        if (replica != null && isProvenNew && newShardIds.contains(initialMembership.shardId())) {
            replica.trustDisk();
        }
    }

    /** Reports a committed membership of any age. If it is news that this node was removed, the replica is deleted after a comparison with a member. */
    public void observeMembership(Membership membership) {
        if (replicas.containsKey(membership.shardId())) {
            environment.loop().execute(() -> adoptMembership(membership));
        }
    }

    /** Tells the other members of each shard, from now on, that this process is about to end. */
    public void announceStop() {
        isStopping = true;
        replicas.values().forEach(ShardReplica::announceStop);
    }

    /** Stops all replicas, ending their leadership, and closes the files through the executors. */
    public void close() {
        if (!isClosed) {
            isClosed = true;
            tickTimer.cancel();
            replicas.values().forEach(ShardReplica::close);
            replicas.clear();
            store.close();
        }
    }

    private void onFrame(Peer sender, Slice frame) {
        for (Envelope envelope : Envelope.decodeFrame(frame)) {
            switch (envelope.message()) {
                case Message.StateQuery query -> answerQuery(sender, query, envelope.incarnations());
                case Message.StateResponse response -> adoptResponse(sender, response);
                case Message.SnapshotOffer offer -> adoptMembership(offer.committed());
                default -> {}
            }
            deliverMessage(sender, envelope);
        }
    }

    private void deliverMessage(Peer sender, Envelope envelope) {
        ShardLog log = store.findLog(envelope.shardId());
        if (log == null) {
            return;
        }
        mergeIncarnations(log, envelope.incarnations());
        ShardReplica replica = replicas.get(envelope.shardId());
        if (replica == null || envelope.epoch() != Memberships.getEpoch(log.getCommittedMembership())) {
            return;
        }
        if (envelope.incarnations().getNumber(sender.getNodeId())
                == log.getIncarnations().getNumber(sender.getNodeId())) {
            replica.onMessage(sender, envelope.message(), envelope.entries());
        } else if (envelope.message() instanceof Message.RaftMessage) {
            // Tells the sender that it has been superseded.
            batcher.send(sender, createEnvelope(log, new Message.StateQuery(0, log.getCommittedMembership())));
        }
    }

    /** Returns whether {@code reported} has a higher number for some node. */
    private boolean mergeIncarnations(ShardLog log, Incarnations reported) {
        Incarnations known = log.getIncarnations();
        Incarnations merged = known.mergeWith(reported);
        if (isClosed || merged == known) {
            return false;
        }
        NodeInfo self = environment.node();
        ShardReplica replica = replicas.get(log.getShardId());
        if (replica == null || merged.getNumber(self.id()) == known.getNumber(self.id())) {
            log.setIncarnations(merged);
        } else if (replica.isActive()) {
            // If both processes recovered, they would supersede each other for ever.
            onFatalError(new SupersededException(self));
        } else {
            replica.restartRecovery(merged);
        }
        return true;
    }

    /** Recovering and deleted replicas answer too, and so does a node that never had one. */
    private void answerQuery(Peer sender, Message.StateQuery query, Incarnations incarnations) {
        adoptMembership(query.committed());
        ShardLog existing = store.findLog(query.committed().shardId());
        if (isClosed || (existing == null && query.nonce() == 0)) {
            return;
        }
        ShardLog log = existing == null ? store.createLog(query.committed()) : existing;
        boolean hasChanged = mergeIncarnations(log, incarnations);
        if (isClosed) {
            return;
        }
        Envelope response = createEnvelope(
                log,
                new Message.StateResponse(
                        query.nonce(),
                        log.getTerm(),
                        log.getIndex().getLastPosition(),
                        log.getCommittedMembership(),
                        log.listPendingMemberships(),
                        Memberships.isMember(log.getCommittedMembership(), sender.getNodeId())
                                ? null
                                : new Message.History(log.getCommitIndex(), log.listTermStarts(log.getCommitIndex()))));
        // Queries are repeated, so only the first waits for a stalled disk.
        if (log.areIncarnationsDurable()) {
            batcher.send(sender, response);
        } else if (hasChanged) {
            store.runWhenDurable(() -> batcher.send(sender, response));
        }
    }

    private static Envelope createEnvelope(ShardLog log, Message message) {
        return new Envelope(
                log.getShardId(),
                Memberships.getEpoch(log.getCommittedMembership()),
                log.getIncarnations(),
                message,
                List.of());
    }

    private void adoptResponse(Peer sender, Message.StateResponse response) {
        Membership membership = response.committed();
        ShardLog log = store.findLog(membership.shardId());
        if (log == null || !needsComparison(log, membership) || !Memberships.isMember(membership, sender.getNodeId())) {
            adoptMembership(membership);
            return;
        }
        Message.History history = response.history();
        if (history == null || history.commitIndex() < log.getCommitIndex()) {
            // Another member may have more, and the next query or plan repeats the comparison.
            return;
        }
        if (log.divergesFrom(history.termStarts())) {
            Objects.requireNonNull(replicas.get(log.getShardId())).stopDivergedReplica(null);
        } else if (!listener.isRemovedReplicaNeeded(membership)) {
            resetReplica(log, membership);
        }
    }

    /** Returns whether {@code membership} removes a replica that may have the only copy of a second history. */
    private boolean needsComparison(ShardLog log, Membership membership) {
        return replicas.containsKey(log.getShardId())
                && log.getCommitIndex() > 0
                && membership.version() > log.getCommittedMembership().version()
                && isSameEpoch(log, membership)
                && !Memberships.isMember(membership, environment.node().id());
    }

    /** Creates, updates or deletes this node's replica if a committed membership is newer than the one it knows. */
    private void adoptMembership(Membership membership) {
        ShardLog log = store.findLog(membership.shardId());
        if (isClosed
                || (log != null
                        && membership.version() <= log.getCommittedMembership().version())) {
            return;
        }
        boolean isMember = Memberships.isMember(membership, environment.node().id());
        ShardReplica replica = replicas.get(membership.shardId());
        if (log == null) {
            if (isMember) {
                newShardIds.add(membership.shardId());
                startReplicaIfMember(store.createLog(membership));
            }
        } else if (replica != null && isMember && isSameEpoch(log, membership)) {
            replica.adoptMembership(membership);
        } else if (replica != null && needsComparison(log, membership)) {
            replica.queryVoters(membership);
        } else {
            resetReplica(log, membership);
        }
    }

    private static boolean isSameEpoch(ShardLog log, Membership membership) {
        return Memberships.getEpoch(membership) == Memberships.getEpoch(log.getCommittedMembership());
    }

    /** Deletes a replica's data, and starts it again as recovering if {@code membership} includes this node. */
    private void resetReplica(ShardLog log, Membership membership) {
        newShardIds.remove(log.getShardId());
        ShardReplica replica = replicas.remove(log.getShardId());
        if (replica != null) {
            replica.close();
        }
        log.discardContent(membership, isSameEpoch(log, membership));
        if (replica != null) {
            listener.onReplicaDeleted(replica.getHandle());
        }
        startReplicaIfMember(log);
    }

    private void startReplicaIfMember(ShardLog log) {
        if (!Memberships.isMember(
                log.getCommittedMembership(), environment.node().id())) {
            if (log.getIndex().getLastIndex() > 0) {
                log.discardContent(log.getCommittedMembership(), true);
            }
            return;
        }
        ShardReplica replica =
                new ShardReplica(new ReplicaContext(environment, store, batcher, log), listener, unusable -> {
                    if (replicas.get(log.getShardId()) == unusable) {

                        resetReplica(log, log.getCommittedMembership());
                    }
                });
        replicas.put(log.getShardId(), replica);
        replica.start();
    }

    private void onDisconnect(Peer peer) {
        replicas.values().forEach(replica -> replica.onDisconnect(peer));
    }

    /** All replicas share one tick, so that their heartbeats share frames. */
    private void scheduleTick(long tickNumber) {
        tickTimer = environment.loop().schedule(environment.settings().heartbeatMs(), TimeUnit.MILLISECONDS, () -> {
            scheduleTick(tickNumber + 1);
            List.copyOf(replicas.values()).forEach(replica -> replica.onTick(tickNumber));
            if (isStopping) {
                announceStop();
            }
            store.onTick();
            delayMonitor.onTick();
            listener.onTick(tickNumber);
        });
    }

    private void onFatalError(IOException cause) {
        close();
        listener.onFatalError(cause);
    }
}
