package io.postrider.protocol.history;

/** The history of a mailbox. {@code byteCount} is measured like {@link Retention#maxBytes}, and excludes the backlog. */
public record HistoryDescription(Retention retention, long firstOffset, long byteCount) {}
