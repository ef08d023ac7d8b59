package io.postrider.bench.campaign;

import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Report;

/** What happened in one phase of a campaign. */
public record PhaseRecord(LoadResult load, MoveResult moves, long attachCount) {
    public PhaseRecord mergeWith(PhaseRecord other) {
        return new PhaseRecord(
                load.mergeWith(other.load), moves.mergeWith(other.moves), attachCount + other.attachCount);
    }

    public void addFigures(Report report) {
        load.addFigures(report);
        load.addMovingAndWarmUpFigures(report);
        report.addFigure(
                        "movesPerMinute",
                        moves.durations().getCount() * 60 / load.phase().measuredSeconds())
                .addFigure("moveDurationP50Ms", moves.durations().getPercentileMs(50))
                .addFigure("moveDurationP99Ms", moves.durations().getPercentileMs(99))
                .addFigure("refusedMoveCount", moves.refusedCount())
                .addFigure("maxHopCount", moves.maxHopCount())
                .addFigure("liveAttachCount", attachCount);
    }
}
