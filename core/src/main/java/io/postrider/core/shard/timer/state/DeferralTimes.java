package io.postrider.core.shard.timer.state;

/** Unused. Stored data of format 3 has it. */
public record DeferralTimes(long timerStartMs, long orderingStartMs, long orderingEndMs) {}
