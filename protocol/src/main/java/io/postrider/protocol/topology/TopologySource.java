package io.postrider.protocol.topology;

import io.postrider.protocol.access.Router;

/** The topology cache of a {@link Router}. */
public interface TopologySource {
    TopologySnapshot getSnapshot();

    /** Makes one attempt to fetch a newer snapshot. {@code onDone} runs later on the router's loop, also on failure. */
    void refresh(Runnable onDone);
}
