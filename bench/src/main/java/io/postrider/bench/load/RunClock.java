package io.postrider.bench.load;

import java.util.concurrent.locks.LockSupport;

/** Monotonic time in microseconds since this class was loaded. Messages carry it as their intended send time. */
public final class RunClock {
    public static final long MILLISECOND = 1000;
    public static final long SECOND = 1_000_000;

    private static final long ORIGIN_NANOS = System.nanoTime();

    private RunClock() {}

    public static long getMicros() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    public static void sleepUntil(long deadlineMicros) {
        for (long now = getMicros(); now < deadlineMicros; now = getMicros()) {
            LockSupport.parkNanos((deadlineMicros - now) * 1000);
        }
    }

    public static void sleepFor(long durationMicros) {
        sleepUntil(getMicros() + durationMicros);
    }

    /** Converts to milliseconds with one decimal place. */
    public static double toMillis(long micros) {
        return Math.rint(micros / 100.0) / 10;
    }
}
