package io.postrider.script.v8;

import io.postrider.core.handler.WorkBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Ticks the supervisors of a worker process while it has work, and limits its memory. Short requests end between two ticks, and a
 * wake-up costs more than their handlers, so it only polls until it finds one running. See journal/design/worker-hand-off.md.
 */
final class SessionWatchdog implements Runnable {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(WorkerProtocol.TICK_MS);
    private static final long PROBE_NS = TimeUnit.MILLISECONDS.toNanos(WorkBatch.PROBE_MS);
    private static final int TICKS_PER_POLL = 4;
    private static final int TICKS_PER_MEMORY_CHECK = 32;
    private static final Path STATUS_FILE = Path.of("/proc/self/status");

    final SessionStarter sessions;

    private final WorkerOptions options;
    private final HeapPages heapPages = new HeapPages();
    private final List<RunSupervisor> supervisors = new CopyOnWriteArrayList<>();
    /** Set by each request. While requests keep arriving, the thread keeps polling and none has to wake it. */
    private volatile boolean hasNewRequest;

    /** Set by a request that may be long. */
    private volatile boolean needsTick;

    private volatile @Nullable Thread sleepingThread;
    private volatile @Nullable Thread pollingThread;
    private boolean hasStuckThread;
    private int ignoredStopCount;
    private int tickCount;

    SessionWatchdog(WorkerOptions options) {
        this.options = options;
        sessions = new SessionStarter(options, this);
    }

    void addSupervisor(RunSupervisor supervisor) {
        supervisors.add(supervisor);
    }

    void removeSupervisor(RunSupervisor supervisor) {
        supervisors.remove(supervisor);
        wakeUp(false);
    }

    /** Unless {@code isUrgent}, the first tick may be {@link #TICKS_PER_POLL} times as late. */
    void wakeUp(boolean isUrgent) {
        hasNewRequest = true;
        if (isUrgent) {
            needsTick = true;
            LockSupport.unpark(pollingThread);
        }
        LockSupport.unpark(sleepingThread);
    }

    @Override
    public void run() {
        while (true) {
            waitForRequest();
            boolean isBusy = false;
            do {
                hasNewRequest = false;
                int elapsedTicks = TICKS_PER_POLL;
                if (isBusy || waitForUrgentRequest()) {
                    waitForTick();
                    elapsedTicks = 1;
                }
                isBusy = runTick(elapsedTicks);
            } while (isBusy || hasNewRequest);
        }
    }

    /** Returns false if none arrives within one interval of polling. */
    private boolean waitForUrgentRequest() {
        pollingThread = Thread.currentThread();
        long deadlineNs = System.nanoTime() + TICKS_PER_POLL * TICK_NS;
        for (long remainingNs = TICKS_PER_POLL * TICK_NS;
                remainingNs > 0 && !needsTick;
                remainingNs = deadlineNs - System.nanoTime()) {
            LockSupport.parkNanos(remainingNs);
        }
        pollingThread = null;
        return needsTick;
    }

    private void waitForTick() {
        needsTick = false;
        long deadlineNs = System.nanoTime() + TICK_NS;
        for (long remainingNs = TICK_NS; remainingNs > 0; remainingNs = deadlineNs - System.nanoTime()) {
            LockSupport.parkNanos(checkProbes() ? Math.min(remainingNs, PROBE_NS) : remainingNs);
        }
    }

    /** Returns whether a probe is running. */
    private boolean checkProbes() {
        boolean isProbing = false;
        for (RunSupervisor supervisor : supervisors) {
            if (supervisor.isProbing()) {
                isProbing = true;
                supervisor.checkProbe();
            }
        }
        return isProbing;
    }

    private void waitForRequest() {
        sleepingThread = Thread.currentThread();
        long exitNs = System.nanoTime() + WorkerMain.UNUSED_EXIT_DELAY_NS;
        while (!hasNewRequest) {
            if (supervisors.isEmpty() && System.nanoTime() - exitNs >= 0) {
                WorkerMain.exitProcess(options, 0);
            }
            LockSupport.parkNanos(supervisors.isEmpty() ? WorkerMain.UNUSED_EXIT_DELAY_NS : Long.MAX_VALUE);
        }
        sleepingThread = null;
    }

    /** Returns whether a request is running. */
    private boolean runTick(int elapsedTicks) {
        boolean isBusy = false;
        boolean hasLongStep = false;
        int previousIgnoredStopCount = ignoredStopCount;
        ignoredStopCount = 0;
        for (RunSupervisor supervisor : supervisors) {
            if (!supervisor.runTick(elapsedTicks) && !hasStuckThread) {
                hasStuckThread = true;
                System.out.println(WorkerProtocol.STUCK_LINE);
            }
            isBusy |= supervisor.isBusy();
            hasLongStep |= supervisor.hasLongStep();
            ignoredStopCount += supervisor.isIgnoringStop() ? 1 : 0;
        }
        if (ignoredStopCount > previousIgnoredStopCount && !options.isDedicated()) {
            System.out.println(WorkerProtocol.WARNING_PREFIX.concat(Integer.toString(supervisors.size())));
            sessions.ensureSpareSessions(ignoredStopCount - previousIgnoredStopCount);
        }
        if (hasLongStep || (isBusy && ++tickCount % TICKS_PER_MEMORY_CHECK == 0)) {
            checkMemory(hasLongStep);
        }
        return isBusy;
    }

    private void checkMemory(boolean hasLongStep) {
        long residentMib = readResidentMib();
        if (residentMib > options.maxResidentMib()) {
            String reason =
                    "run is out of memory: the limit of its worker process is " + options.maxResidentMib() + " MiB";
            supervisors.stream()
                    .filter(RunSupervisor::hasLongStep)
                    .forEach(supervisor -> supervisor.abortSession(reason));
            WorkerMain.exitProcess(options, 1);
        } else if (!hasLongStep && residentMib < options.maxResidentMib() / 2 && heapPages.isCollapseDue(residentMib)) {
            heapPages.startCollapsing(
                    residentMib,
                    supervisors.stream().map(RunSupervisor::getBufferAddress).toList());
        }
    }

    /** Returns 0 on a system without {@code /proc}. */
    private static long readResidentMib() {
        try {
            String status = Files.readString(STATUS_FILE, StandardCharsets.ISO_8859_1);
            int start = status.indexOf("VmRSS:");
            return start < 0
                    ? 0
                    : Long.parseLong(status.substring(status.indexOf(':', start) + 1, status.indexOf("kB", start))
                                    .strip())
                            >> 10;
        } catch (IOException _) {
            return 0;
        }
    }
}
