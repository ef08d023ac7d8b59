package io.postrider.script.worker;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread of a {@link ScriptExecutor}. */
public final class ScriptThread extends Thread {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScriptThread.class);
    private static final long STACK_BYTES = 4 << 20;
    private static final int RESULT_DELAY_TICKS = 25;
    private static final long ABANDON_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ScriptExecutor executor;
    private final ProcessServices services;
    private final RunMonitor monitor = new RunMonitor(this);
    private volatile @Nullable Job currentJob;
    private volatile boolean abandoned;

    // Only the watchdog uses these fields.
    private long observedRunId;
    private int abandonedTickCount;
    private @Nullable LongRun longRun;

    ScriptThread(String name, ScriptExecutor executor, ProcessServices services) {
        super(null, null, name, STACK_BYTES);
        this.executor = executor;
        this.services = services;
        setDaemon(true);
    }

    /** Called by the polls that are inserted into handler code. */
    public static void pollSafepoint() {
        if (Thread.currentThread() instanceof ScriptThread thread) {
            thread.monitor.checkStop();
        }
    }

    @Override
    public void run() {
        try {
            boolean hasFailed;
            do {
                try (Workspace workspace = new Workspace(services, monitor)) {
                    hasFailed = runJobs(workspace);
                }
            } while (hasFailed);
        } finally {
            services.watchdog().removeThread(this);
        }
    }

    /** Returns true if a job threw, which leaves {@code workspace} in an unknown state. */
    private boolean runJobs(Workspace workspace) {
        for (Job job = executor.takeJob(); job != null; job = executor.takeJob()) {
            currentJob = job;
            services.watchdog().wakeUp();
            try {
                job.run(workspace);
            } catch (Throwable failure) {
                monitor.finishRun();
                if (abandoned) {
                    return false;
                }
                workspace.close();
                LOGGER.error("job failed outside user code; discarding the live briefcases of its thread", failure);
                job.recordAbort(failure);
                job.complete();
                return true;
            } finally {
                currentJob = null;
            }
            job.complete();
        }
        return false;
    }

    ScriptExecutor getExecutor() {
        return executor;
    }

    boolean isBusy() {
        return currentJob != null && !abandoned;
    }

    boolean isProbing() {
        Job job = currentJob;
        return job != null && job.isProbe() && !abandoned;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** Runs on the watchdog's thread at each tick. */
    void superviseRun() {
        if (abandoned) {
            // The delay lets the failure of the run reach the node first.
            if (++abandonedTickCount > RESULT_DELAY_TICKS && longRun != null && longRun.hasLargeAllocation()) {
                services.watchdog().reportStuck();
            }
            return;
        }
        long runId = monitor.getRunId();
        if (runId == 0 || runId != observedRunId) {
            observedRunId = runId;
            longRun = null;
        } else if (longRun == null) {
            longRun = new LongRun(monitor, runId);
        } else {
            longRun.update(executor.isPreemptive(), isProbing());

            RunStoppedError ignoredStop = longRun.findIgnoredStop(ABANDON_DELAY_NS);
            if (ignoredStop != null) {
                abandonRun(runId, ignoredStop);
                services.watchdog().checkAbandonedCount();
            }
        }
    }

    /** Replaces the thread of a run that is inside code without safepoints, such as BigInteger arithmetic or blocking I/O. */
    private void abandonRun(long runId, RunStoppedError stop) {
        Job job;
        // A stopped run takes this lock when it ends, so it sees the flag before it can touch the job again.
        synchronized (monitor) {
            job = currentJob;
            if (job == null || monitor.getRunId() != runId) {
                return;
            }
            abandoned = true;
        }
        LOGGER.warn("replacing thread {}, whose run does not stop: {}", getName(), stop.getMessage());
        job.recordAbort(stop);
        executor.startThread();
        job.complete();
    }
}
