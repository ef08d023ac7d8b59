package io.postrider.protocol.history;

/** Says that a mailbox no longer retains its events before {@code firstOffset}. */
public record HistoryTrim(long mailboxId, long firstOffset) {}
