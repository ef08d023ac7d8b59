package io.postrider.protocol.client;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.util.Objects;

/** The failure of a client call. */
public class PostriderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final Outcome outcome;

    /** What a failed call did to the cluster. */
    public enum Outcome {
        NOT_APPLIED,
        /** The call may have been applied, or may still be. */
        UNKNOWN
    }

    /** Creates an exception with the outcome {@code NOT_APPLIED}. */
    public PostriderException(ErrorCode code, String message) {
        this(code, message, Outcome.NOT_APPLIED, true);
    }

    public PostriderException(ErrorCode code, String message, Outcome outcome) {
        this(code, message, outcome, true);
    }

    /** Creates an exception without a stack trace, which on the event loop would say nothing about the caller. */
    public PostriderException(Failure failure, boolean inDoubt) {
        this(
                failure.code(),
                failure.message(),
                inDoubt || failure.pending() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED,
                false);
    }

    private PostriderException(ErrorCode code, String message, Outcome outcome, boolean withStackTrace) {
        super(message, null, true, withStackTrace);
        this.code = code;
        this.outcome = outcome;
    }

    /** Runs when the code or the outcome is read, which no future does on its own. */
    protected void onInspected() {}

    public final ErrorCode getCode() {
        onInspected();
        return code;
    }

    public final boolean isRetryable() {
        return getCode().isRetryable();
    }

    public final Outcome getOutcome() {
        onInspected();
        return outcome;
    }

    @Override
    public final String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
