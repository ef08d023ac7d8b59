package io.postrider.simulator.harness;

import io.postrider.protocol.codec.Slice;
import io.postrider.simulator.environment.Host;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sees what the live processes of a cluster do. */
public interface ClusterObserver {
    /** Runs before {@code replica} applies the entry, so a crash injected here precedes all of its consequences. */
    default void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {}

    default void onLeadershipAcquired(ObservedReplica replica, long term) {}

    /** Returns null, or the receiver of the chunks once the snapshot is complete. */
    default @Nullable Consumer<List<Slice>> onSnapshotStarted(ObservedReplica replica) {
        return null;
    }

    /** {@code content} is valid only during the call. */
    default void onDiskSynced(Host host, Slice content) {}
}
