package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The disposable state of one script thread: its slots and its runtime. */
public final class Workspace implements AutoCloseable {

    /** Never read. Writing it keeps the compiler from removing the loads that prefetch briefcases. */
    int prefetchChecksum;

    final SlowCodeDetector slowCodeDetector = new SlowCodeDetector(System::nanoTime);

    private final ProcessServices services;
    private final RunContext context;
    private @Nullable LiveGroup[] slots = new LiveGroup[0];
    private final LanguageRuntime java;

    Workspace(ProcessServices services, RunMonitor monitor) {
        this.services = services;
        context = new RunContext(monitor, services.limits());
        java = services.java().apply(context);
    }

    RunContext getContext() {
        return context;
    }

    Watchdog getWatchdog() {
        return services.watchdog();
    }

    @Nullable
    LiveGroup getGroup(int slot) {
        return slot < slots.length ? slots[slot] : null;
    }

    void unloadGroup(int slot) {
        LiveGroup group = getGroup(slot);
        if (group != null) {
            // The language runtime may still refer to the group that ran last.
            group.discardBriefcase();
            group.setCommitted(null);
            slots[slot] = null;
        }
    }

    LiveGroup loadGroup(WorkBatch.Load load) {
        if (load.slot() >= slots.length) {
            slots = Arrays.copyOf(slots, Math.max(load.slot() + 1, slots.length * 2));
        }
        slots[load.slot()] = null;
        LiveGroup group = java.createGroup(load.mailbox(), load.definition());
        group.setCommitted(load.briefcase());
        slots[load.slot()] = group;
        return group;
    }

    void checkInitializers(GroupDefinition definition) {
        java.checkInitializers(definition);
    }

    /**
     * Ends the run that threw {@code failure}, discards its effects and returns the failure to report. On an abandoned
     * thread it throws instead, because the job now belongs to others.
     */
    Throwable abortRun(Throwable failure) {
        RunStoppedError stop = finishRun(failure);
        java.abortRun(stop == null ? failure : stop);
        try {
            java.checkAbortedRun();
        } catch (Throwable _) {
            finishRun(failure);
        }
        if (stop == null || failure instanceof RunStoppedError) {
            return failure;
        }
        // The code has reacted to its interrupt with an exception of its own.
        stop.setStackTrace(failure.getStackTrace());
        stop.initCause(failure);
        return stop;
    }

    private @Nullable RunStoppedError finishRun(Throwable failure) {
        RunStoppedError stop = context.getMonitor().finishRun();
        context.getEffects().takeEffects();
        if (context.getMonitor().getThread().isAbandoned()) {
            throw new IllegalStateException("thread was abandoned", failure);
        }
        return stop;
    }

    String formatStack(Throwable failure, GroupDefinition definition) {
        return FailureText.truncate(java.formatStack(failure, definition));
    }

    @Override
    public void close() {
        slots = new LiveGroup[0];
    }
}
