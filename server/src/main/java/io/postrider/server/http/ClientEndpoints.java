package io.postrider.server.http;

import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ChannelPromise;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.routing.sending.RemoteClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the promises of an HTTP client that stamps its messages to the owners that ask for them. */
final class ClientEndpoints {
    private final Gateway gateway;
    private final ClientHandles clients;

    record Queries(List<Query> queries) {}

    record Query(long id, List<String> channelIds) {}

    ClientEndpoints(Gateway gateway, ClientHandles clients) {
        this.clients = clients;
        this.gateway = gateway;
    }

    static String formatChannelId(ChannelKey key) {
        return key.mailboxId() + "." + key.channelId();
    }

    static @Nullable ChannelKey parseOptionalChannelId(Parameters parameters, String name) {
        if (!parameters.contains(name)) {
            return null;
        }
        String[] parts = parameters.getText(name).split("\\.", 2);
        try {
            return new ChannelKey(Long.parseLong(parts[0]), Integer.parseInt(parts.length == 2 ? parts[1] : ""));
        } catch (NumberFormatException _) {
            throw Parameters.createInvalidArgument(name + " is not a channelId that POST /v1/channels returned");
        }
    }

    CompletableFuture<Queries> pollQueries(Parameters parameters) {
        ClientId client = clients.parseClientId(parameters);
        List<DataRequest.PromiseAnswer> answers = parameters.getItems("answers", "id", "clockMs", "promises").stream()
                .map(answer -> parseAnswer(client, answer))
                .toList();
        return callShard("pollQueries", parameters, client, new DataRequest.PollQueries(client.key(), answers));
    }

    CompletableFuture<Queries> closeClient(Parameters parameters) {
        ClientId client = clients.parseClientId(parameters);
        return callShard("closeClient", parameters, client, new DataRequest.CloseClient(client.key()));
    }

    private static DataRequest.PromiseAnswer parseAnswer(ClientId client, Parameters answer) {
        long id = answer.getInteger("id", 0, Parameters.MAX_INTEGER);
        long clockMs = answer.getInteger("clockMs", 0, Parameters.MAX_INTEGER);
        List<ChannelPromise> promises = answer.getItems("promises", "promiseMs", "blockedMs").stream()
                .map(promise -> {
                    long promiseMs = promise.getInteger("promiseMs", 0, clockMs);
                    return new ChannelPromise(
                            promiseMs,
                            promise.getInteger("blockedMs", 0, promiseMs, 0),
                            promiseMs == clockMs,
                            promise.contains("blockedMs"));
                })
                .toList();
        return new DataRequest.PromiseAnswer(id, promises, RemoteClock.createTime(client.key(), clockMs, List.of()));
    }

    private CompletableFuture<Queries> callShard(
            String name, Parameters parameters, ClientId client, DataRequest request) {
        return gateway.runCall(
                name,
                parameters.getCallOptions(),
                call -> call.setStep(gateway.getRouter().callUntilAvailable(client.shardId(), request, response -> {
                    switch (response) {
                        case Failure failure -> call.finish(failure);
                        case DataResponse.PromiseQueries(List<DataResponse.PromiseQuery> queries) ->
                            call.complete(new Queries(queries.stream()
                                    .map(ClientEndpoints::formatQuery)
                                    .toList()));
                        default -> call.complete(new Queries(List.of()));
                    }
                })));
    }

    private static Query formatQuery(DataResponse.PromiseQuery query) {
        return new Query(
                query.id(),
                query.channels().stream().map(ClientEndpoints::formatChannelId).toList());
    }
}
