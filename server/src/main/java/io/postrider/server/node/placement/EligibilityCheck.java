package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.replication.api.Replica;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader resign while its disk is full or its node cannot start workers, if a voter can do its work. */
public final class EligibilityCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(EligibilityCheck.class);
    private static final int QUERY_TIMEOUT_MS = 2000;

    /** Disks of one size fill together. The others must notice that first, because their votes need space. */
    private static final int MIN_FAILED_CHECK_COUNT = 7;

    private final LoopContext loop;
    private final Replica replica;
    private int failedCheckCount;
    private int openQueryCount;

    public EligibilityCheck(LoopContext loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
    }

    /** Call it about once per second. */
    public void resignIfIneligible() {
        Failure failure = loop.checkEligibility();
        failedCheckCount = failure == null ? 0 : failedCheckCount + 1;
        if (failure == null || failedCheckCount < MIN_FAILED_CHECK_COUNT || openQueryCount > 0) {
            return;
        }
        List<NodeInfo> voters = replica.getStatus().followers().stream()
                .filter(follower -> follower.isVoter() && follower.isCaughtUp())
                .map(follower -> loop.getAddresses().resolveNode(follower.node()))
                .toList();
        List<NodeInfo> eligibleVoters = new ArrayList<>();
        openQueryCount = voters.size();
        Request request = new ClusterRequest.CheckEligibility();
        for (NodeInfo voter : voters) {
            loop.getRouter().callNode(voter, replica.getShardId(), request, QUERY_TIMEOUT_MS, response -> {
                if (response instanceof Response.Done) {
                    eligibleVoters.add(voter);
                }
                if (--openQueryCount == 0) {
                    transferLeadership(eligibleVoters, failure);
                }
            });
        }
    }

    private void transferLeadership(List<NodeInfo> eligibleVoters, Failure reason) {
        // A full disk cannot be part of the successor's quorum.
        int requiredCount = loop.getHost().isDiskFull() ? 2 : 1;
        if (eligibleVoters.size() >= requiredCount
                && replica.transferLeadership(eligibleVoters.getFirst().id())) {
            LOGGER.warn(
                    "Shard {}: {}; transferring leadership to {}",
                    replica.getShardId(),
                    reason.message(),
                    eligibleVoters.getFirst().getName());
        }
    }
}
