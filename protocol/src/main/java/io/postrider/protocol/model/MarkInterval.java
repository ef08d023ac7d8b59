package io.postrider.protocol.model;

/** The expirations that are due from {@code fromMs} and before {@code untilMs} have {@code mark}; see {@link TimeFlags}. */
public record MarkInterval(int mark, long fromMs, long untilMs) {}
