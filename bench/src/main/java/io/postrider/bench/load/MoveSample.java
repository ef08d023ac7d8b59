package io.postrider.bench.load;

/**
 * One move, for finding the machines behind the slowest ones.
 *
 * @param startMs in Unix milliseconds
 * @param maxLatencyMs the highest latency of the messages that met the move
 * @param slowMessageCount how many of them exceeded {@link SlowSecond#MIN_LATENCY_MICROS}
 * @param source the machine that the mailbox left, or empty if another process made its previous move or it had none
 */
public record MoveSample(
        String mailbox,
        boolean isHot,
        long startMs,
        long durationMs,
        long maxLatencyMs,
        long slowMessageCount,
        String source,
        String destination) {}
