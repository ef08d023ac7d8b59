package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Three nodes behind a faulty network. Node {@code i} is at {@code site-i} and is the preferred leader of data shard
 * {@code i}. All replicas of a shard share one {@link ModelShards}, so a failover only changes who responds.
 */
public final class ModelCluster implements Network {
    public static final int NODE_COUNT = 3;

    public final VirtualLoop loop;
    public final Router router;
    public final ModelShards shards;
    public final List<Node> nodes = new ArrayList<>();
    /** Every request that the router has transmitted. */
    public final List<Request> requests = new ArrayList<>();

    public double lossProbability;
    public double duplicationProbability;
    public int maxJitterMicros;
    public int appendDelayMs;
    public boolean followersReportLeader;

    private final Map<Integer, Node> leaders = new HashMap<>();
    private final List<Consumer<Peer>> disconnectListeners = new ArrayList<>();
    private final Topology topology;
    private Receiver receiver;

    public ModelCluster(long seed) {
        loop = new VirtualLoop(seed);
        shards = new ModelShards(loop);
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes.add(new Node(new NodeInfo(index + 1, "model", index, 1, "", "site-" + index, "machine-" + index)));
        }
        List<NodeInfo> voters = nodes.stream().map(node -> node.info).toList();
        List<Topology.ShardEntry> entries = new ArrayList<>();
        for (int shardId = 0; shardId < getDataShard(NODE_COUNT); shardId++) {
            Node leader = nodes.get(Math.max(0, shardId - ShardIds.FIRST_DATA_SHARD));
            leaders.put(shardId, leader);
            entries.add(new Topology.ShardEntry(new Membership(shardId, 1, voters, List.of()), leader.getNodeId()));
        }
        List<Topology.NodeEntry> nodeEntries = voters.stream()
                .map(info -> new Topology.NodeEntry(info, Topology.NodeState.ACTIVE, new ProcessInfo(1, "", "")))
                .toList();
        topology = new Topology(1, Limits.DEFAULT, nodeEntries, entries);
        router = Router.createForClient(loop, this, voters);
    }

    public static int getDataShard(int nodeIndex) {
        return ShardIds.FIRST_DATA_SHARD + nodeIndex;
    }

    public void setLeader(int shardId, int nodeIndex) {
        leaders.put(shardId, nodes.get(nodeIndex));
    }

    public long countRequests(Class<? extends Request> type) {
        return requests.stream().filter(type::isInstance).count();
    }

    @Override
    public Peer getPeer(NodeInfo node, int shardId) {
        return nodes.get(node.port());
    }

    @Override
    public void setReceiver(FrameType type, Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void addDisconnectListener(Consumer<Peer> listener) {
        disconnectListeners.add(listener);
    }

    private void transmitFrame(Runnable delivery) {
        RandomGenerator random = loop.getRandom();
        for (int copyCount = random.nextDouble() < duplicationProbability ? 2 : 1; copyCount > 0; copyCount--) {
            if (random.nextDouble() >= lossProbability) {
                loop.schedule(500 + random.nextInt(maxJitterMicros + 1), TimeUnit.MICROSECONDS, delivery);
            }
        }
    }

    /** One node. A frozen node discards frames silently, and a crashed one refuses the connection. */
    public final class Node implements Peer {
        public boolean frozen;
        public boolean crashed;
        public boolean hasSlowTransfer;
        private final NodeInfo info;

        Node(NodeInfo info) {
            this.info = info;
        }

        @Override
        public void send(FrameType type, Slice... parts) {
            RequestFrame frame = RequestFrame.CODEC.decode(parts[0]);
            requests.add(frame.request());
            transmitFrame(() -> {
                if (crashed) {
                    disconnectListeners.forEach(listener -> listener.accept(this));
                } else if (!frozen) {
                    serveRequest(frame);
                }
            });
        }

        private void serveRequest(RequestFrame frame) {
            Response response;
            if (frame.request() instanceof ClusterRequest.GetTopology) {
                response = new ClusterResponse.TopologyChanges(topology);
            } else if (leaders.get(frame.shardId()) != this) {
                response = new Response.NotLeader(
                        followersReportLeader ? leaders.get(frame.shardId()).getNodeId() : 0, null);
            } else {
                response = shards.serveRequest(frame.shardId(), frame.request());
            }
            Slice bytes = ResponseFrame.CODEC.encode(new ResponseFrame(frame.callId(), response));
            loop.schedule(
                    switch (response) {
                        case DataResponse.Appended _ -> appendDelayMs;
                        case DataResponse.PromiseQueries _ -> DataRequest.PollQueries.HOLD_MS;
                        default -> 0;
                    },
                    TimeUnit.MILLISECONDS,
                    () -> transmitFrame(() -> receiver.onFrame(this, bytes)));
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean hasSlowTransfer() {
            return hasSlowTransfer;
        }

        @Override
        public Role getRole() {
            return Role.NODE;
        }

        @Override
        public long getNodeId() {
            return info.id();
        }
    }
}
