package io.postrider.server.node.serving;

import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The responses to a shard's most recent batches of messages. A copy of a batch gets the same response, so that a
 * message whose refusal its sender has seen is not accepted after all, and the reverse.
 */
final class RecentResponses {
    /** Counts each response and each refusal in it. */
    private static final int MAX_WEIGHT = 1024;

    private final LinkedHashMap<Consumer<Response>, DataResponse.Appended> responses = new LinkedHashMap<>();
    private int weight;

    /** Returns the earlier response to this batch if it refused any run. */
    @Nullable
    Response findRefusal(Consumer<Response> responder) {
        DataResponse.Appended response = responses.get(responder);
        return response == null || response.refusals().isEmpty() ? null : response;
    }

    /** Returns the first response to this batch. */
    Response recordResponse(Consumer<Response> responder, DataResponse.Appended response) {
        Response earlierResponse = responses.get(responder);
        if (earlierResponse != null) {
            return earlierResponse;
        }
        while (weight >= MAX_WEIGHT) {
            weight -= 1 + responses.pollFirstEntry().getValue().refusals().size();
        }
        responses.put(responder, response);
        weight += 1 + response.refusals().size();
        return response;
    }
}
