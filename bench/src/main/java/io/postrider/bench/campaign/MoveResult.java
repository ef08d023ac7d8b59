package io.postrider.bench.campaign;

import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.MoveSample;
import java.util.List;
import java.util.stream.Stream;

/**
 * The moves that ended in the measured window.
 *
 * @param durations one sample for each move that raised its mailbox's epoch
 * @param refusedCount moves that failed with a retryable error
 * @param unreachableCount those of them whose destination had no live node
 * @param maxHopCount the most moves that one process made of one mailbox, including the warm-up
 * @param samples all moves of hot mailboxes, and the slowest others
 */
public record MoveResult(
        Latencies durations, long refusedCount, long unreachableCount, int maxHopCount, List<MoveSample> samples) {
    MoveResult mergeWith(MoveResult other) {
        return new MoveResult(
                durations.mergeWith(other.durations),
                refusedCount + other.refusedCount,
                unreachableCount + other.unreachableCount,
                Math.max(maxHopCount, other.maxHopCount),
                Stream.concat(samples.stream(), other.samples.stream()).toList());
    }
}
