package io.postrider.core.mailbox;

/** A time without messages on a channel. The message {@code sequence} ended it, not before {@code endMs} on the shard's clock. */
public record Silence(long sequence, int durationMs, long endMs) {}
