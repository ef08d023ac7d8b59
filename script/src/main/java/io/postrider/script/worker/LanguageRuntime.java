package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;

/** One thread's runtime for Java handlers. */
public interface LanguageRuntime {
    /** Returns a group without a live briefcase. Throws {@link IllegalArgumentException} if the code is refused. */
    LiveGroup createGroup(String mailbox, GroupDefinition definition);

    /**
     * Checks new code, which must load within the timeout of a run. Throws {@link IllegalArgumentException} if its constants
     * accumulate state, or differ from one initialization to the next.
     */
    void checkInitializers(GroupDefinition definition);

    /** Discards the state that the last run may have left inconsistent when it threw {@code failure}. */
    void abortRun(Throwable failure);

    /** Discards the classes whose constants the aborted run has changed. It can run their code, and then throw. */
    void checkAbortedRun();

    /** Returns the frames of {@code failure} that belong to the code of {@code definition}, one per line. */
    String formatStack(Throwable failure, GroupDefinition definition);
}
