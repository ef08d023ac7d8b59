package io.postrider.protocol.cluster;

/** The unit of which the replicas of a shard occupy three. */
public enum FailureDomain {
    MACHINE,
    SITE;

    /** Returns whether one failure can stop both nodes. */
    public boolean isShared(NodeInfo first, NodeInfo second) {
        return first.machine().equals(second.machine())
                || (this == SITE && first.site().equals(second.site()));
    }
}
