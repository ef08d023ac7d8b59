package io.postrider.protocol.runtime;

/** A leaky bucket that admits work at the rate at which time passes. One thread uses it. */
public final class WorkBudget {
    public static final long REFUSED = -1;

    private final long maxBacklogNs;
    private long backlogEndNs;

    public WorkBudget(long maxBacklogNs, long nowNs) {
        this.maxBacklogNs = maxBacklogNs;
        backlogEndNs = nowNs;
    }

    /** Adds {@code costNs} and returns the backlog before it, or {@link #REFUSED} if that exceeds {@code maxBacklogNs}. */
    public long reserveTime(long costNs, long nowNs) {
        long backlogNs = Math.max(0, backlogEndNs - nowNs);
        if (backlogNs > maxBacklogNs) {
            return REFUSED;
        }
        backlogEndNs = nowNs + backlogNs + costNs;
        return backlogNs;
    }
}
