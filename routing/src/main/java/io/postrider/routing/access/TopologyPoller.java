package io.postrider.routing.access;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;

/** Keeps a client's topology current, so that it knows some node after all those that it started with have left. */
public final class TopologyPoller {
    private static final int MIN_INTERVAL_MS = 10_000;

    /** Replacing all nodes takes longer in a larger cluster, which also has more clients. */
    private static final int INTERVAL_MS_PER_NODE = 500;

    private static final Backoff EARLY_POLL_BACKOFF = new Backoff(20, MIN_INTERVAL_MS);

    private final Router router;
    private final Runnable listener;
    private int earlyPollCount;

    private TopologyPoller(Router router, Runnable listener) {
        this.router = router;
        this.listener = listener;
    }

    /** Polls until the router's loop stops. Call it on that loop, where {@code listener} runs after each poll. */
    public static void startPolling(Router router, Runnable listener) {
        new TopologyPoller(router, listener).schedulePoll();
    }

    /** Polls early if the watched node is drained or disconnects, because the other known nodes may be next. */
    private void schedulePoll() {
        CancellableSlot watch = new CancellableSlot();
        Cancellable timer = Backoff.scheduleWithJitter(router.getLoop(), computeIntervalMs(router), () -> {
            watch.cancel();
            earlyPollCount = 0;
            pollTopology();
        });
        NodeInfo node = router.getTopology().chooseWatchedNode();
        if (node != null) {
            Request request = new ClusterRequest.WatchNode();
            watch.setStep(router.callNode(node, ShardIds.CATALOG, request, 4L * computeIntervalMs(router), response -> {
                timer.cancel();
                EARLY_POLL_BACKOFF.scheduleRetry(router.getLoop(), earlyPollCount++, this::pollTopology);
            }));
        }
    }

    private void pollTopology() {
        router.getTopology().refresh(() -> {
            listener.run();
            schedulePoll();
        });
    }

    public static int computeIntervalMs(Router router) {
        return Math.max(
                MIN_INTERVAL_MS,
                INTERVAL_MS_PER_NODE * router.getTopology().getSnapshot().getNodeCount());
    }
}
