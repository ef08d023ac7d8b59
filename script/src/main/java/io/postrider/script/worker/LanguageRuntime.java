package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;

/** One thread's runtime for Java handlers. */
public interface LanguageRuntime {
    /**
     * Returns a group without a live briefcase. Throws {@link IllegalArgumentException} if the code is refused. {@code mailbox} is
     * empty for the check of a definition, whose code must load within the timeout of a run.
     */
    LiveGroup createGroup(String mailbox, GroupDefinition definition);

    /** Throws {@link IllegalArgumentException} if the constants of {@code definition} differ from one initialization to the next. */
    void checkInitializers(GroupDefinition definition);

    /** Discards the state that the last run may have left inconsistent when it threw {@code failure}. */
    void abortRun(Throwable failure);

    /** Discards the classes whose constants the aborted run has changed. It can run their code, and then throw. */
    void checkAbortedRun();

    /** Returns the frames of {@code failure} that belong to the code of {@code definition}, one per line. */
    String formatStack(Throwable failure, GroupDefinition definition);
}
