package io.postrider.server.http;

import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.access.Router;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The client through which HTTP requests reach the cluster. */
final class Gateway extends ClusterClient {
    private final Router router;
    private final RequestValidator validator;
    private final NodeSample nodes;
    private final GatewayClock clock;

    Gateway(Router router, Limits limits) {
        super(router);
        router.getSendContext().reporter.isGateway = true;
        clock = new GatewayClock(router.getLoop());
        this.router = router;
        validator = new RequestValidator(limits, false);
        nodes = new NodeSample(router);
    }

    /** The router may be used only inside {@link #runCall}. */
    Router getRouter() {
        return router;
    }

    GatewayClock getClock() {
        return clock;
    }

    NodeSample getNodes() {
        return nodes;
    }

    RequestValidator getValidator() {
        return validator;
    }

    String getName(Parameters parameters, String parameterName) {
        String name = parameters.getText(parameterName);
        Arguments.throwIfFailed(validator.validateName(parameterName, name));
        return name;
    }

    <T> CompletableFuture<T> runCall(String name, CallOptions options, Consumer<Call<T>> body) {
        return getRunner().runCall(name, options, body);
    }

    /** Makes {@code operation} the current step of {@code call}, and fails the call if the mailbox refuses it. */
    void executeOperation(
            Call<?> call,
            String mailbox,
            long mailboxId,
            Operation operation,
            ClusterAccess.OperationCallback onSuccess) {
        RequestId requestId = operation instanceof Operation.Deduplicated
                ? new RequestId(router.getLoop().getRandom().nextLong(1, Long.MAX_VALUE), 1)
                : RequestId.NONE;
        call.setStep(router.execute(mailbox, mailboxId, requestId, operation, (answeringId, result) -> {
            if (result instanceof Failure failure) {
                call.finish(failure);
            } else {
                onSuccess.onResult(answeringId, result);
            }
        }));
    }
}
