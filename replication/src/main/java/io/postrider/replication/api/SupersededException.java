package io.postrider.replication.api;

import io.postrider.protocol.cluster.NodeInfo;
import java.io.IOException;

/** Another process has started on a copy of this node's data directory, and the peers now ignore this one. */
public final class SupersededException extends IOException {
    private static final long serialVersionUID = 1;

    public SupersededException(NodeInfo node) {
        super("another process has started as " + node.getName()
                + " on a copy of its data directory; run only one of them");
    }
}
