package io.postrider.script.remote;

import io.postrider.protocol.model.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The worker processes of a node: one that most workers share, and one for each worker of long runs. Thread-safe. */
final class ProcessPool implements WorkerProcess.Listener {
    final WorkerKind kind;

    private final Limits limits;
    private final List<WorkerProcess> processes = new ArrayList<>();
    private final ArrayDeque<WorkerProcess> idleProcesses = new ArrayDeque<>();
    private @Nullable WorkerProcess sharedProcess;

    /** The next shared process. It ends by itself if it is not needed. */
    private @Nullable WorkerProcess spareProcess;

    private boolean isClosed;

    ProcessPool(WorkerKind kind, Limits limits) {
        this.kind = kind;
        this.limits = limits;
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
        idleProcesses.push(process);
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
