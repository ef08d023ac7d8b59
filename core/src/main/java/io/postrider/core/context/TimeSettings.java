package io.postrider.core.context;

/**
 * How a leader waits for the promises of a mailbox's inputs. See journal/design/logical-time.md.
 *
 * @param maxLagMs the time after which an input that does not deliver is no longer awaited, because it may be lost for good
 * @param stallTimeoutMs the time after which a relay's faulty or slow group, or its refused sends, are no longer awaited
 * @param operationWaitMs the time for which an attach, detach or replacement waits for staged messages; it exceeds a client's timeout
 * @param minQueryIntervalMs the least time between two queries to a client
 * @param maxQueryIntervalMs the greatest time between two queries about an awaited input
 * @param queriesPerMs bounds the queries of a mailbox with many inputs, whose messages then wait longer
 * @param graceDivisor a timer waits for the next batch of a busy client, and a period for the next message, for about this fraction of its delay, before it asks
 * @param minRelayIntervalMs the least time between two queries that also fetch the promises of other clients
 * @param maxStreamLagMs a channel is asked singly only if its promise and that of its stream are older
 * @param pressureChannelsPerMs under CPU pressure, a mailbox scans and asks its inputs at most once per millisecond for each such number
 */
public record TimeSettings(
        int maxLagMs,
        int stallTimeoutMs,
        int operationWaitMs,
        int minQueryIntervalMs,
        int maxQueryIntervalMs,
        int queriesPerMs,
        int graceDivisor,
        int minRelayIntervalMs,
        int maxStreamLagMs,
        int pressureChannelsPerMs) {
    public static final TimeSettings DEFAULT = new TimeSettings(600_000, 30_000, 8000, 10, 500, 20, 16, 20, 250, 3);
}
