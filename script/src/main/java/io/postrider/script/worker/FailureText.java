package io.postrider.script.worker;

import io.postrider.protocol.codec.MalformedDataException;

/** The text with which a failure of user code is reported. */
public final class FailureText {
    static final String OUT_OF_MEMORY = "run is out of memory: ";
    private static final int MAX_LENGTH = 2000;

    private FailureText() {}

    public static String truncate(String text) {
        return text.length() > MAX_LENGTH ? text.substring(0, MAX_LENGTH) + "..." : text;
    }

    /** {@code isHandler} is false for the steps that {@code timeoutMs} does not limit. */
    public static String describeTimeout(boolean isHandler, long elapsedMs, long limitMs) {
        return isHandler
                ? "run timed out after " + elapsedMs + " ms; timeoutMs is " + limitMs
                : "load or commit timed out after " + elapsedMs + " ms; the limit is " + limitMs + " ms";
    }

    public static String describeFailure(Throwable failure) {
        return truncate(
                switch (failure) {
                    case StackOverflowError _ -> "stack overflow: maximum call stack size exceeded";
                    case OutOfMemoryError _ -> OUT_OF_MEMORY + failure.getMessage();
                    case RunStoppedError _, LimitExceededException _, MalformedDataException _ ->
                        String.valueOf(failure.getMessage());
                    default ->
                        failure.getClass() == IllegalArgumentException.class && failure.getMessage() != null
                                ? failure.getMessage()
                                : failure.toString();
                });
    }
}
