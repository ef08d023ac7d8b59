package io.postrider.protocol.runtime;

/**
 * Lower bounds for counters that must not repeat after a forced recovery or a restore. The surviving state cannot supply them,
 * because the lost history may have derived the same values from it. See journal/bugs/n6-repeated-identifiers.md.
 */
public final class CounterFloors {
    /** Exceeds the recovery numbers of release 0.5.0 and earlier, which counted from 1. */
    public static final int MIN_COARSE_FLOOR = 1 << 16;

    /** The start of 2025. */
    private static final long ORIGIN_MS = 1_735_689_600_000L;

    /** Keeps mailbox ids below 2^53, whatever a clock shows. */
    private static final long MAX_ELAPSED_MS = 1_000_000_000_000L;

    private static final int VALUES_PER_MS = 1024;

    private CounterFloors() {}

    /** For counters that advance by less than a million per second. */
    public static long computeFloor(long wallClockMs) {
        return getElapsedMs(wallClockMs) * VALUES_PER_MS;
    }

    /** For counters that advance by less than one per second. */
    public static int computeCoarseFloor(long wallClockMs) {
        return Math.max(MIN_COARSE_FLOOR, (int) (getElapsedMs(wallClockMs) / 1000));
    }

    private static long getElapsedMs(long wallClockMs) {
        return Math.clamp(wallClockMs - ORIGIN_MS, 0, MAX_ELAPSED_MS);
    }
}
