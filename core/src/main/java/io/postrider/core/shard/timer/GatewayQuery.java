package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;

/** Checks that a node which passes on the HTTP requests of devices is responding. */
final class GatewayQuery extends WatermarkQuery {
    private static final int PING_TIMEOUT_MS = 1000;

    /** The Python client tries the next node after at most 5 s without a response. */
    private static final int NODE_CHANGE_MS = 6000;

    /** A device that has not changed nodes by then is silent. Its channel counts as active for up to two sweeps. */
    private static final int IGNORED_FAILURE_MS = 120_000;

    private final NodeInfo gateway;

    GatewayQuery(Leadership leadership, NodeInfo gateway) {
        super(leadership);
        this.gateway = gateway;
    }

    @Override
    void sendRequests() {
        long startMs = leadership.clock.getNowMs();
        steps.add(leadership.track(complete -> leadership
                .context
                .cluster()
                .callNode(
                        gateway,
                        leadership.state.shardId,
                        new ClusterRequest.Ping(),
                        PING_TIMEOUT_MS,
                        response -> complete.accept(() -> onResponse(startMs, response)))));
    }

    private void onResponse(long startMs, Response response) {
        long elapsedMs = leadership.clock.getNowMs() - startMs;
        if (response instanceof Failure) {
            publishWatermark(startMs + IGNORED_FAILURE_MS, NODE_CHANGE_MS);
        } else {
            publishWatermark(startMs, ShardClock.computeHoldMs(elapsedMs, elapsedMs));
        }
    }
}
