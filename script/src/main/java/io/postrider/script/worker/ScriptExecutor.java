package io.postrider.script.worker;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Runs jobs in order on a supervised thread, which starts with the first job and is replaced if it is lost. */
public final class ScriptExecutor implements AutoCloseable {

    private final String name;
    private final boolean preemptive;
    private final ProcessServices services;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();
    private boolean hasThread;
    private volatile boolean closed;

    public ScriptExecutor(String name, boolean preemptive, ProcessServices services) {
        this.name = name;
        this.preemptive = preemptive;
        this.services = services;
    }

    public synchronized void submit(Job job) {
        jobs.add(job);
        if (hasThread) {
            notifyAll();
        } else {
            startThread();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        jobs.clear();
        notifyAll();
    }

    /** A closed executor preempts too, because nobody waits for its run. */
    boolean isPreemptive() {
        return preemptive || closed;
    }

    /** Starts a thread with an empty workspace. The previous thread, if any, must take no further job. */
    synchronized void startThread() {
        hasThread = true;
        ScriptThread thread = new ScriptThread(name, this, services);
        services.watchdog().addThread(thread);
        thread.start();
    }

    /** Waits for the next job, and returns null once the executor is closed. */
    synchronized @Nullable Job takeJob() {
        while (jobs.isEmpty() && !closed) {
            try {
                wait();
            } catch (InterruptedException exception) {
                // An interrupt is meant for a run, and none is in progress.
            }
        }
        return jobs.poll();
    }
}
