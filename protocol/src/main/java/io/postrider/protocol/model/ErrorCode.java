package io.postrider.protocol.model;

/** Why a call failed. New constants go last, because the ordinal is encoded. */
public enum ErrorCode {
    INVALID_ARGUMENT(false),
    LIMIT_EXCEEDED(false),
    UNAUTHORIZED(false),
    MAILBOX_NOT_FOUND(false),
    GROUP_NOT_FOUND(false),
    GROUP_CONFLICT(false),
    GROUP_SUSPENDED(false),
    SUBSCRIPTION_NOT_FOUND(false),
    SENDER_FENCED(false),
    SENDER_EXPIRED(false),
    VETOED(false),
    NO_MATCH(false),
    NO_LIVE_NODE(true),
    MOVE_ABORTED(true),
    BACKLOG_FULL(true),
    DISK_FULL(true),
    UNAVAILABLE(true),
    TIMEOUT(true),
    CANCELLED(false),
    INTERNAL(false),
    MAILBOX_DELETING(true),
    DEAD_LETTERS(false),
    UNREAD_MESSAGES(false),
    MISSED_MESSAGES(false),
    LEASE_LOST(false);

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    public boolean isRetryable() {
        return retryable;
    }

    /** Returns whether a send without a caller waits for the end of this error. A deletion may itself wait for that send. */
    public boolean isTransient() {
        return retryable && this != MAILBOX_DELETING;
    }
}
