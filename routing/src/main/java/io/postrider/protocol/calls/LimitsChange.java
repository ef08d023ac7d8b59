package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.routing.access.Router;
import java.util.Map;

/** Changes some limits by compare-and-set, so that neither a late copy nor a concurrent change undoes another change. */
record LimitsChange(Router router, Call<Limits> call, Map<String, Long> valuesByName) {
    /** Only reads the limits if {@code valuesByName} is empty. */
    void start() {
        sendRequest(new ClusterRequest.GetLimits());
    }

    private void sendRequest(ClusterRequest request) {
        call.setStep(router.callUntilAvailable(ShardIds.CATALOG, request, response -> {
            if (response instanceof ClusterResponse.CurrentLimits current) {
                onResponse(current, request instanceof ClusterRequest.PutLimits);
            } else {
                call.finish((Failure) response);
            }
        }));
    }

    private void onResponse(ClusterResponse.CurrentLimits response, boolean isRolledOut) {
        Limits current = response.revision().limits();
        Limits next;
        try {
            next = current.withValues(valuesByName);
        } catch (IllegalArgumentException exception) {
            call.finish(new Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage())));
            return;
        }
        if (!valuesByName.isEmpty() && !(isRolledOut && next.equals(current))) {
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            sendRequest(new ClusterRequest.PutLimits(next, response.revision().version()));
        } else if (response.unconfirmedNodes().isEmpty()) {
            router.getTopology().refresh(() -> call.complete(current));
        } else {
            String message = "the limits are saved, but " + String.join(", ", response.unconfirmedNodes())
                    + " may use the previous ones until reaching the catalog";
            call.finish(new Failure(ErrorCode.UNAVAILABLE, message, true));
        }
    }
}
