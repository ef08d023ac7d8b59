package io.postrider.server.http;

import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import io.postrider.routing.access.TopologyPoller;
import io.postrider.transport.Addresses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A few addresses of active nodes, which let an HTTP client outlive its seeds. Any thread may read them. */
final class NodeSample {
    private static final int MAX_NODE_COUNT = 6;

    private final Router router;
    private volatile List<String> addresses = List.of();
    private long sampledAtNs;

    /** An idle client asks again after {@code pollIntervalMs}. */
    record Listing(List<String> addresses, int pollIntervalMs) {}

    /** Call it on the router's loop. */
    NodeSample(Router router) {
        this.router = router;
        router.getTopology().refresh(this::sampleNodes);
        TopologyPoller.startPolling(router, this::sampleNodes);
    }

    List<String> getAddresses() {
        return addresses;
    }

    /** Returns a sample that is at most a second old. */
    CompletableFuture<Listing> listNodes() {
        CompletableFuture<Listing> result = new CompletableFuture<>();
        Runnable complete = () -> result.complete(new Listing(addresses, TopologyPoller.computeIntervalMs(router) / 2));
        router.getLoop().execute(() -> {
            if (!addresses.isEmpty() && router.getLoop().getNanoTime() - sampledAtNs < TimeUnit.SECONDS.toNanos(1)) {
                complete.run();
            } else {
                router.getTopology().refresh(() -> {
                    sampleNodes();
                    complete.run();
                });
            }
        });
        return result;
    }

    private void sampleNodes() {
        List<Topology.NodeEntry> nodes =
                new ArrayList<>(router.getTopology().getSnapshot().getNodes());
        Collections.shuffle(nodes, router.getLoop().getRandom());
        addresses = nodes.stream()
                .filter(node -> node.state() == Topology.NodeState.ACTIVE)
                .sorted(Comparator.comparing(node -> node.info().isSecondary()))
                .limit(MAX_NODE_COUNT)
                .map(node ->
                        Addresses.formatAddress(node.info().host(), node.info().port()))
                .toList();
        sampledAtNs = router.getLoop().getNanoTime();
    }
}
