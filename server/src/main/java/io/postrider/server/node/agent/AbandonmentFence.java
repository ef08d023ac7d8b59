package io.postrider.server.node.agent;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.api.SupersededException;
import io.postrider.server.node.config.LoopEnvironment;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the nodes of abandoned sites out of the cluster, which has replaced their shards. This node discards their frames and
 * tells them to exit. Any thread may call it. See journal/design/abandoned-sites.md.
 */
public final class AbandonmentFence {
    private final NodeInfo self;
    private final Consumer<IOException> onFatalError;
    private volatile LongSet abandonedIds = LongSet.of();

    public AbandonmentFence(NodeInfo self, Consumer<IOException> onFatalError) {
        this.self = self;
        this.onFatalError = onFatalError;
    }

    public LoopEnvironment wrapEnvironment(LoopEnvironment environment) {
        return environment.withNetwork(new FencedNetwork(environment.network()));
    }

    void setAbandonedIds(List<Long> nodeIds) {
        LongSet copy = new LongOpenHashSet(nodeIds);
        // Clients have this id.
        copy.remove(0);
        abandonedIds = copy;
    }

    /** Ends this process, and returns true, if it is one of {@code nodeIds}. */
    boolean exitIfAbandoned(List<Long> nodeIds) {
        boolean isAbandoned = nodeIds.contains(self.id());
        if (isAbandoned) {
            onFatalError.accept(SupersededException.ofAbandonedSite(self));
        }
        return isAbandoned;
    }

    private final class FencedNetwork implements Network {
        private final Network network;

        FencedNetwork(Network network) {
            this.network = network;
        }

        @Override
        public Peer getPeer(NodeInfo node, int shardId) {
            return network.getPeer(node, shardId);
        }

        @Override
        public void setReceiver(FrameType type, Receiver receiver) {
            network.setReceiver(type, (sender, frame) -> {
                LongSet nodeIds = abandonedIds;
                if (nodeIds.isEmpty() || !nodeIds.contains(sender.getNodeId())) {
                    receiver.onFrame(sender, frame);
                } else {
                    ClusterRequest request = new ClusterRequest.FenceNode(sender.getNodeId());
                    sender.send(
                            FrameType.REQUEST,
                            RequestFrame.CODEC.encode(new RequestFrame(0, ShardIds.CATALOG, request)));
                }
            });
        }

        @Override
        public void addDisconnectListener(Consumer<Peer> listener) {
            network.addDisconnectListener(listener);
        }
    }
}
