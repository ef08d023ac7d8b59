package io.postrider.core.mailbox;

/** The messages from {@code firstOffset} up to {@code endOffset} first ran at {@code timeMs} on the mailbox's clock. */
public record RunTime(long firstOffset, long endOffset, long timeMs) {}
