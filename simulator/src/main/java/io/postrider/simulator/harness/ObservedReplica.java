package io.postrider.simulator.harness;

import io.postrider.core.log.ShardService;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import io.postrider.replication.api.Replica;
import io.postrider.simulator.environment.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the calls between a replica and its state machine, and asserts that both keep their contract. */
public final class ObservedReplica implements ShardService {
    /** The applied index of a replica that has applied nothing since it was created or restored. */
    public static final long UNKNOWN_INDEX = 0;

    private final SimulatedNode node;
    private final SimulatedProcess process;
    private final int shardId;
    private final ShardService service;
    private @Nullable Replica replica;
    private long appliedIndex = UNKNOWN_INDEX;
    private long leaderTerm;
    private boolean snapshotOpen;
    private boolean restoring;
    private boolean closed;

    ObservedReplica(SimulatedNode node, SimulatedProcess process, int shardId, ShardService service) {
        this.node = node;
        this.process = process;
        this.shardId = shardId;
        this.service = service;
    }

    public SimulatedNode getNode() {
        return node;
    }

    public int getShardId() {
        return shardId;
    }

    public Replica getReplica() {
        return Objects.requireNonNull(replica);
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns the term in which this replica believes that it leads, or 0. */
    public long getLeaderTerm() {
        return leaderTerm;
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns a snapshot of the current state, or null while the state machine cannot take one. */
    public @Nullable List<Slice> readSnapshot() {
        return snapshotOpen || restoring ? null : readChunks(service.beginSnapshot());
    }

    /** Applies {@code entry} to this replica alone, as a bug or a memory error would change its state. */
    public void corruptState(Slice entry) {
        service.apply(appliedIndex, 0, entry, null);
    }

    /** Reads and closes {@code source}. */
    public static List<Slice> readChunks(SnapshotSource source) {
        List<Slice> chunks = new ArrayList<>();
        for (Slice chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
            chunks.add(chunk);
        }
        source.close();
        return chunks;
    }

    @Override
    public void start(ReplicatedLog log) {
        replica = (Replica) log;
        service.start(log);
    }

    @Override
    public void onRequest(Request request, Principal principal, Consumer<Response> responder) {
        requireContract(leaderTerm != 0, "a request reached a replica that does not lead");
        service.onRequest(request, principal, responder);
    }

    @Override
    public void close() {
        requireContract(leaderTerm == 0 && !snapshotOpen, "closed while it leads or has a snapshot open");
        closed = true;
        service.close();
    }

    @Override
    public void apply(long index, long term, Slice entry, @Nullable Object attachment) {
        requireContract(index > appliedIndex && !restoring, "an entry applied twice or during a restore");
        List<ClusterObserver> observers = getObservers();
        for (int observerIndex = 0; observerIndex < observers.size(); observerIndex++) {
            observers.get(observerIndex).onEntryCommitted(this, index, term, entry);
        }
        appliedIndex = index;
        service.apply(index, term, entry, attachment);
        if (service.getCheckpointIndex() == index) {
            node.getCluster().getCoverage().count("checkpoint");
        }
    }

    @Override
    public void onLeadershipAcquired(long term) {
        requireContract(leaderTerm == 0 && !restoring, "acquired leadership twice or during a restore");
        leaderTerm = term;
        List.copyOf(getObservers()).forEach(observer -> observer.onLeadershipAcquired(this, term));
        service.onLeadershipAcquired(term);
    }

    @Override
    public void onLeadershipLost() {
        requireContract(leaderTerm != 0, "lost a leadership that it did not have");
        leaderTerm = 0;
        service.onLeadershipLost();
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
        requireContract(!snapshotOpen && !restoring, "a snapshot began during a snapshot or restore");
        snapshotOpen = true;
        List<Consumer<List<Slice>>> receivers = new ArrayList<>();
        for (ClusterObserver observer : getObservers()) {
            Consumer<List<Slice>> receiver = observer.onSnapshotStarted(this);
            if (receiver != null) {
                receivers.add(receiver);
            }
        }
        SnapshotSource source = service.beginSnapshot();
        List<Slice> chunks = new ArrayList<>();
        return new SnapshotSource() {
            @Override
            public @Nullable Slice readChunk() {
                Slice chunk = source.readChunk();
                if (chunk == null) {
                    receivers.forEach(receiver -> receiver.accept(chunks));
                } else {
                    chunks.add(chunk);
                }
                return chunk;
            }

            @Override
            public void close() {
                snapshotOpen = false;
                source.close();
            }
        };
    }

    @Override
    public SnapshotSink beginRestore() {
        requireContract(leaderTerm == 0 && !snapshotOpen, "a restore began on a leader or during a snapshot");
        restoring = true;
        appliedIndex = UNKNOWN_INDEX;
        node.getCluster().getCoverage().count("snapshot restore");
        return service.beginRestore().andThen(() -> restoring = false);
    }

    private List<ClusterObserver> getObservers() {
        return process.isAlive() ? node.getCluster().observers : List.of();
    }

    private void requireContract(boolean condition, String violation) {
        if (!condition || closed) {
            throw new AssertionError(
                    "state machine contract, " + this + ": " + (closed ? "called after close" : violation));
        }
    }

    @Override
    public String toString() {
        return "shard " + shardId + " on " + node;
    }

    @Override
    public void prepareLeadership(Runnable onReady) {
        service.prepareLeadership(onReady);
    }

    @Override
    public void logClock() {
        service.logClock();
    }

    @Override
    public void prepareHandover() {
        service.prepareHandover();
    }

    @Override
    public Response readHints(List<String> names) {
        return service.readHints(names);
    }

    @Override
    public int getMailboxCount() {
        return service.getMailboxCount();
    }

    @Override
    public boolean isActive() {
        return service.isActive();
    }

    @Override
    public int getSlowdownPercent() {
        return service.getSlowdownPercent();
    }

    @Override
    public boolean isWarm() {
        return service.isWarm();
    }

    @Override
    public void balanceLoad(ShardLoad load, int latestPercent) {
        service.balanceLoad(load, latestPercent);
    }

    @Override
    public List<String> listProblems() {
        return service.listProblems();
    }
}
