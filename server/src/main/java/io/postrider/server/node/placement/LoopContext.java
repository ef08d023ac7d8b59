package io.postrider.server.node.placement;

import io.postrider.protocol.rpc.Failure;
import io.postrider.replication.host.ReplicaHost;
import io.postrider.routing.access.Router;
import io.postrider.server.history.HistoryVolume;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.discovery.AddressBook;
import io.postrider.server.node.discovery.CatalogClient;
import org.jspecify.annotations.Nullable;

/** What the supervision of a replica needs from the event loop that hosts it. */
public interface LoopContext {
    NodeConfig getConfig();

    Router getRouter();

    AddressBook getAddresses();

    CatalogClient getCatalog();

    ReplicaHost getHost();

    HistoryVolume getHistory();

    ReplicaReservations getReservations();

    long getUptimeMs();

    /** Returns why this node should lead no shard, which is a full disk or the lack of workers, or null. */
    @Nullable
    Failure checkEligibility();

    /** Warms the code of a data shard's leader unless it is warm, and then runs {@code onDone}. */
    void warmUpNode(Runnable onDone);

    /** Returns whether the node is handing over its leaderships before it exits. */
    boolean isStopping();
}
