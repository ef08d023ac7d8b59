package io.postrider.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A refusal with its status code and the fields of its JSON body. */
final class HttpError extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpError.class);

    private final int status;
    private final ObjectNode fields;

    HttpError(int status, String code, String message) {
        this(status, code, message, false, false);
    }

    HttpError(int status, String code, String message, boolean retryable, boolean inDoubt) {
        super(message, null, false, false);
        this.status = status;
        fields = Reply.MAPPER
                .createObjectNode()
                .put("code", code)
                .put("message", message)
                .put("retryable", retryable)
                .put("outcome", inDoubt ? "unknown" : "notApplied");
    }

    static HttpError convertFailure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return convertFailure(failure.getCause());
        }
        if (failure instanceof HttpError error) {
            return error;
        }
        if (failure instanceof PostriderException exception) {
            return new HttpError(
                    getStatus(exception.getCode()),
                    exception.getCode().name(),
                    exception.getMessage(),
                    exception.isRetryable(),
                    exception.getOutcome() == PostriderException.Outcome.UNKNOWN);
        }
        LOGGER.error("An HTTP request failed", failure);
        return new HttpError(500, ErrorCode.INTERNAL.name(), failure.toString(), false, true);
    }

    HttpError addField(String name, long value) {
        fields.put(name, value);
        return this;
    }

    Object createBody() {
        return Map.of("error", fields);
    }

    Reply createReply() {
        return Reply.ofJson(status, createBody());
    }

    private static int getStatus(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> 400;
            case UNAUTHORIZED, VETOED -> 403;
            case MAILBOX_NOT_FOUND, GROUP_NOT_FOUND, SUBSCRIPTION_NOT_FOUND, NO_MATCH -> 404;
            case GROUP_CONFLICT, GROUP_SUSPENDED, SENDER_FENCED, LEASE_LOST -> 409;
            case SENDER_EXPIRED -> 410;
            case LIMIT_EXCEEDED -> 413;
            case BACKLOG_FULL -> 429;
            default -> code.isRetryable() ? 503 : 500;
        };
    }
}
