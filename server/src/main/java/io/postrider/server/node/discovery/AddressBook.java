package io.postrider.server.node.discovery;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.access.Router;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current addresses of the nodes with which this node shares a shard, and of the catalog's replicas.
 *
 * <p>Memberships and old disks hold stale addresses, and nothing orders them. A differing address is therefore adopted
 * when the node answers there. The lookups may be called from any loop, and the rest only on loop 0.
 */
public final class AddressBook {
    private static final int PROBE_TIMEOUT_MS = 2000;

    private final NodeInfo self;
    private final Router router;
    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
    private final Set<NodeInfo> probedAddresses = new HashSet<>();

    private static final class Entry {
        volatile NodeInfo node;

        Entry(NodeInfo node) {
            this.node = node;
        }
    }

    public AddressBook(NodeInfo self, Router router) {
        this.self = self;
        this.router = router;
        entries.put(self.id(), new Entry(self));
    }

    /** Returns {@code node} with its current address, and tracks that address from now on. */
    public NodeInfo resolveNode(NodeInfo node) {
        return getEntry(node).node;
    }

    public @Nullable NodeInfo findNode(long nodeId) {
        Entry entry = entries.get(nodeId);
        return entry == null ? null : entry.node;
    }

    public void offerAddress(NodeInfo claim) {
        Entry entry = entries.get(claim.id());
        if (entry == null || entry.node.equals(claim) || claim.id() == self.id() || !probedAddresses.add(claim)) {
            return;
        }
        router.callNode(claim, ShardIds.CATALOG, new ClusterRequest.Ping(), PROBE_TIMEOUT_MS, response -> {
            probedAddresses.remove(claim);
            if (!(response instanceof Failure)) {
                entry.node = claim;
            }
        });
    }

    /** Returns a view of {@code network} whose peers follow changes of address. */
    public Network wrapNetwork(Network network) {
        return new Network() {
            @Override
            public Peer getPeer(NodeInfo node, int shardId) {
                return new ResolvedPeer(network, getEntry(node), shardId);
            }

            @Override
            public void setReceiver(FrameType type, Receiver receiver) {
                network.setReceiver(type, receiver);
            }

            @Override
            public void addDisconnectListener(Consumer<Peer> listener) {
                network.addDisconnectListener(listener);
            }
        };
    }

    private Entry getEntry(NodeInfo node) {
        return entries.computeIfAbsent(node.id(), _ -> new Entry(node));
    }

    private static final class ResolvedPeer implements Peer {
        private final Network network;
        private final Entry entry;
        private final int shardId;
        private NodeInfo node;
        private Peer delegate;

        ResolvedPeer(Network network, Entry entry, int shardId) {
            this.network = network;
            this.entry = entry;
            this.shardId = shardId;
            node = entry.node;
            delegate = network.getPeer(node, shardId);
        }

        @Override
        public void send(FrameType type, Slice... parts) {
            getDelegate().send(type, parts);
        }

        @Override
        public boolean isWritable() {
            return getDelegate().isWritable();
        }

        @Override
        public Role getRole() {
            return Role.NODE;
        }

        @Override
        public long getNodeId() {
            return node.id();
        }

        private Peer getDelegate() {
            if (node != entry.node) {
                node = entry.node;
                delegate = network.getPeer(node, shardId);
            }
            return delegate;
        }
    }
}
