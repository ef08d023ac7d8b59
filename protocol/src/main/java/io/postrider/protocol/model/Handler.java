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

    public int getMask() {
        return 1 << ordinal();
    }
}
