package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.replication.api.Replica;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Probes the links between a shard's followers, which carry nothing until an election needs them. */
public final class FollowerLinkCheck {
    private static final int CHECKS_PER_PROBE = 10;
    private static final int MAX_UNANSWERED_COUNT = 4;
    private static final int PROBE_TIMEOUT_MS = 4000;

    private final LoopContext loop;
    private final Replica replica;
    private final Map<Long, Integer> unansweredCounts = new LinkedHashMap<>();
    private long checkCount;

    public FollowerLinkCheck(LoopContext loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
    }

    /** Call it about once per second. */
    public void probeLinks() {
        if (++checkCount % CHECKS_PER_PROBE != 0 && unansweredCounts.isEmpty()) {
            return;
        }
        NodeInfo leader = replica.getLeader();
        NodeInfo self = loop.getConfig().node();
        // A response covers both directions, so only the lower id of a pair probes.
        List<NodeInfo> peers = replica.getMembership().voters().stream()
                .filter(voter -> leader != null
                        && leader.id() != self.id()
                        && voter.id() != leader.id()
                        && voter.id() > self.id())
                .map(loop.getAddresses()::resolveNode)
                .toList();
        unansweredCounts.keySet().retainAll(NodeInfo.listIds(peers));
        Request request = new ClusterRequest.CheckEligibility();
        for (NodeInfo peer : peers) {
            unansweredCounts.merge(peer.id(), 1, Integer::sum);
            loop.getRouter().callNode(peer, replica.getShardId(), request, PROBE_TIMEOUT_MS, response -> {
                if (!(response instanceof Failure failure && failure.code() == ErrorCode.UNAVAILABLE)) {
                    unansweredCounts.remove(peer.id());
                }
            });
        }
    }

    public List<NodeInfo> listSilentNodes() {
        return replica.getMembership().voters().stream()
                .filter(voter -> unansweredCounts.getOrDefault(voter.id(), 0) > MAX_UNANSWERED_COUNT)
                .toList();
    }
}
