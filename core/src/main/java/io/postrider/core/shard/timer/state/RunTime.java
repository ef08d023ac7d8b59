package io.postrider.core.shard.timer.state;

/** Unused. Stored data of format 3 has it. */
public record RunTime(long firstOffset, long endOffset, long timeMs) {}
