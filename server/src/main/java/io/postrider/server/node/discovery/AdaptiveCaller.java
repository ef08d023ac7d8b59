package io.postrider.server.node.discovery;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.routing.access.Router;
import io.postrider.server.node.support.Stopwatch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the nodes that the whole cluster shares: seeds and catalog replicas. A node's timeout follows its latency, so
 * that retries do not keep an overloaded node overloaded. See journal/measurements/scale-bottlenecks.md.
 */
final class AdaptiveCaller {
    private static final int MIN_TIMEOUT_MS = 3000;
    private static final int MAX_TIMEOUT_MS = 24_000;
    private static final int LATENCY_FACTOR = 2;

    private final Router router;

    /** Only the timeouts above the minimum. */
    private final Map<NodeInfo, Long> timeoutsMs = new HashMap<>();

    AdaptiveCaller(Router router) {
        this.router = router;
    }

    void callNode(NodeInfo node, Request request, Consumer<Response> callback) {
        callNode(node, null, request, callback);
    }

    void callNode(NodeInfo node, @Nullable NodeInfo relay, Request request, Consumer<Response> callback) {
        Stopwatch latency = new Stopwatch(router.getLoop());
        router.callNodeOrRelay(
                node,
                ShardIds.CATALOG,
                relay == null ? null : () -> relay,
                request,
                timeoutsMs.getOrDefault(node, (long) MIN_TIMEOUT_MS),
                response -> {
                    long timeoutMs = Math.min(MAX_TIMEOUT_MS, LATENCY_FACTOR * latency.getElapsedMs());
                    if (timeoutMs > MIN_TIMEOUT_MS) {
                        timeoutsMs.put(node, timeoutMs);
                    } else {
                        timeoutsMs.remove(node);
                    }
                    callback.accept(response);
                });
    }
}
