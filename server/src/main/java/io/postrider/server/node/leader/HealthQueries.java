package io.postrider.server.node.leader;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import io.postrider.server.node.support.Stopwatch;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's queries for the health of its voters, and their latest answers. */
final class HealthQueries {
    private static final int REFRESH_INTERVAL_MS = 500;
    private static final int TIMEOUT_MS = 2000;

    /** On a congested link the query of a slow leader waits behind the entries. */
    private static final int SLOW_LEADER_TIMEOUT_MS = 30_000;

    private final Router router;
    private final int shardId;
    private final Runnable answerListener;
    private final Map<Key, Query> queries = new LinkedHashMap<>();

    private record Key(long nodeId, ClusterRequest.GetHealth request) {}

    private static final class Query {
        final Stopwatch answerAge;

        @Nullable
        Cancellable call;

        @Nullable
        Response answer;

        Query(Stopwatch answerAge) {
            this.answerAge = answerAge;
        }

        void cancelCall() {
            if (call != null) {
                call.cancel();
            }
        }
    }

    HealthQueries(Router router, int shardId, Runnable answerListener) {
        this.router = router;
        this.shardId = shardId;
        this.answerListener = answerListener;
    }

    /** Returns the latest answer of {@code voter} to {@code request}, or null before the first. Asks again if that is old. */
    @Nullable
    Response pollAnswer(NodeInfo voter, ClusterRequest.GetHealth request) {
        Query query =
                queries.computeIfAbsent(new Key(voter.id(), request), _ -> new Query(new Stopwatch(router.getLoop())));
        if (query.call == null && query.answerAge.getElapsedMs() >= TIMEOUT_MS) {
            query.answer = null;
        }
        if (query.call == null && (query.answer == null || query.answerAge.getElapsedMs() >= REFRESH_INTERVAL_MS)) {
            int timeoutMs = request.isSlow() ? SLOW_LEADER_TIMEOUT_MS : TIMEOUT_MS;
            query.call = router.callNode(voter, shardId, request, timeoutMs, response -> {
                query.call = null;
                query.answer = response;
                query.answerAge.restart();
                answerListener.run();
            });
        }
        return query.answer;
    }

    void cancelQueries() {
        queries.values().forEach(Query::cancelCall);
        queries.clear();
    }
}
