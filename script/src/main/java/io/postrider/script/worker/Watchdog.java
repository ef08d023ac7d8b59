package io.postrider.script.worker;

import io.postrider.core.handler.WorkBatch;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread per process that supervises all runs and keeps a coarse clock. It sleeps while no job runs. */
public final class Watchdog {
    static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(4);
    static final long PROBE_NS = TimeUnit.MILLISECONDS.toNanos(WorkBatch.PROBE_MS);

    private static final Logger LOGGER = LoggerFactory.getLogger(Watchdog.class);
    private static final int MAX_ABANDONED_THREADS = 8;

    private final List<ScriptThread> threads = new CopyOnWriteArrayList<>();
    private final Thread thread =
            Thread.ofPlatform().name("script-watchdog").daemon().unstarted(this::runTicks);
    private final Runnable onStuck;
    private final AtomicInteger tickCount = new AtomicInteger();
    private volatile boolean sleeping;
    private boolean isStuck;

    /** {@code onStuck} runs once, if threads that cannot be stopped are too many or fill the heap, so that the process must be replaced. */
    public Watchdog(Runnable onStuck) {
        this.onStuck = onStuck;
        thread.start();
    }

    /** Returns a count that advances every {@link #TICK_NS} while a job runs. It is cheaper than a system clock. */
    int getTickCount() {
        return tickCount.get();
    }

    void addThread(ScriptThread scriptThread) {
        threads.add(scriptThread);
    }

    void removeThread(ScriptThread scriptThread) {
        threads.remove(scriptThread);
    }

    /** Has the process replaced beyond a bound, so that uninterruptible runs cannot take every core. */
    void checkAbandonedCount() {
        if (threads.stream().filter(ScriptThread::isAbandoned).count() > MAX_ABANDONED_THREADS) {
            reportStuck();
        }
    }

    void reportStuck() {
        if (!isStuck) {
            isStuck = true;
            onStuck.run();
        }
    }

    /** Must follow the write that marks a thread as busy. */
    void wakeUp() {
        if (sleeping) {
            LockSupport.unpark(thread);
        }
    }

    private void runTicks() {
        LongRun.loadClasses();
        while (true) {
            try {
                runTick();
            } catch (OutOfMemoryError error) {
                // A run filled the heap. It fails too, and supervision must outlive it.
                LockSupport.parkNanos(TICK_NS);
            } catch (RuntimeException exception) {
                LOGGER.error("cannot supervise a handler run", exception);
            }
        }
    }

    private void runTick() {
        sleeping = true;
        if (threads.stream().noneMatch(ScriptThread::isBusy)) {
            LockSupport.park();
        }
        sleeping = false;
        long deadlineNs = System.nanoTime() + TICK_NS;
        for (long remainingNs = TICK_NS; remainingNs > 0; remainingNs = deadlineNs - System.nanoTime()) {
            LockSupport.parkNanos(superviseRuns(true) ? PROBE_NS : remainingNs);
        }
        tickCount.incrementAndGet();
        superviseRuns(false);
    }

    /** Supervises either the threads that run a probe or the others, and returns whether there are any. */
    private boolean superviseRuns(boolean isProbe) {
        boolean hasThread = false;
        for (ScriptThread scriptThread : threads) {
            if (scriptThread.isProbing() == isProbe) {
                hasThread = true;
                scriptThread.superviseRun();
            }
        }
        return hasThread;
    }
}
