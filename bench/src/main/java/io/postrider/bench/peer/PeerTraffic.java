package io.postrider.bench.peer;

import io.postrider.bench.load.Gate;
import io.postrider.bench.load.OutputRequest;
import java.util.random.RandomGenerator;

/** The parts of the peer workload that are the same for every system. */
public final class PeerTraffic {
    public static final int KEY_COUNT = 200_000;
    public static final int PARTITION_COUNT = 12;
    public static final int SENDER_COUNT = 4;
    /** Each has its own client or producer. A saturated client and its sender thread use about 1.4 CPUs. */
    public static final int GENERATOR_THREAD_COUNT = 6;

    public static final int MESSAGE_BYTES = 100;
    public static final int OUTPUT_INTERVAL = 100;
    public static final int INITIAL_SEARCH_RATE = 1_500_000;
    public static final int WARM_UP_SECONDS = 27;
    public static final int WINDOW_SECONDS = 12;
    /** A reading from this value up makes the handler send an output. */
    public static final double OUTPUT_THRESHOLD = 0.99;

    private PeerTraffic() {}

    /** Returns a reading between 0 and 1 on the side of the threshold that {@code output} requires. */
    public static double drawReading(OutputRequest output, RandomGenerator random) {
        return output == OutputRequest.NONE
                ? random.nextDouble(OUTPUT_THRESHOLD)
                : random.nextDouble(OUTPUT_THRESHOLD, 1);
    }

    /** Checks the state that an output carries: its key's messages so far were each handled once and in order. */
    public static void checkState(int key, long sequence, long count, long gapCount, Gate gate) {
        if (count != sequence || gapCount != 0) {
            gate.addViolation(
                    "key %d has count %d and gapCount %d at message %d".formatted(key, count, gapCount, sequence));
        }
    }
}
