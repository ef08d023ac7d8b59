package io.postrider.protocol.history;

/**
 * The part of a query that one shard answers.
 *
 * @param minMs with {@code maxMs}, bounds the times of all events at the query's offsets, so that most files need no look-up
 * @param maxBytes the size of the messages after which the scan ends
 */
public record HistoryScan(long mailboxId, HistoryQuery query, long minMs, long maxMs, int maxBytes) {}
