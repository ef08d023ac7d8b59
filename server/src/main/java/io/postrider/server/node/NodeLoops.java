package io.postrider.server.node;

import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Assignment;
import io.postrider.protocol.topology.Membership;
import io.postrider.server.node.agent.NodeAgent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs tasks on the event loops of a node. */
final class NodeLoops implements NodeAgent.Replicas {
    private final List<EventLoop> eventLoops;
    private final AtomicReferenceArray<NodeLoop> nodeLoops;

    interface Opener {
        NodeLoop openLoop(int loopIndex) throws IOException;
    }

    NodeLoops(List<EventLoop> eventLoops) {
        this.eventLoops = eventLoops;
        nodeLoops = new AtomicReferenceArray<>(eventLoops.size());
    }

    void openLoops(Opener opener, Consumer<IOException> onFailure) {
        for (int index = 0; index < eventLoops.size(); index++) {
            int loopIndex = index;
            eventLoops.get(loopIndex).execute(() -> {
                try {
                    nodeLoops.set(loopIndex, opener.openLoop(loopIndex));
                } catch (IOException exception) {
                    onFailure.accept(exception);
                }
            });
        }
    }

    void executeOnFirst(Runnable task) {
        eventLoops.getFirst().execute(task);
    }

    /** Skips a loop that failed to open. */
    private void executeOnEach(Consumer<NodeLoop> task) {
        for (int index = 0; index < eventLoops.size(); index++) {
            int loopIndex = index;
            eventLoops.get(loopIndex).execute(() -> {
                NodeLoop loop = nodeLoops.get(loopIndex);
                if (loop != null) {
                    task.accept(loop);
                }
            });
        }
    }

    /** Runs {@code task} on every loop, and {@code callback} on loop 0 once each has reported its result. */
    <T> void gatherResults(BiConsumer<NodeLoop, Consumer<T>> task, Consumer<List<T>> callback) {
        List<T> results = new ArrayList<>();
        executeOnEach(loop -> task.accept(
                loop,
                result -> executeOnFirst(() -> {
                    results.add(result);
                    if (results.size() == eventLoops.size()) {
                        callback.accept(results);
                    }
                })));
    }

    @Override
    public void bootstrapShard(Membership initialMembership) {
        executeOnEach(loop -> loop.bootstrapShard(initialMembership));
    }

    @Override
    public void applyAssignment(Assignment assignment) {
        executeOnEach(loop -> loop.applyAssignment(assignment));
    }

    @Override
    public void collectReports(boolean probesDisk, Consumer<List<NodeReport>> callback) {
        gatherResults((loop, onResult) -> loop.collectReport(probesDisk, onResult), callback);
    }

    String getWaitReason() {
        for (int index = 0; index < eventLoops.size(); index++) {
            NodeLoop loop = nodeLoops.get(index);
            String reason = loop == null ? "reading the data directory" : loop.getWaitReason();
            if (!reason.isEmpty()) {
                return reason;
            }
        }
        return "";
    }
}
