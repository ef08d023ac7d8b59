package io.postrider.script.worker;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the watchdog which run a thread executes, and lets it stop exactly that run. A stop request names its run, so
 * one that arrives late has no effect on the next.
 */
public final class RunMonitor {
    private static final int STATE_MASK = 3;
    private static final int JAVASCRIPT = 1;
    private static final int JAVA = 2;

    /** A counter in the high bits, and in {@link #STATE_MASK} the language of the run, or 0 between runs. */
    private final AtomicLong runId = new AtomicLong();

    private final ScriptThread thread;
    /** Published by the next write of {@link #runId}. */
    private int timeoutMs;

    private volatile @Nullable StopRequest stopRequest;
    private volatile long pausedRunId;
    private volatile Runnable safepointTrigger = () -> {};

    private record StopRequest(long runId, String reason, boolean preemption) {}

    RunMonitor(ScriptThread thread) {
        this.thread = thread;
    }

    /** Sets the limit of the following runs. */
    public void setTimeoutMs(int timeoutMs) {
        this.timeoutMs = timeoutMs;
    }

    /** Sets the action that makes running JavaScript code call {@link #checkStop}. Any thread may run it. */
    public void setSafepointTrigger(Runnable trigger) {
        safepointTrigger = trigger;
    }

    public void beginJavaScriptRun() {
        advanceRunId(JAVASCRIPT);
    }

    public void beginJavaRun() {
        advanceRunId(JAVA);
    }

    /** Throws {@link RunStoppedError} if the run was stopped, even if its code returned normally. */
    public void endRun() {
        RunStoppedError error = finishRun();
        if (error != null) {
            throw error;
        }
    }

    /** Runs work of the runtime that must not be charged to the current run, whose time then starts again. */
    public <T> T callUntimed(Supplier<T> work) {
        int state = (int) (runId.getPlain() & STATE_MASK);
        endRun();
        try {
            return work.get();
        } finally {
            advanceRunId(state);
        }
    }

    /** Throws {@link RunStoppedError} if the current run must stop. */
    public void checkStop() {
        StopRequest request = stopRequest;
        if (request != null && request.runId == runId.getPlain()) {
            throw new RunStoppedError(request.reason, request.preemption);
        }
    }

    /** Blocks while the watchdog pauses the current run and has not stopped it. */
    public void waitWhilePaused() {
        while (pausedRunId != 0 && pausedRunId == runId.getPlain()) {
            checkStop();
            LockSupport.parkNanos(Watchdog.TICK_NS);
        }
    }

    /** Pauses the run with this {@code id} at its next safepoint. An {@code id} of 0 resumes it. */
    void setPausedRun(long id) {
        boolean isNewPause = id != 0 && id != pausedRunId;
        pausedRunId = id;
        if (isNewPause) {
            safepointTrigger.run();
        }
    }

    /** Ends the current run, if there is one, and returns why it was stopped, if it was. */
    @Nullable
    RunStoppedError finishRun() {
        long finishedRunId = runId.getPlain();
        advanceRunId(0);
        return stopRequest == null ? null : takeStopRequest(finishedRunId);
    }

    /** Returns the id of the current run, or 0 between runs. */
    long getRunId() {
        long id = runId.getAcquire();
        return (id & STATE_MASK) == 0 ? 0 : id;
    }

    static boolean isJavaRun(long id) {
        return (id & STATE_MASK) == JAVA;
    }

    int getTimeoutMs() {
        return timeoutMs;
    }

    ScriptThread getThread() {
        return thread;
    }

    synchronized void requestStop(long id, String reason, boolean preemption) {
        stopRequest = new StopRequest(id, reason, preemption);
        // Checked after the request is visible: a run that ends from now on waits for this lock and clears the
        // interrupt.
        if (runId.get() != id) {
            return;
        }
        if (isJavaRun(id)) {
            thread.interrupt();
        } else {
            safepointTrigger.run();
        }
    }

    /**
     * Interrupts a stopped JavaScript run that reaches no safepoint: the regular expression engine polls only this
     * flag. The safepoint goes first, because a script can catch an interrupt, and its source line is then lost.
     */
    synchronized void interruptJavaScriptRun(long id) {
        if (runId.get() == id && !isJavaRun(id)) {
            thread.interrupt();
        }
    }

    private synchronized @Nullable RunStoppedError takeStopRequest(long finishedRunId) {
        StopRequest request = Objects.requireNonNull(stopRequest);
        stopRequest = null;
        Thread.interrupted();
        return request.runId == finishedRunId ? new RunStoppedError(request.reason, request.preemption) : null;
    }

    private void advanceRunId(int state) {
        runId.setRelease((runId.getPlain() | STATE_MASK) + 1 + state);
    }
}
