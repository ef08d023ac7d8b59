package io.postrider.script.worker;

import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells the watchdog which run a thread executes, and lets it stop exactly that run. A stop request names its run, so
 * one that arrives late has no effect on the next.
 */
public final class RunMonitor {
    private static final int RUNNING = 1;
    private static final long NO_TRANSFER = -1;
    /** Equals {@code MIN_LOAD_TIMEOUT_MS} in definitions.js. */
    private static final long MIN_TRANSFER_TIMEOUT_MS = 10_000;

    private static final long TRANSFER_BYTES_PER_MS = 100;
    /** Bounds the size of a decoded briefcase, relative to its encoding. */
    private static final long MAX_EXPANSION_FACTOR = 64;

    /** A counter in the high bits, and {@link #RUNNING} during a run. */
    private final AtomicLong runId = new AtomicLong();

    private final ScriptThread thread;
    /** Published by the next write of {@link #runId}. */
    private int timeoutMs;

    /** Published like {@link #timeoutMs}. */
    private SliceExtension extension = _ -> false;

    /** The argument of {@link #beginTransfer}, or {@link #NO_TRANSFER} for a handler. Published like {@link #timeoutMs}. */
    private long transferBytes = NO_TRANSFER;

    private volatile @Nullable StopRequest stopRequest;

    /** Can postpone a preemption. It is called on the watchdog's thread. */
    public interface SliceExtension {
        boolean tryExtendSlice(long durationNs);
    }

    private record StopRequest(long runId, String reason, boolean preemption) {}

    RunMonitor(ScriptThread thread) {
        this.thread = thread;
    }

    /** Sets the limit of the following runs. */
    public void setTimeoutMs(int timeoutMs) {
        this.timeoutMs = timeoutMs;
    }

    public void beginJavaRun(SliceExtension extension) {
        this.extension = extension;
        transferBytes = NO_TRANSFER;
        advanceRunId(RUNNING);
    }

    /**
     * Begins to load code, or to load or encode a briefcase of about {@code byteCount} bytes. The runtime decides when that
     * happens, so its limits only end loops.
     */
    public void beginTransfer(SliceExtension extension, long byteCount) {
        this.extension = extension;
        transferBytes = byteCount;
        advanceRunId(RUNNING);
    }

    /** Throws {@link RunStoppedError} if the run was stopped, even if its code returned normally. */
    public void endRun() {
        RunStoppedError error = finishRun();
        if (error != null) {
            throw error;
        }
    }

    /** Throws {@link RunStoppedError} if the current run must stop. */
    public void checkStop() {
        StopRequest request = stopRequest;
        if (request != null && request.runId == runId.getPlain()) {
            throw new RunStoppedError(request.reason, request.preemption);
        }
    }

    /** Ends the current run, if there is one, and returns why it was stopped, if it was. */
    @Nullable
    RunStoppedError finishRun() {
        long finishedRunId = runId.getPlain();
        advanceRunId(0);
        // Without it, this thread can miss a stop request while requestStop still sees the run.
        VarHandle.fullFence();
        // The run's own code may have set the flag.
        Thread.interrupted();
        return stopRequest == null ? null : takeStopRequest(finishedRunId);
    }

    /** Returns the id of the current run, or 0 between runs. */
    long getRunId() {
        long id = runId.getAcquire();
        return (id & RUNNING) == 0 ? 0 : id;
    }

    boolean isRunningHandler() {
        return transferBytes == NO_TRANSFER;
    }

    long getTimeoutMs() {
        return isRunningHandler()
                ? timeoutMs
                : Math.max(timeoutMs, MIN_TRANSFER_TIMEOUT_MS) + transferBytes / TRANSFER_BYTES_PER_MS;
    }

    /** Returns the memory that the current step may retain beyond the limit of a run. */
    long getExtraMemoryBytes() {
        return Math.max(0, transferBytes) * MAX_EXPANSION_FACTOR;
    }

    SliceExtension getExtension() {
        return extension;
    }

    ScriptThread getThread() {
        return thread;
    }

    synchronized void requestStop(long id, String reason, boolean preemption) {
        stopRequest = new StopRequest(id, reason, preemption);
        // Checked after the request is visible: a run that ends from now on waits for this lock and clears the
        // interrupt.
        if (runId.get() == id) {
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
        runId.setRelease((runId.getPlain() | RUNNING) + 1 + state);
    }
}
