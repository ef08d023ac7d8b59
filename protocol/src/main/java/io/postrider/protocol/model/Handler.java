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

    public static final int ALL_MASK = (1 << values().length) - 1;

    /** Returns the name of the function in a group definition. */
    public String getFunctionName() {
        return switch (this) {
            case ATTACH -> "onAttach";
            case MESSAGE -> "onMessage";
            case TIMER -> "onTimer";
            case ARRIVAL -> "onArrival";
            case FAILOVER -> "onFailover";
            case REPLACE -> "migrateBriefcase";
            case DETACH -> "onDetach";
        };
    }

    /** Returns whether a run consumes an event of the mailbox, as opposed to running between two events. */
    public boolean consumesEvent() {
        return this != ATTACH && this != REPLACE && this != DETACH;
    }

    public int getMask() {
        return 1 << ordinal();
    }
}
