package io.postrider.protocol.client;

import io.postrider.protocol.model.ErrorCode;

/**
 * Options that every call accepts.
 *
 * @param timeoutMs the longest time without progress
 * @param allowEmpty whether a selector may match nothing; unknown names in it are then skipped
 */
public record CallOptions(long timeoutMs, boolean allowEmpty, ProgressListener progressListener) {
    public static final CallOptions DEFAULT = new CallOptions(60_000, false, (_, _) -> {});

    /** Called on the client's event loop while a bulk call advances. It must not block. */
    public interface ProgressListener {
        void onProgress(int doneCount, int totalCount);
    }

    public CallOptions {
        if (timeoutMs < 1) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT, "timeoutMs is " + timeoutMs + "; the minimum is 1");
        }
    }

    public CallOptions withTimeoutMs(long newTimeoutMs) {
        return new CallOptions(newTimeoutMs, allowEmpty, progressListener);
    }

    public CallOptions withAllowEmpty(boolean newAllowEmpty) {
        return new CallOptions(timeoutMs, newAllowEmpty, progressListener);
    }

    public CallOptions withProgressListener(ProgressListener newListener) {
        return new CallOptions(timeoutMs, allowEmpty, newListener);
    }
}
