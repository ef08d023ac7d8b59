package io.postrider.core.shard.outbox.state;

import io.postrider.protocol.model.Uncertainty;

/** Unused. Stored data of format 3 has it. */
public record Silence(long sequence, int durationMs, long endMs, Uncertainty uncertainty) {}
