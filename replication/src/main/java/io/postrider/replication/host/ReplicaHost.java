package io.postrider.replication.host;

import io.postrider.protocol.cluster.Membership;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.HostListener;
import io.postrider.replication.api.Replica;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas of one event loop, with their shared store and connections. Call it on that loop. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicaHost {
    private ReplicaHost() {}

    /** Reads the store, which blocks, reports each stored replica to {@code listener}, and starts receiving frames. */
    public static ReplicaHost open(HostEnvironment environment, HostListener listener) throws IOException {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Returns the replicas in the order of their shard ids. */
    public List<Replica> listReplicas() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public @Nullable Replica getReplica(int shardId) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /**
     * Creates this node's replica of a new shard, unless the node has or had one. One voter's call is enough: it
     * invites the others. Every call for a shard, on any node, must pass the same {@code initialMembership}.
     *
     * @param isProvenNew whether the shard is known not to have existed when this process started. Otherwise the disk
     *     may have lost an earlier replica, so the new one is recovering until all other members have answered.
     */
    public void bootstrapShard(Membership initialMembership, boolean isProvenNew) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Reports a committed membership of any age. If it is news that this node was removed, the replica is deleted. */
    public void observeMembership(Membership membership) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Stops all replicas, ending their leadership, and closes the files through the executors. */
    public void close() {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
