package io.postrider.protocol.cluster;

/**
 * A node as users see it.
 *
 * @param state {@code up}, {@code down}, {@code draining} or {@code retired}
 * @param mailboxCount the mailboxes of the shards that the node leads; counted only for a {@link ClusterStatus}
 */
public record NodeStatus(NodeInfo info, String state, ProcessInfo process, int mailboxCount) {
    public boolean isUp() {
        return state.equals("up");
    }
}
