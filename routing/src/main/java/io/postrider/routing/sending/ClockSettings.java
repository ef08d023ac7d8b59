package io.postrider.routing.sending;

/**
 * Tuning values of a client's clock and promises. See journal/design/blocked-senders.md.
 *
 * @param minBlockMs a shorter wait, beyond the round trip, is ordinary latency
 * @param maxRoundTripMs a longer round trip counts as blocked time
 * @param checkIntervalMs how often open waits are examined. A check that is {@code minBlockMs} late shows a pause of the process.
 * @param maxWindowMs a thread that keeps sending for this long beside an open wait does not depend on it
 * @param maxExceptionCount with more delayed channels, batches promise nothing, and owners ask about each due timer
 * @param sharingIntervalMs how often batches get a new promise for all streams. A stream that is twice this far behind is an exception.
 * @param minBacklogBytes a channel with more unsent bytes takes its turns by its stamps
 * @param maxBacklogLeadMs how far such a channel may be ahead of the others to its mailbox
 */
public record ClockSettings(
        int minBlockMs,
        int maxRoundTripMs,
        int checkIntervalMs,
        int maxWindowMs,
        int maxExceptionCount,
        int sharingIntervalMs,
        int minBacklogBytes,
        int maxBacklogLeadMs) {
    public static final ClockSettings DEFAULT = new ClockSettings(100, 250, 50, 15_000, 128, 25, 8 << 10, 50);
}
