package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Waits until every node has a revocation or new limits, or no more nodes confirm that. Reports the names of the others. */
final class NodeRollout {
    private static final int POLL_INTERVAL_MS = 20;
    private static final int PROGRESS_TIMEOUT_MS = 5000;

    private final EventLoop loop;
    private final AssignmentPublisher publisher;
    private final Consumer<List<String>> callback;
    private final long version;
    private final List<NodeInfo> unconfirmedNodes = new ArrayList<>();

    /** Call it after the change was applied to {@code state}. */
    NodeRollout(EventLoop loop, CatalogState state, AssignmentPublisher publisher, Consumer<List<String>> callback) {
        this.loop = loop;
        this.publisher = publisher;
        this.callback = callback;
        version = state.getControllerVersion();
        state.listNodes().stream()
                .filter(node -> !node.hasLeft())
                .forEach(node -> unconfirmedNodes.add(node.getInfo()));
    }

    void start() {
        publisher.requestConfirmations(version);
        pollNodes(0);
    }

    private void pollNodes(int stalledMs) {
        boolean hasProgress = unconfirmedNodes.removeIf(node -> publisher.hasSavedControllers(node.id(), version));
        if (unconfirmedNodes.isEmpty() || stalledMs >= PROGRESS_TIMEOUT_MS) {
            callback.accept(unconfirmedNodes.stream().map(NodeInfo::getName).toList());
        } else {
            loop.schedule(
                    POLL_INTERVAL_MS,
                    TimeUnit.MILLISECONDS,
                    () -> pollNodes(hasProgress ? 0 : stalledMs + POLL_INTERVAL_MS));
        }
    }
}
