package io.postrider.protocol.model;

import java.util.concurrent.TimeUnit;

/** The limits on the times that a device supplies, in milliseconds since the Unix epoch. See journal/design/supplied-times.md. */
public final class SuppliedTimes {
    public static final long NONE = 0;

    /** A later time would hold the messages of the mailbox's other senders, or run its timers early. */
    public static final long MAX_LEAD_MS = TimeUnit.MINUTES.toMillis(1);

    /** A stamp has 32 bits. */
    public static final long MAX_AGE_MS = TimeUnit.DAYS.toMillis(20);

    private SuppliedTimes() {}

    public static String describeRegression(long previousMs) {
        return "before the time " + previousMs + " of this channel's previous message or promise";
    }

    /** Returns the time with the low bits of {@code stamp} that is nearest to {@code nowMs}. */
    public static long expandStamp(int stamp, long nowMs) {
        return nowMs + (stamp - (int) nowMs);
    }
}
