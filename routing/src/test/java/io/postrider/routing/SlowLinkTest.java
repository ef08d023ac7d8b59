package io.postrider.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call whose request or response is still in transit gets no competing copy. */
class SlowLinkTest {
    private static final int SHARD_ID = ModelCluster.getDataShard(0);

    private final ModelCluster cluster = new ModelCluster(1);
    private final ModelCluster.Node leader = cluster.nodes.getFirst();
    private final List<Response> responses = new ArrayList<>();

    @BeforeEach
    void startSlowCall() {
        cluster.followersReportLeader = true;
        cluster.router.callShard(SHARD_ID, new ClusterRequest.Ping(), responses::add);
        cluster.loop.runUntil(() -> !responses.isEmpty());
        responses.clear();
        leader.frozen = true;
        leader.hasSlowTransfer = true;
        cluster.router.callShard(SHARD_ID, new DataRequest.Reconcile(false, List.of()), responses::add);
        cluster.loop.runFor(10, TimeUnit.SECONDS);
    }

    @Test
    void relayIsTriedOnlyAfterTheTransferStops() {
        assertThat(cluster.countRequests(ClusterRequest.Relay.class)).isZero();
        leader.hasSlowTransfer = false;
        cluster.loop.runFor(1, TimeUnit.SECONDS);
        assertThat(cluster.countRequests(ClusterRequest.Relay.class)).isPositive();
    }

    @Test
    void callIsRetransmittedOnlyAfterTheTransferStops() {
        leader.frozen = false;
        cluster.loop.runFor(10, TimeUnit.SECONDS);
        assertThat(cluster.countRequests(DataRequest.Reconcile.class)).isOne();
        leader.hasSlowTransfer = false;
        cluster.loop.runFor(1, TimeUnit.SECONDS);
        assertThat(responses).containsExactly(Response.DONE);
    }

    @Test
    void newLeaderGetsTheCallDuringTheTransfer() {
        cluster.setLeader(SHARD_ID, 1);
        cluster.loop.runFor(1, TimeUnit.SECONDS);
        assertThat(responses).containsExactly(Response.DONE);
    }
}
