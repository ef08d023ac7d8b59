package io.postrider.bench.peer;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Optional;

/**
 * Finds the highest sustained rate: raises the rate by 20% until a short probe fails twice, then lowers it by 10% until
 * three full windows in a row are sustained.
 */
public final class RateSearch {
    private static final int PROBE_SECONDS = 5;
    static final int REPEAT_COUNT = 3;
    private static final int MAX_STEP_COUNT = 20;

    /** Runs one phase. */
    public interface Trial {
        boolean isSustained(int rate, int seconds);
    }

    private RateSearch() {}

    /** Returns the rate of the last three trials, or nothing if no rate was sustained three times. */
    public static Optional<Integer> findMaxRate(int initialRate, int seconds, Trial trial) {
        int probeSeconds = Math.min(PROBE_SECONDS, seconds);
        int rate = initialRate;
        int failureCount = 0;
        for (int step = 0; step < MAX_STEP_COUNT && failureCount < 2; step++) {
            if (trial.isSustained(rate, probeSeconds)) {
                rate = scaleRate(rate, 1.2);
                failureCount = 0;
            } else {
                failureCount++;
            }
        }
        for (int step = 0; step < MAX_STEP_COUNT; step++) {
            rate = scaleRate(rate, 0.9);
            int sustainedCount = 0;
            while (sustainedCount < REPEAT_COUNT && trial.isSustained(rate, seconds)) {
                sustainedCount++;
            }
            if (sustainedCount == REPEAT_COUNT) {
                return Optional.of(rate);
            }
        }
        return Optional.empty();
    }

    /** Rounds to three significant digits. */
    private static int scaleRate(int rate, double factor) {
        return Math.max(
                1, BigDecimal.valueOf(rate * factor).round(new MathContext(3)).intValue());
    }
}
