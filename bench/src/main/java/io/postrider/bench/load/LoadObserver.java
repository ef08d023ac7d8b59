package io.postrider.bench.load;

/** Receives the generator's samples, for analyses that a histogram cannot serve. It must be thread-safe. */
public interface LoadObserver {
    LoadObserver NONE = new LoadObserver() {};

    /** Returns whether to report the send and acknowledgement of every message instead of a sample. */
    default boolean needsEveryAck() {
        return false;
    }

    default int getIntervalSeconds() {
        return 1;
    }

    /** Reports the progress of the interval that ended {@code endSecond} seconds after the start of the phase. */
    default void onInterval(int endSecond, LoadInterval interval) {}

    default void onSend(LoadChannel channel, long sequence) {}

    default void onAck(LoadChannel channel, long sequence, long intendedMicros, long nowMicros) {}

    default void onRefusal(LoadChannel channel, long sequence, Throwable error) {}

    default void onMove(int mailboxIndex, long epoch) {}

    /** Reports a regular output. */
    default void onOutput(long intendedMicros, long nowMicros) {}
}
