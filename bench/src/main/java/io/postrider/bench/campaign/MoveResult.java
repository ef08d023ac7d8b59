package io.postrider.bench.campaign;

import io.postrider.bench.load.Latencies;

/**
 * The moves that ended in the measured window.
 *
 * @param durations one sample for each move that raised its mailbox's epoch
 * @param refusedCount moves that failed with a retryable error
 * @param unreachableCount those of them whose destination had no live node
 * @param maxHopCount the most moves that one process made of one mailbox, including the warm-up
 */
public record MoveResult(Latencies durations, long refusedCount, long unreachableCount, int maxHopCount) {
    MoveResult mergeWith(MoveResult other) {
        return new MoveResult(
                durations.mergeWith(other.durations),
                refusedCount + other.refusedCount,
                unreachableCount + other.unreachableCount,
                Math.max(maxHopCount, other.maxHopCount));
    }
}
