package io.postrider.replication.api;

import io.postrider.protocol.cluster.NodeInfo;
import java.io.IOException;

/** The peers ignore this process: another has started on a copy of its data directory, or its site was abandoned. */
public final class SupersededException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean isAbandoned;

    public SupersededException(NodeInfo node) {
        this(
                "another process has started as " + node.getName()
                        + " on a copy of its data directory; run only one of them",
                false);
    }

    private SupersededException(String message, boolean isAbandoned) {
        super(message);
        this.isAbandoned = isAbandoned;
    }

    public boolean isAbandoned() {
        return isAbandoned;
    }

    public static SupersededException ofAbandonedSite(NodeInfo node) {
        return new SupersededException(
                "site '" + node.site() + "' was abandoned, and the cluster has replaced the shards of " + node.getName()
                        + "; its data is kept, and the machine can join again with an empty data directory",
                true);
    }
}
