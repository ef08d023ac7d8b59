package io.postrider.bench.load;

/** Whether a message makes its handler send an output. Messages and outputs carry the ordinal. */
public enum OutputRequest {
    NONE,
    /** One of the workload's evenly spaced outputs. */
    REGULAR,
    /** An additional sample of the latency during a move, which counts toward no other figure. */
    MOVE_SAMPLE
}
