package io.postrider.script.remote;

import io.postrider.protocol.model.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The worker processes of a node: one that most workers share, and one for each worker of long runs. Thread-safe. */
final class ProcessPool {
    final WorkerKind kind;

    private final Limits limits;
    private final List<WorkerProcess> processes = new ArrayList<>();
    private final ArrayDeque<WorkerProcess> idleProcesses = new ArrayDeque<>();
    private @Nullable WorkerProcess sharedProcess;
    private boolean isClosed;

    ProcessPool(WorkerKind kind, Limits limits) {
        this.kind = kind;
        this.limits = limits;
    }

    synchronized WorkerProcess getOrStartShared() {
        if (sharedProcess == null || !sharedProcess.isUsable()) {
            sharedProcess = startProcess(false);
        }
        return sharedProcess;
    }

    synchronized WorkerProcess acquireDedicated() {
        idleProcesses.removeIf(process -> !process.isUsable());
        return idleProcesses.isEmpty() ? startProcess(true) : idleProcesses.pop();
    }

    synchronized void releaseDedicated(WorkerProcess process) {
        idleProcesses.push(process);
    }

    synchronized void close() {
        isClosed = true;
        processes.forEach(WorkerProcess::kill);
    }

    private WorkerProcess startProcess(boolean isDedicated) {
        WorkerProcess process = new WorkerProcess(kind, limits, isDedicated, this::replaceProcess);
        processes.removeIf(earlier -> !earlier.isUsable());
        processes.add(process);
        if (isClosed) {
            process.kill();
        }
        return process;
    }

    /** The shared process keeps serving its other isolates until its successor is ready. */
    private synchronized void replaceProcess(WorkerProcess stuck) {
        if (stuck != sharedProcess) {
            stuck.kill();
            return;
        }
        WorkerProcess successor = startProcess(false);
        var _ = successor.socketPath.whenComplete((_, _) -> adoptSuccessor(stuck, successor));
    }

    private synchronized void adoptSuccessor(WorkerProcess stuck, WorkerProcess successor) {
        if (sharedProcess == stuck) {
            sharedProcess = successor;
        } else {
            successor.kill();
        }
        stuck.kill();
    }
}
