package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets an HTTP client answer the queries that precede the expiration of timers. */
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
        List<DataRequest.SequenceAnswer> answers = parameters.getItems("answers", "id", "sequences").stream()
                .map(ClientEndpoints::parseAnswer)
                .toList();
        return callShard("pollQueries", parameters, client, new DataRequest.PollQueries(client.key(), answers));
    }

    CompletableFuture<Queries> closeClient(Parameters parameters) {
        ClientId client = clients.parseClientId(parameters);
        return callShard("closeClient", parameters, client, new DataRequest.CloseClient(client.key()));
    }

    private static DataRequest.SequenceAnswer parseAnswer(Parameters answer) {
        JsonNode array = answer.body().path("sequences");
        if (!array.isArray()) {
            throw Parameters.createInvalidArgument("sequences must be an array");
        }
        List<Long> sequences = new ArrayList<>();
        for (JsonNode sequence : array) {
            if (!sequence.isIntegralNumber()
                    || !sequence.canConvertToLong()
                    || (sequence.longValue() < 0 && sequence.longValue() != DataRequest.SequenceAnswer.ACKNOWLEDGED)) {
                throw Parameters.createInvalidArgument("sequences must be integers from 0, or -2");
            }
            sequences.add(sequence.longValue());
        }
        return new DataRequest.SequenceAnswer(answer.getInteger("id", 0, Parameters.MAX_INTEGER), sequences);
    }

    private CompletableFuture<Queries> callShard(
            String name, Parameters parameters, ClientId client, DataRequest request) {
        return gateway.runCall(
                name,
                parameters.getCallOptions(),
                call -> call.setStep(gateway.getRouter().callUntilAvailable(client.shardId(), request, response -> {
                    switch (response) {
                        case Failure failure -> call.finish(failure);
                        case DataResponse.SequenceQueries(List<DataResponse.SequenceQuery> queries) ->
                            call.complete(new Queries(queries.stream()
                                    .map(ClientEndpoints::formatQuery)
                                    .toList()));
                        default -> call.complete(new Queries(List.of()));
                    }
                })));
    }

    private static Query formatQuery(DataResponse.SequenceQuery query) {
        return new Query(
                query.id(),
                query.channels().stream().map(ClientEndpoints::formatChannelId).toList());
    }
}
