package io.postrider.server.history;

import io.postrider.protocol.history.HistoryState;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.HistoryRequest;
import io.postrider.protocol.topology.Membership;

/**
 * Offers the files of a removed replica to the voters of its shard, until a majority has all of them. A silent voter is replaced
 * before its successor has the history, so after several such repairs only removed replicas may have it.
 */
final class HistoryOffer {
    static final int INTERVAL_MS = 2000;

    final Membership membership;

    private final HistoryPeers peers;
    private final Runnable onCompleted;
    private long nextOfferMs;
    private boolean isPending;
    private boolean isComplete;

    HistoryOffer(HistoryPeers peers, Membership membership, long nowMs, Runnable onCompleted) {
        this.peers = peers;
        this.membership = membership;
        this.onCompleted = onCompleted;
        nextOfferMs = nowMs;
    }

    boolean isComplete() {
        return isComplete;
    }

    /** {@code position} is the end of the replica's history. */
    void sendIfDue(long position, long nowMs) {
        if (isComplete || isPending || nowMs - nextOfferMs < 0) {
            return;
        }
        isPending = true;
        nextOfferMs = nowMs + INTERVAL_MS;
        peers.callPeers(
                membership.voters(), new HistoryRequest.OfferHistory(peers.self, position), INTERVAL_MS, responses -> {
                    isPending = false;
                    // A voter without space may have nothing, so that this is the only copy.
                    long finishedCount = responses.values().stream()
                            .filter(response -> response instanceof DataResponse.HistoryChecked checked
                                    && checked.state() == HistoryState.COMPLETE)
                            .count();
                    isComplete = 2 * finishedCount > responses.size();
                    if (isComplete) {
                        onCompleted.run();
                    }
                });
    }
}
