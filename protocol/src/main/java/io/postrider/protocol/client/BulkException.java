package io.postrider.protocol.client;

import io.postrider.protocol.model.ErrorCode;
import java.util.List;
import java.util.Map;

/**
 * The failure of at least one item of a call that attempted every item.
 *
 * <p>The code is that of the first item that is not retryable, or else of the first item. The outcome describes the
 * items that did not succeed.
 */
public final class BulkException extends PostriderException {
    private static final long serialVersionUID = 1;

    private final transient Map<String, ?> partialResults;
    private final transient Map<String, PostriderException> failed;
    private final transient Map<String, PostriderException> unknown;

    public BulkException(
            ErrorCode code,
            String message,
            Map<String, ?> partialResults,
            Map<String, PostriderException> failed,
            Map<String, PostriderException> unknown) {
        super(code, message, unknown.isEmpty() ? Outcome.NOT_APPLIED : Outcome.UNKNOWN);
        this.partialResults = partialResults;
        this.failed = failed;
        this.unknown = unknown;
    }

    public List<String> getSucceeded() {
        return List.copyOf(partialResults.keySet());
    }

    /** Returns the result of each mailbox that succeeded, such as its {@link DetachedGroup}. */
    public Map<String, ?> getPartialResults() {
        return partialResults;
    }

    /** Returns the error of each mailbox to which the call was not applied. */
    public Map<String, PostriderException> getFailed() {
        return failed;
    }

    /** Returns the error of each mailbox to which the call may have been applied. */
    public Map<String, PostriderException> getUnknown() {
        return unknown;
    }
}
