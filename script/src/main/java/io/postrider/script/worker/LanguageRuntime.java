package io.postrider.script.worker;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import org.jspecify.annotations.Nullable;

/** One thread's runtime for the handlers of one language. */
public interface LanguageRuntime extends AutoCloseable {
    /** Returns a group without a live briefcase. Throws {@link IllegalArgumentException} if the code is refused. */
    LiveGroup createGroup(String mailbox, GroupDefinition definition);

    /** Returns the frames of {@code failure} that belong to the code of {@code definition}, one per line. */
    String formatStack(Throwable failure, GroupDefinition definition);

    @Override
    default void close() {}

    /** The runtime of the language in which controllers are written. */
    interface WithControllers extends LanguageRuntime {
        /** Returns null if the hook allows the request, or else its reason. */
        @Nullable
        String callController(ControllerEvaluator.Call call);
    }
}
