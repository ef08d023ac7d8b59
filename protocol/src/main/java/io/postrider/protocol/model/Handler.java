package io.postrider.protocol.model;

/** The entry points of a handler group. */
public enum Handler {
    /** {@code createBriefcase}, then {@code onAttach}. */
    ATTACH,
    MESSAGE,
    TIMER,
    ARRIVAL,
    FAILOVER,
    /** {@code migrateBriefcase} of the new definition. */
    REPLACE,
    DETACH;

    /** Returns whether a run consumes an event of the mailbox, as opposed to running between two events. */
    public boolean consumesEvent() {
        return this != ATTACH && this != REPLACE && this != DETACH;
    }

    public int getMask() {
        return 1 << ordinal();
    }
}
