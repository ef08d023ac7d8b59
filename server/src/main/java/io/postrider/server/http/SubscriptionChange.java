package io.postrider.server.http;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Opens, acknowledges or deletes a subscription so that an abandoned copy of the request cannot follow later requests. */
record SubscriptionChange(
        Gateway gateway,
        Call<?> call,
        Parameters parameters,
        String mailbox,
        String name,
        Operation operation,
        @Nullable ClientRequest clientRequest,
        ClusterAccess.OperationCallback onSuccess) {

    /** What all copies of one request have in common, if the client says so. */
    record ClientRequest(String sessionId, long sequence) {
        static @Nullable ClientRequest parseOptional(Parameters parameters) {
            return parameters.contains("sessionId")
                    ? new ClientRequest(
                            parameters.getText("sessionId"),
                            parameters.getInteger("requestSequence", 1, Parameters.MAX_INTEGER))
                    : null;
        }
    }

    /** A {@code mailboxId} of 0 stands for the mailbox that has the name while the client is connected. */
    void startChange(long mailboxId) {
        if (mailboxId != 0 && operation instanceof Operation.Acknowledge) {
            executeChange(mailboxId, RequestId.NONE);
        } else {
            gateway.executeOperation(
                    call, mailbox, mailboxId, RequestId.NONE, new Operation.Locate(), (id, _) -> chooseRequestId(id));
        }
    }

    private void chooseRequestId(long mailboxId) {
        if (!(operation instanceof Operation.Deduplicated)) {
            executeIfConnected(mailboxId, RequestId.NONE);
        } else if (clientRequest != null) {
            executeIfConnected(
                    mailboxId, createRequestId("client " + clientRequest.sessionId(), clientRequest.sequence()));
        } else {
            // These requests share a session, in which the mailbox refuses a lower sequence after a higher one.
            gateway.allocateGeneration(
                    call,
                    ShardIds.getDirectoryShard(mailbox),
                    generation -> executeIfConnected(mailboxId, createRequestId("node", generation)));
        }
    }

    private RequestId createRequestId(String session, long sequence) {
        String key = String.join("\0", parameters.principal().getName(), name, session);
        long hash = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
        return new RequestId(hash & Long.MAX_VALUE, sequence);
    }

    private void executeIfConnected(long mailboxId, RequestId requestId) {
        gateway.runIfConnected(call, parameters, () -> executeChange(mailboxId, requestId));
    }

    private void executeChange(long mailboxId, RequestId requestId) {
        call.setStep(gateway.getRouter().execute(mailbox, mailboxId, requestId, operation, (_, result) -> {
            if (!(result instanceof Failure failure)) {
                checkResult(mailboxId, result);
            } else if (failure.code() != ErrorCode.CANCELLED) {
                call.finish(failure);
            } else if (clientRequest == null) {
                // A concurrent request has overtaken this one.
                chooseRequestId(mailboxId);
            } else {
                refuseSequence();
            }
        }));
    }

    private void checkResult(long mailboxId, OperationResult result) {
        if ((operation instanceof Operation.OpenSubscription) == (result instanceof OperationResult.Messages)) {
            onSuccess.onResult(mailboxId, result);
        } else {
            refuseSequence();
        }
    }

    private void refuseSequence() {
        call.finish(new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "another request of sessionId has used this or a higher requestSequence",
                true));
    }
}
