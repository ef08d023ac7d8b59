package io.postrider.core.shard.timer;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the queries of mailboxes' owners to the clients that poll this shard or node, and decides when a client is gone.
 *
 * <p>It counts time in checks, so a pause of this node does not count against a client.
 */
public final class ClientQueryServer {
    private static final int CHECK_INTERVAL_MS = 250;

    /** Includes the hold of the last poll. */
    private static final int CLIENT_TIMEOUT_MS = 6000;

    /** A single poll after a close may have overlapped it, so timers await its client only for the hold and one more round trip. */
    private static final int REOPEN_TIMEOUT_MS = 2 * DataRequest.PollQueries.HOLD_MS;

    private static final int MAX_IGNORED_QUERY_MS = 30_000;
    private static final int MAX_CLOSED_CLIENTS = 16_384;

    private static final Response CLIENT_CLOSED = new DataResponse.ClientAnswer(List.of(), null, false, 0, List.of());
    private static final Response CLIENT_TIMED_OUT = new DataResponse.ClientAnswer(List.of(), null, true, 0, List.of());

    private final EventLoop loop;
    private final BiConsumer<Integer, Runnable> scheduler;
    private final Map<Long, Client> clients = new LinkedHashMap<>();
    /** A client can close without closing all its channels. One that is forgotten counts as timed out. */
    private final LongLinkedOpenHashSet closedKeys = new LongLinkedOpenHashSet();

    /** When the latest clients timed out, on the loop's clock. The others have been absent since the start of the term, or for longer than these. */
    private final Long2LongLinkedOpenHashMap timeoutTimesMs = new Long2LongLinkedOpenHashMap();

    private final long termStartMs;
    private long elapsedMs;
    private boolean isCheckScheduled;

    private record Query(DataResponse.PromiseQuery content, long startMs, Consumer<Response> responder) {}

    private static final class Client {
        final Map<Long, Query> queries = new LinkedHashMap<>();

        @Nullable
        Consumer<Response> poll;

        long lastPollMs;
        boolean hasContact;
        boolean isClosed;

        void answerPoll() {
            if (poll != null) {
                poll.accept(new DataResponse.PromiseQueries(
                        queries.values().stream().map(Query::content).toList()));
                poll = null;
            }
        }

        void failQueries(Response response) {
            queries.values().forEach(query -> query.responder().accept(response));
            queries.clear();
        }
    }

    /** {@code scheduler} runs a task after the given milliseconds. */
    public ClientQueryServer(EventLoop loop, BiConsumer<Integer, Runnable> scheduler) {
        this.loop = loop;
        this.scheduler = scheduler;
        termStartMs = loop.getMonotonicMs();
        scheduleCheck();
    }

