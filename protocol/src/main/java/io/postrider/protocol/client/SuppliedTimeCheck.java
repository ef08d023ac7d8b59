package io.postrider.protocol.client;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SuppliedTimes;

/** Refuses the times of a device that are outside the limits of {@link SuppliedTimes}. */
public final class SuppliedTimeCheck {
    private SuppliedTimeCheck() {}

    /** Throws {@code INVALID_ARGUMENT} unless {@code timeMs} may follow {@code previousMs} while the wall clock shows {@code nowMs}. */
    public static void checkTime(String name, long timeMs, long previousMs, long nowMs) {
        String problem = timeMs < nowMs - SuppliedTimes.MAX_AGE_MS
                ? "over 20 days before the present " + nowMs + "; expected milliseconds since the Unix epoch"
                : timeMs > nowMs + SuppliedTimes.MAX_LEAD_MS
                        ? (timeMs - nowMs) + " ms in the future; the limit is " + SuppliedTimes.MAX_LEAD_MS
                        : timeMs < previousMs ? SuppliedTimes.describeRegression(previousMs) : null;
        if (problem != null) {
            throw new PostriderException(ErrorCode.INVALID_ARGUMENT, name + " " + timeMs + " is " + problem);
        }
    }
}
