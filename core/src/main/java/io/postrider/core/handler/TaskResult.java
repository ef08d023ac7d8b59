package io.postrider.core.handler;

import io.postrider.protocol.model.BriefcaseChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a task. A handler that the code does not define runs as an empty function. */
public sealed interface TaskResult {
    int taskIndex();

    /** Returns the number of runs of the task that completed. */
    int completedCount();

    /**
     * Everything that the slot did since its load or previous commit. If {@code completedCount} is below the task's
     * {@code runCount}, the task ended early and the remaining runs did not start.
     *
     * @param briefcase null if it is unchanged; a complete briefcase after {@code ATTACH}
     */
    record Committed(
            int taskIndex, int completedCount, @Nullable BriefcaseChange briefcase, List<Effect> effects)
            implements TaskResult {}

    /**
     * All runs completed, the task was not asked to commit, and its effects only set or cancel timers. Nobody can observe
     * those, so the briefcase stays uncommitted. The next {@link Committed} does not repeat {@code effects}.
     */
    record Uncommitted(int taskIndex, int completedCount, List<Effect> effects) implements TaskResult {}

    /** The batch used up its time slice before this task started. The slot is loaded and unchanged. */
    record Deferred(int taskIndex) implements TaskResult {
        @Override
        public int completedCount() {
            return 0;
        }
    }

    /** The worker has lost the slot, for a reason that lies outside this group. */
    record Evicted(int taskIndex) implements TaskResult {
        @Override
        public int completedCount() {
            return 0;
        }
    }

    /** A run was interrupted for the sake of other groups, or by accident. The slot is now empty. */
    record Preempted(int taskIndex, int completedCount) implements TaskResult {}

    /**
     * A run threw or exceeded a limit. The slot is now empty. If {@code completedCount} equals the task's
     * {@code runCount}, the briefcase could not be encoded, and any run since the previous commit may be the cause.
     *
     * @param wasStopped whether this task timed out, exhausted the memory or ended its worker
     * @param isLoadFailure whether the code or the briefcase could not be loaded, so that no handler has seen the event
     */
    record Failed(
            int taskIndex, int completedCount, String message, String stack, boolean wasStopped, boolean isLoadFailure)
            implements TaskResult {
        public Failed(int taskIndex, int completedCount, String message, String stack) {
            this(taskIndex, completedCount, message, stack, false, false);
        }
    }
}
