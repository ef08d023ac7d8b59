package io.postrider.simulator.check;

import io.postrider.core.state.ShardState;
import io.postrider.core.state.SnapshotReader;
import io.postrider.core.state.SnapshotWriter;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.ShadowShard;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replicas apply the same entries without gaps, and their snapshots and final states are equal. */
final class AgreementChecker extends Checker {
    /** Comparing a snapshot costs about as much as a hundred entries. */
    private static final int SNAPSHOT_SAMPLING_PERIOD = 4;

    private final Map<Integer, TreeMap<Long, EntryDigest>> logs = new HashMap<>();
    private int snapshotCount;

    private record EntryDigest(long term, int hash) {}

    AgreementChecker(SimulatedCluster cluster, History history) {
        super(Property.AGREEMENT, cluster, history);
    }

    @Override
    public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
        TreeMap<Long, EntryDigest> log = logs.computeIfAbsent(replica.getShardId(), _ -> new TreeMap<>());
        EntryDigest digest = new EntryDigest(term, Arrays.hashCode(entry.copyBytes()));
        if (log.isEmpty() || index > log.lastKey()) {
            log.put(index, digest);
        }
        require(
                digest.equals(log.get(index)),
                () -> replica + " applies " + digest + " at index " + index + ", another replica " + log.get(index));
        require(
                replica.getAppliedIndex() == ObservedReplica.UNKNOWN_INDEX
                        || Objects.equals(log.lowerKey(index), replica.getAppliedIndex()),
                () -> replica + " applies index " + index + " directly after " + replica.getAppliedIndex());
    }

    @Override
    public @Nullable Consumer<List<Slice>> onSnapshotStarted(ObservedReplica replica) {
        int shardId = replica.getShardId();
        long index = replica.getAppliedIndex();
        if (!ShardIds.isDataShard(shardId)
                || index != history.getShadow(shardId).getAppliedIndex()
                || snapshotCount++ % SNAPSHOT_SAMPLING_PERIOD != 0) {
            return null;
        }
        byte[] expected = encodeShadow(shardId);
        return chunks -> require(
                Arrays.equals(expected, normalizeSnapshot(shardId, chunks)),
                () -> "the snapshot of " + replica + " is not the state at index " + index);
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (List<ObservedReplica> replicas : cluster.groupReplicasByShard().values()) {
            int shardId = replicas.getFirst().getShardId();
            byte[] expected = ShardIds.isDataShard(shardId) ? encodeShadow(shardId) : null;
            for (ObservedReplica replica : replicas) {
                List<Slice> chunks = replica.readSnapshot();
                if (chunks == null) {
                    return replica + " does not finish its snapshot";
                }
                byte[] actual = normalizeSnapshot(shardId, chunks);
                if (expected != null && !Arrays.equals(expected, actual)) {
                    return "the state of " + replica + " differs: "
                            + replica.getReplica().getStatus();
                }
                expected = actual;
            }
        }
        return null;
    }

    private byte[] encodeShadow(int shardId) {
        return normalizeSnapshot(
                shardId, writeSnapshot(history.getShadow(shardId).getState()));
    }

    /** A data shard's snapshot depends on the order of capture and on a cache, so it is restored and written again. */
    private static byte[] normalizeSnapshot(int shardId, List<Slice> chunks) {
        List<Slice> normalized = chunks;
        if (ShardIds.isDataShard(shardId)) {
            ShardState state = ShadowShard.createEmptyState(shardId);
            SnapshotReader reader = new SnapshotReader(state);
            chunks.forEach(reader::writeChunk);
            reader.finish();
            normalized = writeSnapshot(state);
        }
        ByteWriter bytes = new ByteWriter();
        normalized.forEach(chunk -> bytes.writeRaw(chunk.array(), chunk.offset(), chunk.length()));
        return bytes.toByteArray();
    }

    private static List<Slice> writeSnapshot(ShardState state) {
        return ObservedReplica.readChunks(new SnapshotWriter(state, 1 << 20));
    }
}
