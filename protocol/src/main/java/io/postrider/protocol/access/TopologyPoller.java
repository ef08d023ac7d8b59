package io.postrider.protocol.access;

import io.postrider.protocol.runtime.Backoff;

/** Keeps a client's topology current, so that it knows some node after all those that it started with have left. */
public final class TopologyPoller {
    private static final int MIN_INTERVAL_MS = 10_000;

    /** Replacing all nodes takes longer in a larger cluster, which also has more clients. */
    private static final int INTERVAL_MS_PER_NODE = 500;

    private TopologyPoller() {}

    /** Polls until the router's loop stops. Call it on that loop, where {@code listener} runs after each poll. */
    public static void startPolling(Router router, Runnable listener) {
        Backoff.scheduleWithJitter(
                router.getLoop(),
                computeIntervalMs(router),
                () -> router.getTopology().refresh(() -> {
                    listener.run();
                    startPolling(router, listener);
                }));
    }

    public static int computeIntervalMs(Router router) {
        return Math.max(
                MIN_INTERVAL_MS,
                INTERVAL_MS_PER_NODE * router.getTopology().getSnapshot().getNodeCount());
    }
}
