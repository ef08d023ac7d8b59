package io.postrider.core.shard.term;

import io.postrider.protocol.cluster.ShardReport;

/** The work that a replica has done as the leader since its process started. */
public final class ShardCounters {
    public final StageRecorder stages = new StageRecorder();
    public long acceptedMessages;
    public long acceptedBytes;
    public long handlerRuns;
    public long handlerTimeMs;
    public long commits;
    public long handlerFailures;
    public long completedMoves;
    public long replayedWindows;

    public ShardReport.Totals toTotals() {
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
