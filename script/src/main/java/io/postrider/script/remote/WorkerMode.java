package io.postrider.script.remote;

/** Where a worker runs, and whether it preempts runs. */
public enum WorkerMode {
    /** In the shared process, with preemption. */
    PREEMPTIVE,
    /** In the shared process, for runs that are rare and usually short. After a loss, briefly in one of its own. */
    AUXILIARY,
    /** In a process of its own, with preemption. */
    QUARANTINE,
    /** In a process of its own, whose crash affects no other worker. */
    DEDICATED;

    boolean isPreemptive() {
        return this == PREEMPTIVE || this == QUARANTINE;
    }

    boolean ownsProcess() {
        return this == QUARANTINE || this == DEDICATED;
    }
}
