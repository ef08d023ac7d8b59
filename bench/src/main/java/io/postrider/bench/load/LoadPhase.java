package io.postrider.bench.load;

/**
 * A period of open-loop load: the warm-up, which is a ramp and a time at the full rate, and the measured window.
 *
 * @param rate messages per second, over all generator processes
 * @param outputInterval one message in this many requests an output
 * @param burstFactor the peak rate as a multiple of {@code rate}. Above 1, each second has one burst, and otherwise half the rate.
 */
public record LoadPhase(
        int rate, int rampSeconds, int settleSeconds, int measuredSeconds, int outputInterval, int burstFactor) {
    /** The {@code measuredSeconds} of a window that lasts until {@link RunningPhase#endWindow}. */
    public static final int OPEN_ENDED = Integer.MAX_VALUE;

    private static final double INITIAL_RATE_FRACTION = 0.05;

    public LoadPhase(int rate, int rampSeconds, int settleSeconds, int measuredSeconds, int outputInterval) {
        this(rate, rampSeconds, settleSeconds, measuredSeconds, outputInterval, 1);
    }

    /** Returns a phase that ramps for three quarters of {@code warmUpSeconds}. */
    public static LoadPhase withWarmUp(int rate, int warmUpSeconds, int measuredSeconds, int outputInterval) {
        int rampSeconds = warmUpSeconds * 3 / 4;
        return new LoadPhase(rate, rampSeconds, warmUpSeconds - rampSeconds, measuredSeconds, outputInterval);
    }

    public LoadPhase withMeasuredSeconds(int seconds) {
        return new LoadPhase(rate, rampSeconds, settleSeconds, seconds, outputInterval, burstFactor);
    }

    public LoadPhase withBursts(int factor) {
        return new LoadPhase(rate, rampSeconds, settleSeconds, measuredSeconds, outputInterval, factor);
    }

    /** Shortens the ramp to {@code maxSeconds}, and keeps the length of the warm-up. */
    public LoadPhase limitRamp(int maxSeconds) {
        int seconds = Math.min(rampSeconds, maxSeconds);
        return new LoadPhase(rate, seconds, getWarmUpSeconds() - seconds, measuredSeconds, outputInterval, burstFactor);
    }

    public int getWarmUpSeconds() {
        return rampSeconds + settleSeconds;
    }

    double getRateAt(double elapsedMicros) {
        double rampMicros = rampSeconds * 1e6;
        double fraction = elapsedMicros >= rampMicros ? 1 : Math.max(INITIAL_RATE_FRACTION, elapsedMicros / rampMicros);
        boolean inBurst =
                burstFactor == 1 || (long) elapsedMicros % RunClock.SECOND < RunClock.SECOND / (2L * burstFactor - 1);
        return rate * fraction * (inBurst ? burstFactor : 0.5);
    }
}
