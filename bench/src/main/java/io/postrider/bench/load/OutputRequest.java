package io.postrider.bench.load;

/** Whether a message makes its handler send an output. Messages and outputs carry the ordinal. */
public enum OutputRequest {
    NONE,
    /** One of the workload's evenly spaced outputs. */
    REGULAR,
    /** A regular output of a message that meets the move of a hot mailbox. */
    REGULAR_IN_HOT_MOVE,
    /** A regular output of a message that meets the move of an ordinary mailbox. */
    REGULAR_IN_ORDINARY_MOVE,
    /** The output of any other message that meets such a move. It counts toward no other figure. */
    ADDITIONAL_IN_ORDINARY_MOVE
}
