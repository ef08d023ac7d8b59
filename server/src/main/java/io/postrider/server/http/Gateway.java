package io.postrider.server.http;

import io.postrider.core.policy.NodeLimits;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ExclusiveReader;
import io.postrider.protocol.calls.ReaderSettings;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.access.Router;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The client through which HTTP requests reach the cluster. */
final class Gateway extends ClusterClient {
    private final Router router;
    private final RequestValidator validator;
    private final NodeSample nodes;

    Gateway(Router router, NodeLimits limits) {
        super(router);
        router.getSendContext().reporter.isGateway = true;
        this.router = router;
        validator = new RequestValidator(limits, false);
        nodes = new NodeSample(this);
    }

    /** The router may be used only inside {@link #runCall}. */
    Router getRouter() {
        return router;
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

    /** Refuses a glob. */
    String getMailboxName(Parameters parameters) {
        String name = getName(parameters, "mailbox");
        Arguments.checkMailboxName(name, validator.getLimits());
        return name;
    }

    CompletableFuture<ExclusiveReader> openReader(
            Selector selector, String name, ReaderSettings settings, CallOptions options) {
        return openExclusiveReader(selector, name, null, settings, options, opened -> opened);
    }

    <T> CompletableFuture<T> runCall(String name, CallOptions options, Consumer<Call<T>> body) {
        return getRunner().runCall(name, options, body);
    }

    /**
     * A client that has abandoned its request may have repeated it and sent others. If its connection is still open, all those
     * follow what {@code call} has read or allocated so far.
     */
    void runIfConnected(Call<?> call, Parameters parameters, Runnable step) {
        // The loop serves the connection too, and first handles the other events of its current poll.
        call.setStep(router.getLoop().schedule(0, TimeUnit.MILLISECONDS, () -> {
            if (parameters.isConnected().getAsBoolean()) {
                step.run();
            } else {
                call.finish(new Failure(
                        ErrorCode.UNAVAILABLE,
                        "the client has closed its side of the connection, which cancels this request"));
            }
        }));
    }

    /** Makes {@code operation} the current step of {@code call}, and fails the call if the mailbox refuses it. */
    void executeOperation(
            Call<?> call,
            String mailbox,
            long mailboxId,
            RequestId requestId,
            Operation operation,
            ClusterAccess.OperationCallback onSuccess) {
        call.setStep(router.execute(mailbox, mailboxId, requestId, operation, (answeringId, result) -> {
            if (result instanceof Failure failure) {
                call.finish(failure);
            } else {
                onSuccess.onResult(answeringId, result);
            }
        }));
    }
}
