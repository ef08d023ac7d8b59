package io.postrider.simulator.check;

import io.postrider.core.heap.HeapLevel;
import io.postrider.protocol.codec.Slice;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.History;

/** Whatever grows, the replicas of a node stay below the part of its heap that the collector needs, also while they load. */
final class HeapChecker extends Checker {
    HeapChecker(SimulatedCluster cluster, History history) {
        super(Property.HEAP, cluster, history);
    }

    @Override
    public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
        if (!cluster.getSpec().hasSmallHeap() || cluster.areHeapsEnlarged()) {
            return;
        }
        long heapBytes = cluster.getSpec().heapBytes();
        long byteCount = replica.getNode().getReplicas().stream()
                .mapToLong(ObservedReplica::getHeapBytes)
                .sum();
        if (byteCount > HeapLevel.GROWTH.computeLimitBytes(heapBytes)) {
            cluster.getCoverage().count("entry on a heap that its own state has filled");
        }
        require(
                byteCount <= HeapLevel.TRANSIENT.computeLimitBytes(heapBytes),
                () -> "the replicas of " + replica.getNode() + " have " + byteCount + " of " + heapBytes + " bytes: "
                        + replica.getNode().getReplicas().stream()
                                .filter(other -> other.getHeapBytes() > heapBytes / 100)
                                .map(other -> other.getHeapBytes() + " in shard " + other.getShardId())
                                .toList());
    }
}
