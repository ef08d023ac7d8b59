package io.postrider.simulator.environment;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Network} of one simulated event loop. */
public final class Endpoint implements Network {
    final SimulatedNetwork network;
    final SimulatedProcess process;
    final Role role;

    /** The sending directions of the open connections. */
    final Set<Link> links = new LinkedHashSet<>();

    private final long nodeId;
    private final Map<FrameType, Network.Receiver> receivers = new EnumMap<>(FrameType.class);
    private final List<Consumer<Peer>> disconnectListeners = new ArrayList<>();
    private final Map<PeerKey, OutboundPeer> peers = new HashMap<>();

    private record PeerKey(long nodeId, String host, int port, int loopIndex) {}

    /** {@code nodeId} is 0 for a client. */
    public Endpoint(SimulatedNetwork network, SimulatedProcess process, Role role, long nodeId) {
        this.network = network;
        this.process = process;
        this.role = role;
        this.nodeId = nodeId;
    }

    public long getNodeId() {
        return nodeId;
    }

    @Override
    public Peer getPeer(NodeInfo node, int shardId) {
        PeerKey key = new PeerKey(node.id(), node.host(), node.port(), node.getLoopIndex(shardId));
        return peers.computeIfAbsent(key, _ -> new OutboundPeer(key, SimulatedNetwork.formatAddress(node)));
    }

    @Override
    public void setReceiver(FrameType type, Network.Receiver receiver) {
        receivers.put(type, receiver);
    }

    @Override
    public void addDisconnectListener(Consumer<Peer> listener) {
        disconnectListeners.add(listener);
    }

    /** Closes every connection, as the operating system does when a process ends. */
    public void closeConnections() {
        List.copyOf(links).forEach(Link::closeConnection);
    }

    void receiveFrame(Peer sender, FrameType type, Slice frame) {
        Network.Receiver receiver = receivers.get(type);
        if (receiver != null) {
            receiver.onFrame(sender, frame);
        }
    }

    /** Reports the end of a connection, unless the report cannot travel from {@code remoteHost}. */
    public void notifyDisconnect(Peer peer, Host remoteHost) {
        if (remoteHost.powered && !remoteHost.blockedDestinations.get(process.host.index)) {
            network.scheduler.scheduleAt(
                    network.scheduler.getNowNanos() + 2 * network.latencyNanos,
                    process,
                    () -> List.copyOf(disconnectListeners).forEach(listener -> listener.accept(peer)));
        }
    }

    @Override
    public String toString() {
        return process.toString();
    }

    /** A handle that connects on demand. */
    private final class OutboundPeer implements Peer {
        private final PeerKey key;
        private final String address;
        private @Nullable Link link;

        OutboundPeer(PeerKey key, String address) {
            this.key = key;
            this.address = address;
        }

        @Override
        public void send(FrameType type, Slice... parts) {
            if (link == null || !link.isOpen()) {
                Endpoint listener = network.findListener(address, key.loopIndex());
                if (listener == null) {
                    return;
                }
                if (!listener.process.isAlive()
                        || process.host.rejectedDestinations.get(listener.process.host.index)
                        || (key.nodeId() != 0 && key.nodeId() != listener.nodeId)) {
                    notifyDisconnect(this, listener.process.host);
                    return;
                }
                link = new Link(Endpoint.this, listener, this);
            }
            link.send(type, parts);
        }

        @Override
        public boolean isWritable() {
            return link == null || link.isWritable();
        }

        @Override
        public boolean isConnected() {
            return link != null && link.isEstablished();
        }

        @Override
        public Role getRole() {
            return Role.NODE;
        }

        @Override
        public long getNodeId() {
            return key.nodeId();
        }
    }
}
