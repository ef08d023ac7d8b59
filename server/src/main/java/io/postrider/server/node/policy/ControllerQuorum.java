package io.postrider.server.node.policy;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.replication.api.Replica;
import io.postrider.routing.access.Router;
import io.postrider.server.node.discovery.AddressBook;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Updates the node's controllers from a majority of one shard's voters, for use while the catalog does not answer.
 *
 * <p>A change of controllers completes only when every such majority includes a node that has saved it. The read thus
 * finds each completed change, and needs only the nodes that the shard needs anyway. A replica that is new, or whose
 * disk may be old, counts toward a majority only after it has verified its node's copy. See journal/design/controllers.md.
 */
public final class ControllerQuorum {
    private static final int CALL_TIMEOUT_MS = 3000;
    private static final int RETRY_DELAY_MS = 200;

    private final long ownNodeId;
    private final ControllerCache cache;
    private final AddressBook addresses;
    private final Router router;
    private final Replica replica;

    private List<Runnable> queuedCallbacks = new ArrayList<>();
    private boolean isReading;
    private boolean isVerified;
    private boolean hasRead;

    public ControllerQuorum(
            long ownNodeId, ControllerCache cache, AddressBook addresses, Router router, Replica replica) {
        this.ownNodeId = ownNodeId;
        this.cache = cache;
        this.addresses = addresses;
        this.router = router;
        this.replica = replica;
        isVerified = replica.getShardId() == ShardIds.CATALOG
                || (isVoter() && !replica.isRecovering() && cache.wasVerified(replica.getShardId()));
        if (!isVerified) {
            cache.saveVerification(replica.getShardId(), false);
        }
    }

    /** Runs {@code onCurrent} after a read that starts after this call. A read is repeated only while the replica leads. */
    void readControllers(Runnable onCurrent) {
        queuedCallbacks.add(onCurrent);
        startRound();
    }

    /** Renews the lease if that is due, so that a check in the next moments need not wait for the catalog. */
    public void prefetchLease() {
        cache.checkLease(router.getLoop(), _ -> {});
    }

    public boolean isVerified() {
        return isVerified;
    }

    /** Makes one attempt. A learner reads again as a voter, because no change waits for a learner's confirmation. */
    public void verifyCopy() {
        boolean isVoter = isVoter();
        if (isVerified
                || (hasRead && !isVoter)
                || replica.getMembership().voters().isEmpty()) {
            return;
        }
        cache.checkLease(router.getLoop(), isCurrent -> {
            hasRead |= isCurrent;
            if (isCurrent && isVoter) {
                markVerified();
            }
            if (!isCurrent && !isVerified && !isReading) {
                readControllers(() -> hasRead = true);
            }
        });
    }

    private void markVerified() {
        if (!isVerified) {
            isVerified = true;
            cache.saveVerification(replica.getShardId(), true);
        }
    }

    private boolean isVoter() {
        return replica.getMembership().voters().stream().anyMatch(this::isSelf);
    }

    private void startRound() {
        if (isReading || queuedCallbacks.isEmpty()) {
            return;
        }
        isReading = true;
        List<NodeInfo> voters = replica.getMembership().voters();
        Round round = new Round(queuedCallbacks, voters.size());
        queuedCallbacks = new ArrayList<>();
        ClusterRequest request = new ClusterRequest.GetControllers(cache.getVersion());
        for (NodeInfo voter : voters) {
            if (isSelf(voter)) {
                round.answerCount++;
                round.verifiedCount += isVerified ? 1 : 0;
            } else {
                router.callNode(
                        addresses.resolveNode(voter),
                        replica.getShardId(),
                        request,
                        CALL_TIMEOUT_MS,
                        round::onResponse);
            }
        }
        router.getLoop().execute(round::checkQuorum);
    }

    private void startNextRound() {
        isReading = false;
        startRound();
    }

    private boolean isSelf(@Nullable NodeInfo node) {
        return node != null && node.id() == ownNodeId;
    }

    private final class Round {
        private final List<Runnable> callbacks;
        private final int voterCount;

        private final boolean verifiesCopy = isVoter();
        private int answerCount;
        private int verifiedCount;
        private int failureCount;
        private boolean isFinished;

        Round(List<Runnable> callbacks, int voterCount) {
            this.callbacks = callbacks;
            this.voterCount = voterCount;
        }

        void onResponse(Response response) {
            if (!(response instanceof ClusterResponse.ControllerLease copy)) {
                failureCount++;
                checkQuorum();
                return;
            }
            ControllerSet newer = copy.controllers();
            if (newer != null) {
                cache.offerCopy(newer, router.getLoop(), () -> countAnswer(copy.isVerified()));
            } else {
                countAnswer(copy.isVerified());
            }
        }

        private void countAnswer(boolean isVerifiedAnswer) {
            answerCount++;
            verifiedCount += isVerifiedAnswer ? 1 : 0;
            checkQuorum();
        }

        void checkQuorum() {
            if (isFinished) {
                return;
            }
            // At most one voter has lost data, so the answers of all suffice after a restart of the whole cluster.
            if (2 * verifiedCount > voterCount || answerCount == voterCount) {
                isFinished = true;
                if (verifiesCopy) {
                    markVerified();
                }
                startNextRound();
                callbacks.forEach(Runnable::run);
            } else if (2 * failureCount >= voterCount || answerCount + failureCount == voterCount) {
                isFinished = true;
                if (isSelf(replica.getLeader())) {
                    queuedCallbacks.addAll(0, callbacks);
                }
                router.getLoop().schedule(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, ControllerQuorum.this::startNextRound);
            }
        }
    }
}
