package io.postrider.client;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.transport.Addresses;
import io.postrider.transport.TransportLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Waits for a client's first topology, and explains why none arrived. It runs on the event loop. */
final class ConnectionAttempt {
    /** One seed's address may now belong to another cluster, so the other seeds get this long to accept. */
    private static final int REJECTION_GRACE_MS = 1000;

    private final Call<Void> call;
    private final TransportLoop loop;
    private final List<NodeInfo> seeds;
    private boolean rejected;

    ConnectionAttempt(Call<Void> call, TransportLoop loop, List<NodeInfo> seeds) {
        this.call = call;
        this.loop = loop;
        this.seeds = seeds;
    }

    void awaitTopology(ClusterClient client) {
        loop.addRejectionListener(this::onRejection);
        call.setAbortHandler(this::describeTimeout);
        var _ = client.getTopology().thenRun(() -> call.complete(null));
    }

    private void onRejection(String reason) {
        if (!rejected) {
            rejected = true;
            Failure failure = new Failure(ErrorCode.UNAUTHORIZED, reason);
            loop.schedule(REJECTION_GRACE_MS, TimeUnit.MILLISECONDS, () -> call.finish(failure));
        }
    }

    private PostriderException describeTimeout(Failure timeout) {
        List<String> addresses = seeds.stream()
                .limit(8)
                .map(seed -> Addresses.formatAddress(seed.host(), seed.port()))
                .toList();
        return new PostriderException(
                ErrorCode.UNAVAILABLE, "no node of the cluster responds at " + addresses + ": " + timeout.message());
    }
}
