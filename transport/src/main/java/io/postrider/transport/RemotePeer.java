package io.postrider.transport;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A remote event loop, and the connection on which frames currently leave for it.
 *
 * <p>Two nodes share one connection for both directions, so that TCP acknowledgements travel with data.
 */
final class RemotePeer implements Peer {
    private static final int MAX_RETRY_DELAY_MS = 100;
    private static final int REJECTED_RETRY_DELAY_MS = 1000;
    private static final long MIN_SWITCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final TransportLoop loop;
    private final Principal principal;
    private final int loopSelector;
    private long nodeId;
    private @Nullable NodeInfo address;
    private @Nullable NodeInfo alternateAddress;
    private @Nullable Connection connection;
    private int failureCount;
    private long nextAttemptNanos = System.nanoTime();
    private long switchNanos = System.nanoTime();

    RemotePeer(TransportLoop loop, Principal principal, long nodeId, int loopSelector) {
        this.loop = loop;
        this.principal = principal;
        this.nodeId = nodeId;
        this.loopSelector = loopSelector;
    }

    @Override
    public void send(FrameType type, Slice... parts) {
        if (connection == null && address != null) {
            NodeInfo target = alternateAddress != null && failureCount % 2 == 1 ? alternateAddress : address;
            OutboundConnection attempt = new OutboundConnection(loop, this, target, loopSelector);
            loop.schedule(nextAttemptNanos - System.nanoTime(), TimeUnit.NANOSECONDS, attempt::resolveAndConnect);
            connection = attempt;
        }
        if (connection != null) {
            connection.sendFrame(type.ordinal(), parts);
        }
    }

    @Override
    public boolean isWritable() {
        return connection == null || connection.isWritable();
    }

    @Override
    public boolean isConnected() {
        return connection != null && connection.isAuthenticated();
    }

    /** Replication can occupy a node's connection indefinitely, which must not stop its retransmissions. */
    @Override
    public boolean hasSlowTransfer() {
        return loop.getTransport().getNodeId() == 0 && connection != null && connection.hasSlowTransfer();
    }

    @Override
    public Role getRole() {
        return principal.role();
    }

    @Override
    public Principal getPrincipal() {
        return principal;
    }

    @Override
    public long getNodeId() {
        return nodeId;
    }

    /** Callers may disagree about a node that changed its address, so attempts alternate between the last two. */
    void addAddress(NodeInfo node) {
        if (!hasSameAddress(address, node) && !hasSameAddress(alternateAddress, node)) {
            alternateAddress = address;
            address = node;
        }
    }

    /** Prefers a connection that the other end has just opened: it has usually lost the previous one. */
    void attachConnection(Connection inbound) {
        connection = inbound;
        switchNanos = System.nanoTime();
        failureCount = 0;
    }

    /**
     * After both ends have dialled, the lower node id follows the other's choice and one connection becomes idle. Input
     * that continues on both comes from two processes with one id, and the superseded one must get an answer too.
     */
    void recordInput(Connection source) {
        if (connection != source
                && (connection == null
                        || loop.getTransport().getNodeId() < nodeId
                        || System.nanoTime() - switchNanos > MIN_SWITCH_INTERVAL_NANOS)) {
            connection = source;
            switchNanos = System.nanoTime();
        }
    }

    void recordAcceptance(long remoteNodeId) {
        nodeId = remoteNodeId;
        failureCount = 0;
    }

    void recordRejection(String reason) {
        nextAttemptNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(REJECTED_RETRY_DELAY_MS);
        loop.execute(() -> loop.reportRejection(reason));
    }

    void detachConnection(Connection closed) {
        if (connection != closed) {
            return;
        }
        connection = null;
        long delayMs = Math.min(MAX_RETRY_DELAY_MS, 10L * failureCount++);
        long attemptNanos = System.nanoTime()
                + (long) (TimeUnit.MILLISECONDS.toNanos(delayMs)
                        * loop.getRandom().nextDouble(0.5, 1));
        if (attemptNanos - nextAttemptNanos > 0) {
            nextAttemptNanos = attemptNanos;
        }
        loop.reportDisconnect(this);
    }

    private static boolean hasSameAddress(@Nullable NodeInfo known, NodeInfo node) {
        return known != null && known.port() == node.port() && known.host().equals(node.host());
    }
}
