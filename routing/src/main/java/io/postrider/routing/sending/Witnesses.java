package io.postrider.routing.sending;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.RpcCaller;
import io.postrider.routing.ShardCaller;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reaches a client through the nodes of its site. A partition between sites cannot make those miss its polls, and they answer without a
 * quorum. See journal/design/client-witnesses.md.
 */
public final class Witnesses {
    /** Exceeds the timeout of a client, for which a witness may hold a query. */
    private static final int CALL_TIMEOUT_MS = 8000;

    /** The shard usually answers sooner, so that a query costs the witnesses nothing. */
    private static final int SHARD_WAIT_MS = 700;

    private static final int RETRY_DELAY_MS = 1000;

    private final EventLoop loop;
    private final RpcCaller caller;
    private final ShardCaller shards;
    private final TopologySource topology;

    public Witnesses(EventLoop loop, RpcCaller caller, ShardCaller shards, TopologySource topology) {
        this.loop = loop;
        this.caller = caller;
        this.shards = shards;
        this.topology = topology;
    }

    /** Returns nodes on different machines of {@code site}, or none if the loss of one machine would look like a partition. */
    List<Long> chooseNodeIds(String site, long clientKey) {
        List<Long> nodeIds = chooseNodeIds(site, clientKey, List.of());
        return nodeIds.size() < 2 ? List.of() : nodeIds;
    }

    private List<Long> chooseNodeIds(String site, long clientKey, List<Long> excludedIds) {
        Map<String, Long> idsByMachine = new LinkedHashMap<>();
        topology.getSnapshot().getNodes().stream()
                .filter(node -> node.state() == Topology.NodeState.ACTIVE
                        && node.info().site().equals(site))
                .map(Topology.NodeEntry::info)
                .filter(node -> !excludedIds.contains(node.id()))
                .sorted(Comparator.comparing(NodeInfo::isSecondary)
                        .thenComparingLong(node -> HashCommon.mix(node.id() ^ clientKey)))
                .forEach(node -> idsByMachine.putIfAbsent(node.machine(), node.id()));
        return idsByMachine.values().stream().limit(ClientId.MAX_WITNESS_COUNT).toList();
    }

    /** Gives no response if the node has left the cluster. */
    Cancellable callWitness(long nodeId, ClientId client, DataRequest request, Consumer<Response> callback) {
        NodeInfo node = findNode(nodeId);
        return node == null
                ? Cancellable.NONE
                : caller.callNode(
                        node, client.shardId(), new ClusterRequest.CallWitness(request), CALL_TIMEOUT_MS, callback);
    }

    /** Implements {@link io.postrider.routing.ClusterAccess#queryClient}. */
    public Cancellable queryClient(ClientId client, DataRequest.QueryClient request, Consumer<Response> callback) {
        return client.witnessIds().isEmpty()
                ? shards.callShard(client.shardId(), request, callback)
                : new Query(client, request, callback);
    }

    private @Nullable NodeInfo findNode(long nodeId) {
        Topology.NodeEntry entry = topology.getSnapshot().getNode(nodeId);
        return entry == null || entry.state() == Topology.NodeState.RETIRED ? null : entry.info();
    }

    /** Any server may relay the answer. Only a witness may report a timeout, unless all of them have left the cluster. */
    private final class Query implements Cancellable {
        private final ClientId client;
        private final DataRequest.QueryClient request;
        private final Consumer<Response> callback;
        private final List<Cancellable> steps = new ArrayList<>();
        private final Set<Long> silentNodeIds = new LinkedHashSet<>();
        /** For each unreachable witness, since when the other nodes of its site have responded. */
        private final Map<Long, Long> peerResponseTimesMs = new LinkedHashMap<>();

        private Cancellable verdict = Cancellable.NONE;
        private @Nullable Response timeout;
        private boolean hasShardTimedOut;
        private boolean hasWitnessTimedOut;
        private boolean hasStartedWitnesses;
        private boolean hasAskedWitnesses;
        private boolean isFinished;

        Query(ClientId client, DataRequest.QueryClient request, Consumer<Response> callback) {
            this.client = client;
            this.request = request;
            this.callback = callback;
            steps.add(shards.callShard(client.shardId(), request, this::onShardResponse));
            steps.add(loop.schedule(SHARD_WAIT_MS, TimeUnit.MILLISECONDS, this::startWitnesses));
        }

