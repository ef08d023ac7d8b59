package io.postrider.script.remote;

import io.postrider.protocol.model.Limits;
import io.postrider.script.v8.WorkerOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The worker processes of a node: one that most workers share, and one for each worker of long runs. Thread-safe. */
final class ProcessPool implements WorkerProcess.Listener {
    /** A single failure may be a kill during the start. */
    private static final int MAX_START_FAILURE_COUNT = 3;

    private static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    final WorkerKind kind;
    final LostIsolates lostIsolates = new LostIsolates();

    private final List<WorkerProcess> processes = new ArrayList<>();
    private final ArrayDeque<WorkerProcess> idleProcesses = new ArrayDeque<>();
    private @Nullable WorkerProcess sharedProcess;

    /** The next shared process. It ends by itself if it is not needed. */
    private @Nullable WorkerProcess spareProcess;

    private Limits limits;
    private boolean isClosed;
    private boolean isProbing;
    private int startFailureCount;
    private @Nullable StartFailure lastStartFailure;

    private record StartFailure(String message, boolean isDedicated, long timeNs) {}

    ProcessPool(WorkerKind kind, Limits limits) {
        this.kind = kind;
        this.limits = limits;
    }

    synchronized Limits getLimits() {
        return limits;
    }

    /** Ends the processes whose limits differ. As after any loss of a worker, their groups repeat their uncommitted runs. */
    synchronized void setLimits(Limits next) {
        boolean isChanged = !WorkerOptions.selectLimits(next).equals(WorkerOptions.selectLimits(limits));
        limits = next;
        if (isChanged) {
            processes.forEach(WorkerProcess::kill);
        }
    }

    synchronized WorkerProcess getOrStartShared() {
        if (sharedProcess == null || !sharedProcess.isUsable()) {
            sharedProcess = getOrStartSpare(0);
            spareProcess = null;
        }
        return sharedProcess;
    }

    synchronized WorkerProcess acquireDedicated() {
        idleProcesses.removeIf(process -> !process.isUsable());
        return idleProcesses.isEmpty() ? startProcess(true, 0) : idleProcesses.pop();
    }

    synchronized void releaseDedicated(WorkerProcess process) {
        if (process.hasLowPriority()) {
            process.kill();
        } else {
            idleProcesses.push(process);
        }
    }

    /** Repeats a failed start, because a node that has given up its shards has no other use for a worker. */
    synchronized @Nullable String checkWorkerStart() {
        StartFailure failure = lastStartFailure;
        if (failure == null) {
            return null;
        }
        if (!isProbing && System.nanoTime() - failure.timeNs() >= PROBE_INTERVAL_NS) {
            isProbing = true;
            WorkerProcess probe = startProcess(failure.isDedicated(), 0);
            var _ = probe.socketPath.whenComplete((_, _) -> finishProbe(probe));
        }
        return startFailureCount >= MAX_START_FAILURE_COUNT ? failure.message() : null;
    }

    private synchronized void finishProbe(WorkerProcess probe) {
        isProbing = false;
        if (probe.isUsable()) {
            probe.kill();
        }
    }

    private synchronized void recordStart(WorkerProcess process, boolean isDedicated, @Nullable Throwable failure) {
        if (failure == null) {
            startFailureCount = 0;
            lastStartFailure = null;
        } else if (!process.isKilled()) {
            startFailureCount++;
            lastStartFailure = new StartFailure(
                    String.valueOf(failure.getMessage()).lines().findFirst().orElse(""),
                    isDedicated,
                    System.nanoTime());
        }
    }

    synchronized void close() {
        isClosed = true;
        processes.forEach(WorkerProcess::kill);
    }

    private WorkerProcess getOrStartSpare(int isolateCount) {
        if (spareProcess == null || !spareProcess.isUsable()) {
            spareProcess = startProcess(false, isolateCount);
        }
        return spareProcess;
    }

    private WorkerProcess startProcess(boolean isDedicated, int spareIsolateCount) {
        WorkerProcess process = new WorkerProcess(kind, limits, isDedicated, spareIsolateCount, this);
        processes.removeIf(earlier -> !earlier.isUsable());
        processes.add(process);
        var _ = process.socketPath.whenComplete((_, failure) -> recordStart(process, isDedicated, failure));
        if (isClosed) {
            process.kill();
        }
        return process;
    }

    @Override
    public synchronized void onWarning(WorkerProcess process, int isolateCount) {
        if (process == sharedProcess) {
            var _ = getOrStartSpare(isolateCount);
        }
    }

    /** The shared process keeps serving its other isolates until its successor is ready. */
    @Override
    public synchronized void onStuck(WorkerProcess stuck) {
        if (stuck != sharedProcess) {
            stuck.kill();
            return;
        }
        WorkerProcess successor = getOrStartSpare(0);
        var _ = successor.socketPath.whenComplete((_, _) -> adoptSuccessor(stuck, successor));
    }

    private synchronized void adoptSuccessor(WorkerProcess stuck, WorkerProcess successor) {
        if (sharedProcess == stuck) {
            sharedProcess = successor;
            spareProcess = null;
        }
        stuck.kill();
    }
}
