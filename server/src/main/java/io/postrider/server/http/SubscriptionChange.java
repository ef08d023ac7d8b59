package io.postrider.server.http;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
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
            gateway.runIfConnected(call, parameters, () -> executeChange(mailboxId, RequestId.NONE));
        } else if (clientRequest != null) {
            executeChange(mailboxId, createRequestId(clientRequest));
        } else {
            executeChange(
                    mailboxId,
                    new RequestId(gateway.getRouter().getLoop().getRandom().nextLong(1, Long.MAX_VALUE), 1));
        }
    }

    private RequestId createRequestId(ClientRequest request) {
        String key = String.join("\0", parameters.principal().getName(), name, "client " + request.sessionId());
        long hash = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
        return new RequestId(hash & Long.MAX_VALUE, request.sequence());
    }

    private void executeChange(long mailboxId, RequestId requestId) {
        Cancellable[] change = {Cancellable.NONE};
        change[0] = gateway.getRouter()
                .execute(mailbox, mailboxId, requestId, operation, new ClusterAccess.OperationCallback() {
                    @Override
                    public void onResult(long answeringId, OperationResult result) {
                        if (!(result instanceof Failure failure)) {
                            checkResult(mailboxId, result);
                        } else if (failure.code() == ErrorCode.CANCELLED) {
                            refuseSequence();
                        } else {
                            call.finish(failure);
                        }
                    }

                    // If the client is still connected, its later requests get later tickets.
                    @Override
                    public void onTicket(Runnable transmission) {
                        gateway.runIfConnected(call, parameters, () -> {
                            call.setStep(change[0]);
                            transmission.run();
                        });
                    }
                });
        call.setStep(change[0]);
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
