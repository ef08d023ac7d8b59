package io.postrider.script.worker;

/** An argument that exceeds one of the cluster's limits. The message names the limit and the value. */
public final class LimitExceededException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public LimitExceededException(String message) {
        super(message);
    }
}
