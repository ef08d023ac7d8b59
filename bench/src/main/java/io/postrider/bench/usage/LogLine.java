package io.postrider.bench.usage;

/** What a node has logged about a shard, at {@code epochMs}. */
public record LogLine(long epochMs, String message) {}
