package io.postrider.script.worker;

/** Unwinds a run that the watchdog stopped.  */
public final class RunStoppedError extends Error {
    private static final long serialVersionUID = 1;

    private final boolean preemption;

    RunStoppedError(String message, boolean preemption) {
        super(message);
        this.preemption = preemption;
    }

    boolean isOutOfMemory() {
        return String.valueOf(getMessage()).startsWith(FailureText.OUT_OF_MEMORY);
    }

    /** Returns whether the run was stopped for the sake of others, and not for exceeding a limit. */
    boolean isPreemption() {
        return preemption;
    }
}
