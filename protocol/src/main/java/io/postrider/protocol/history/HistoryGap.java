package io.postrider.protocol.history;

/** Offsets that a read could not examine, and that may have had messages which it selects. */
public record HistoryGap(OffsetRange offsets, Reason reason) {
    /** Why the offsets are missing. */
    public enum Reason {
        /** They are beyond the mailbox's retention, or precede it. */
        NOT_RETAINED,
        /** A shard or replica that may have them did not respond. */
        UNREACHABLE,
        /** All replicas have discarded them for lack of disk space, or lost them. */
        LOST,
        /** They stand for acknowledged messages that get their offsets only when another sender has caught up. */
        PENDING
    }
}