        private static boolean hasTimedOut(Response response) {
            return response instanceof DataResponse.ClientAnswer answer && answer.hasTimedOut();
        }

        private void onShardResponse(Response response) {
            if (hasTimedOut(response)) {
                timeout = response;
                hasShardTimedOut = true;
                startWitnesses();
                scheduleVerdict();
            } else {
                finishQuery(response);
            }
        }

        private void startWitnesses() {
            if (hasStartedWitnesses) {
                return;
            }
            hasStartedWitnesses = true;
            if (client.witnessIds().stream()
                    .allMatch(nodeId -> topology.getSnapshot().getNode(nodeId) != null)) {
                askWitnesses();
            } else {
                topology.refresh(this::askWitnesses);
            }
        }

        private void askWitnesses() {
            if (isFinished) {
                return;
            }
            client.witnessIds().stream()
                    .limit(ClientId.MAX_WITNESS_COUNT)
                    .filter(nodeId -> findNode(nodeId) != null)
                    .forEach(silentNodeIds::add);
            hasAskedWitnesses = true;
            scheduleVerdict();
            for (long nodeId : List.copyOf(silentNodeIds)) {
                CancellableSlot slot = new CancellableSlot();
                steps.add(slot);
                askWitness(nodeId, slot);
            }
        }

        private void askWitness(long nodeId, CancellableSlot slot) {
            if (findNode(nodeId) == null) {
                silentNodeIds.remove(nodeId);
                scheduleVerdict();
                return;
            }
            slot.setStep(callWitness(nodeId, client, request, response -> {
                if (response instanceof DataResponse.ClientAnswer && !hasTimedOut(response)) {
                    finishQuery(response);
                    return;
                }
                Runnable retry = () -> slot.setStep(
                        loop.schedule(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> askWitness(nodeId, slot)));
                if (response instanceof Failure && hasShardTimedOut && !hasWitnessTimedOut) {
                    askPeer(nodeId, slot, retry);
                    return;
                }
                retry.run();
                if (hasTimedOut(response) && silentNodeIds.remove(nodeId)) {
                    timeout = response;
                    hasWitnessTimedOut = true;
                    scheduleVerdict();
                }
            }));
        }

        /**
         * If other nodes of a witness's site keep responding while it fails, no partition explains the timeout that the shard has
         * reported. One response is not enough, because links return one by one after a partition.
         */
        private void askPeer(long witnessId, CancellableSlot slot, Runnable retry) {
            NodeInfo witness = findNode(witnessId);
            List<Long> peerIds = witness == null
                    ? List.of()
                    : chooseNodeIds(witness.site(), loop.getRandom().nextLong(), client.witnessIds());
            if (peerIds.isEmpty()) {
                topology.refresh(() -> {});
                retry.run();
                return;
            }
            slot.setStep(callWitness(peerIds.getFirst(), client, request, response -> {
                retry.run();
                if (!hasTimedOut(response)) {
                    peerResponseTimesMs.remove(witnessId);
                    return;
                }
                long nowMs = loop.getMonotonicMs();
                long sinceMs = peerResponseTimesMs.computeIfAbsent(witnessId, _ -> nowMs);
                if (nowMs - sinceMs >= CALL_TIMEOUT_MS && !hasWitnessTimedOut) {
                    hasWitnessTimedOut = true;
                    scheduleVerdict();
                }
            }));
        }

        /** The servers that have not reported the timeout get time to reach the client. The shard may need a failover for that. */
        private void scheduleVerdict() {
            Response response = timeout;
            if (response != null && (hasWitnessTimedOut || (hasAskedWitnesses && silentNodeIds.isEmpty()))) {
                long delayMs = !hasShardTimedOut ? CALL_TIMEOUT_MS : silentNodeIds.isEmpty() ? 0 : RETRY_DELAY_MS;
                verdict.cancel();
                verdict = loop.schedule(delayMs, TimeUnit.MILLISECONDS, () -> finishQuery(response));
            }
        }

        private void finishQuery(Response response) {
            cancel();
            callback.accept(response);
        }

        @Override
        public void cancel() {
            isFinished = true;
            verdict.cancel();
            steps.forEach(Cancellable::cancel);
        }
    }
}
