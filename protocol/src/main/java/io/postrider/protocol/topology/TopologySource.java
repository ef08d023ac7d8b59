package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The topology cache of a router. */
public interface TopologySource {
    TopologySnapshot getSnapshot();

    /** Makes one attempt to fetch a newer snapshot. {@code onDone} runs later on the router's loop, also on failure. */
    void refresh(Runnable onDone);

    /** Starts a fetch from some node of the local sites, whose caches differ while the catalog is unreachable. */
    default void refreshLocally() {
        refresh(() -> {});
    }

    /** Returns the sites that the caller expects to reach during a partition, the most likely first. */
    List<String> listLocalSites();

    /** Records that a client is at {@code site}. */
    default void declareSite(String site) {}

    /** Records that the caller uses a mailbox of {@code shardId}. */
    default void recordShardUse(int shardId) {}

    /** Returns an active node whose departure is a reason to refresh, or null if this source does not depend on one. */
    default @Nullable NodeInfo chooseWatchedNode() {
        return null;
    }
}
