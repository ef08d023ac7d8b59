package io.postrider.core.shard;

import io.postrider.protocol.model.ShardReport;

/** The work that a replica has done as the leader since its process started. */
final class ShardCounters {
    final StageRecorder stages = new StageRecorder();
    long acceptedMessages;
    long acceptedBytes;
    long handlerRuns;
    long handlerTimeMs;
    long commits;
    long handlerFailures;
    long completedMoves;

    ShardReport.Totals toTotals() {
        return new ShardReport.Totals(
                acceptedMessages,
                acceptedBytes,
                handlerRuns,
                commits,
                handlerFailures,
                completedMoves,
                stages.listHistograms(),
                handlerTimeMs);
    }
}
