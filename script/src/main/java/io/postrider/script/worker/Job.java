package io.postrider.script.worker;

/** Work that runs user code on a {@link ScriptExecutor}. */
public interface Job {
    void run(Workspace workspace);

    /** Returns whether runs get the short time slice of a probe. */
    default boolean isProbe() {
        return false;
    }

    /** Records the outcome of a {@link #run} that threw, or that will not return in time. Any thread may call it. */
    void recordAbort(Throwable cause);

    /** Delivers the outcome. It is called once, after {@link #run} returned or after {@link #recordAbort}. */
    void complete();
}
