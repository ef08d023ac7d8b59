package io.postrider.core.catalog;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers a revocation once every node has saved it, or once no more nodes confirm it. */
final class RevocationRollout {
    private static final int POLL_INTERVAL_MS = 20;
    private static final int PROGRESS_TIMEOUT_MS = 5000;

    private final EventLoop loop;
    private final AssignmentPublisher publisher;
    private final Consumer<Response> responder;
    private final long version;
    private final List<NodeInfo> unconfirmedNodes = new ArrayList<>();

    /** Call it after the revocation was applied to {@code state}. */
    RevocationRollout(EventLoop loop, CatalogState state, AssignmentPublisher publisher, Consumer<Response> responder) {
        this.loop = loop;
        this.publisher = publisher;
        this.responder = responder;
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
            responder.accept(new ClusterResponse.Revoked(
                    unconfirmedNodes.stream().map(NodeInfo::getName).toList()));
        } else {
            loop.schedule(
                    POLL_INTERVAL_MS,
                    TimeUnit.MILLISECONDS,
                    () -> pollNodes(hasProgress ? 0 : stalledMs + POLL_INTERVAL_MS));
        }
    }
}
