package io.postrider.replication.store;

/** The term and index of an entry, ordered as Raft orders the ends of logs. */
public record LogPosition(long term, long index) {
    public static final LogPosition ZERO = new LogPosition(0, 0);

    public boolean isAtLeast(LogPosition other) {
        return term == other.term ? index >= other.index : term > other.term;
    }
}
