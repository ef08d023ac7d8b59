package io.postrider.bench.load;

/**
 * When and how much a channel sends. Offsets are microseconds since the start of a phase.
 *
 * @param trafficFraction the channel's fraction of its mailbox's traffic while it is active
 * @param sendsHeartbeats whether the channel takes part in the {@link HeartbeatSchedule}
 */
public record Activity(double trafficFraction, long startOffset, long endOffset, boolean sendsHeartbeats) {
    /** The {@code endOffset} of a channel that is active until the phase ends. */
    public static final long NO_END = Long.MAX_VALUE;

    /** Returns the activity of one of {@code channelCount} equal channels that always send. */
    public static Activity ofEqualShare(int channelCount) {
        return new Activity(1.0 / channelCount, 0, NO_END, false);
    }

    boolean overlapsPeriod(long firstOffset, long limitOffset) {
        return startOffset < limitOffset && endOffset > firstOffset;
    }
}
