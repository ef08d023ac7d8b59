package io.postrider.protocol.topology;

import io.postrider.protocol.cluster.NodeInfo;
import org.jspecify.annotations.Nullable;

/** The topology cache of a router. */
public interface TopologySource {
    TopologySnapshot getSnapshot();

    /** Makes one attempt to fetch a newer snapshot. {@code onDone} runs later on the router's loop, also on failure. */
    void refresh(Runnable onDone);

    /** Returns an active node whose departure is a reason to refresh, or null if this source does not depend on one. */
    default @Nullable NodeInfo chooseWatchedNode() {
        return null;
    }
}
