package io.postrider.client;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.transport.Addresses;
import io.postrider.transport.TransportLoop;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Waits for a client's first topology, and explains why none arrived. It runs on the event loop. */
final class ConnectionAttempt {
    private final Call<Void> call;
    private final TransportLoop loop;
    private final List<NodeInfo> seeds;
    private final TopologySource topology;
    private @Nullable Failure rejection;
    private boolean hasSeedRejected;

    ConnectionAttempt(Call<Void> call, TransportLoop loop, TopologySource topology, List<NodeInfo> seeds) {
        this.topology = topology;
        this.call = call;
        this.loop = loop;
        this.seeds = seeds;
    }

    void awaitTopology(ClusterClient client) {
        loop.addRejectionListener(this::onRejection);
        call.setAbortHandler(this::describeTimeout);
        var _ = client.getTopology().thenRun(() -> call.complete(null));
    }

    /**
     * An address may now belong to another cluster, so the other nodes get their turn. If only a cached address refuses, the
     * cluster may still be starting.
     */
    private void onRejection(String reason) {
        if (!hasSeedRejected) {
            Failure failure = new Failure(ErrorCode.UNAUTHORIZED, reason);
            rejection = failure;
            hasSeedRejected = listSeedAddresses().anyMatch(reason::contains);
            if (hasSeedRejected) {
                topology.refresh(() -> call.finish(topology.getSnapshot().getVersion() == 0 ? failure : null));
            }
        }
    }

    private Stream<String> listSeedAddresses() {
        return seeds.stream().map(seed -> Addresses.formatAddress(seed.host(), seed.port()));
    }

    private PostriderException describeTimeout(Failure timeout) {
        if (rejection != null) {
            return new PostriderException(rejection, false);
        }
        List<String> addresses = listSeedAddresses().limit(8).toList();
        return new PostriderException(
                ErrorCode.UNAVAILABLE, "no node of the cluster responds at " + addresses + ": " + timeout.message());
    }
}
