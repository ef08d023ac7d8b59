package io.postrider.routing.sending;

import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps one poll for queries open at one server, and sends the answers with the next. */
final class QueryPoll {
    /** Several polls must fit into the time after which the cluster gives up on a client. */
    static final int RETRY_INTERVAL_MS = 400;

    private static final int PRESSURE_DELAYS_PER_ANSWER = 3;

    /** Other senders' messages wait for a promise, and a query that just misses a poll takes twice this long. */
    private static final long MAX_ANSWER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);

    private final EventLoop loop;
    private final long clientKey;
    private final BiFunction<DataRequest, Consumer<Response>, Cancellable> server;
    private final Function<List<DataResponse.PromiseQuery>, List<DataRequest.PromiseAnswer>> answerer;

    /** The oldest unanswered poll, which keeps the search for a leader going, and the newest. */
    private final List<Cancellable> calls = new ArrayList<>();

    private Cancellable timer = Cancellable.NONE;
    private long lastAnswerAtNs;

    QueryPoll(
            EventLoop loop,
            long clientKey,
            BiFunction<DataRequest, Consumer<Response>, Cancellable> server,
            Function<List<DataResponse.PromiseQuery>, List<DataRequest.PromiseAnswer>> answerer) {
        this.loop = loop;
        this.clientKey = clientKey;
        this.server = server;
        this.answerer = answerer;
        lastAnswerAtNs = loop.getNanoTime();
        pollQueries(List.of());
    }

    /** Stops polling, and tells the server that no timer needs to wait for this client. */
    void close(Runnable onClosed) {
        cancelCalls();
        calls.add(server.apply(new DataRequest.CloseClient(clientKey), _ -> onClosed.run()));
    }

    void cancelCalls() {
        timer.cancel();
        calls.forEach(Cancellable::cancel);
        calls.clear();
    }

    private void pollQueries(List<DataRequest.PromiseAnswer> answers) {
        int timeoutMs = RETRY_INTERVAL_MS + (calls.isEmpty() ? DataRequest.PollQueries.HOLD_MS : 0);
        timer = loop.schedule(timeoutMs, TimeUnit.MILLISECONDS, () -> pollQueries(answers));
        if (calls.size() > 1) {
            calls.removeLast().cancel();
        }
        calls.add(server.apply(new DataRequest.PollQueries(clientKey, answers), this::onResponse));
    }

    private void onResponse(Response response) {
        if (response instanceof DataResponse.PromiseQueries(List<DataResponse.PromiseQuery> queries)) {
            cancelCalls();
            Runnable answer = () -> {
                lastAnswerAtNs = loop.getNanoTime();
                pollQueries(answerer.apply(queries));
            };
            // Each owner has one query in flight, so a later answer saves its packets too.
            long intervalNs = Math.min(PRESSURE_DELAYS_PER_ANSWER * loop.getPressureDelayNs(), MAX_ANSWER_INTERVAL_NS);
            long delayNs = lastAnswerAtNs + intervalNs - loop.getNanoTime();
            if (delayNs > 0) {
                timer = loop.schedule(delayNs, TimeUnit.NANOSECONDS, answer);
            } else {
                answer.run();
            }
        }
    }
}