    public void onRequest(DataRequest request, Consumer<Response> responder) {
        switch (request) {
            case DataRequest.PollQueries poll -> onPoll(poll, responder);
            case DataRequest.CloseClient close -> onClose(close, responder);
            case DataRequest.QueryClient query -> onQuery(query, responder);
            default ->
                responder.accept(new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        request.getClass().getSimpleName() + " is no request of a client query"));
        }
    }

    private void onPoll(DataRequest.PollQueries request, Consumer<Response> responder) {
        Client client = getOrCreateClient(request.clientKey());
        // An HTTP device may use its id again. One poll can overlap the close, and finds its client still recorded.
        if (!client.isClosed) {
            closedKeys.remove(request.clientKey());
        }
        client.isClosed = false;
        for (DataRequest.PromiseAnswer answer : request.answers()) {
            Query query = client.queries.get(answer.queryId());
            if (query != null) {
                int channelCount = query.content().channels().size();
                // An owner would give a promise to the wrong channel.
                int answerCount = answer.promises().size();
                if (answerCount != channelCount) {
                    responder.accept(new Failure(
                            ErrorCode.INVALID_ARGUMENT,
                            "the answer to query " + answer.queryId() + " has " + answerCount + " promises; expected "
                                    + channelCount));
                    return;
                }
                client.queries.remove(answer.queryId());
                query.responder()
                        .accept(new DataResponse.ClientAnswer(answer.promises(), answer.time(), false, 0, List.of()));
            }
        }
        client.answerPoll();
        client.poll = responder;
        client.lastPollMs = elapsedMs;
        client.hasContact = true;
        if (!client.queries.isEmpty()) {
            client.answerPoll();
        }
    }

    /** Starts the timeout of the clients that {@code request} names. It can precede their first poll, which over HTTP needs another connection. */
    public void recordNewClients(int shardId, DataRequest request) {
        if (request instanceof DataRequest.Append append) {
            append.registrations().forEach(registration -> recordNewClient(shardId, registration.client()));
        } else if (request instanceof DataRequest.Execute execute) {
            for (DataRequest.OperationGroup group : execute.groups()) {
                if (group.operation() instanceof Operation.OpenChannel open && open.client() != null) {
                    recordNewClient(shardId, open.client());
                }
            }
        }
    }

    private void recordNewClient(int shardId, ClientId id) {
        if (id.shardId() == shardId && !timeoutTimesMs.containsKey(id.key())) {
            Client client = getOrCreateClient(id.key());
            client.lastPollMs = client.hasContact ? client.lastPollMs : elapsedMs;
            client.hasContact = true;
        }
    }

    private void onClose(DataRequest.CloseClient request, Consumer<Response> responder) {
        Client client = getOrCreateClient(request.clientKey());
        client.isClosed = true;
        closedKeys.add(request.clientKey());
        if (closedKeys.size() > MAX_CLOSED_CLIENTS) {
            closedKeys.removeFirstLong();
        }
        client.failQueries(CLIENT_CLOSED);
        client.answerPoll();
        responder.accept(Response.DONE);
    }

    /** A client that has not polled in this term has until its timeout, counted from the start of the term. */
    private void onQuery(DataRequest.QueryClient request, Consumer<Response> responder) {
        Client client = getOrCreateClient(request.clientKey());
        boolean isClosed = isClosed(request.clientKey(), client);
        if (isClosed || hasTimedOut(client)) {
            long timeoutMs = client.hasContact
                    ? loop.getMonotonicMs()
                    : timeoutTimesMs.getOrDefault(request.clientKey(), termStartMs);
            responder.accept(
                    isClosed
                            ? CLIENT_CLOSED
                            : new DataResponse.ClientAnswer(
                                    List.of(), null, true, loop.getMonotonicMs() - timeoutMs, List.of()));
            return;
        }
        // An answer to another leader must not match.
        long id = loop.getRandom().nextLong(DataResponse.PromiseQuery.MAX_ID);
        client.queries.put(
                id,
                new Query(
                        new DataResponse.PromiseQuery(id, request.shardId(), request.channels()),
                        elapsedMs,
                        responder));
        client.answerPoll();
    }

    private Client getOrCreateClient(long key) {
        scheduleCheck();
        return clients.computeIfAbsent(key, _ -> new Client());
    }

    private boolean isClosed(long key, Client client) {
        return closedKeys.contains(key)
                && (client.isClosed || !client.hasContact || elapsedMs - client.lastPollMs >= REOPEN_TIMEOUT_MS);
    }

    private boolean hasTimedOut(Client client) {
        return elapsedMs - client.lastPollMs >= CLIENT_TIMEOUT_MS;
    }

    private void scheduleCheck() {
        if (!isCheckScheduled) {
            isCheckScheduled = true;
            scheduler.accept(CHECK_INTERVAL_MS, this::checkClients);
        }
    }

    private void checkClients() {
        isCheckScheduled = false;
        elapsedMs += CHECK_INTERVAL_MS;
        for (Map.Entry<Long, Client> entry : clients.entrySet()) {
            Client client = entry.getValue();
            if (!client.queries.isEmpty() && isClosed(entry.getKey(), client)) {
                client.failQueries(CLIENT_CLOSED);
            }
            boolean ignoresQuery = !client.queries.isEmpty()
                    && elapsedMs - client.queries.values().iterator().next().startMs() > MAX_IGNORED_QUERY_MS;
            if (ignoresQuery || hasTimedOut(client)) {
                client.failQueries(CLIENT_TIMED_OUT);
            }
            if (elapsedMs - client.lastPollMs >= DataRequest.PollQueries.HOLD_MS) {
                client.answerPoll();
            }
        }
        clients.forEach((key, client) -> {
            if (client.hasContact && hasTimedOut(client)) {
                timeoutTimesMs.putAndMoveToLast(key, loop.getMonotonicMs());
            }
        });
        while (timeoutTimesMs.size() > MAX_CLOSED_CLIENTS) {
            timeoutTimesMs.removeFirstLong();
        }
        clients.values().removeIf(this::hasTimedOut);
        if (!clients.isEmpty() || elapsedMs < CLIENT_TIMEOUT_MS) {
            scheduleCheck();
        }
    }
}
