package io.postrider.bench.usage;

/** An interval in Unix milliseconds. */
public record Period(long startMs, long endMs) {}
