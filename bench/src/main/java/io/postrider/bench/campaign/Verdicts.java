package io.postrider.bench.campaign;

import io.postrider.bench.load.Report;

/**
 * The outcome of a campaign's rigs.
 *
 * @param lastVerdictMs the time from the last send until every verdict was read and checked
 */
public record Verdicts(long rigCount, long failedRigCount, double lastVerdictMs) {
    public Verdicts mergeWith(Verdicts other) {
        return new Verdicts(
                rigCount + other.rigCount,
                failedRigCount + other.failedRigCount,
                Math.max(lastVerdictMs, other.lastVerdictMs));
    }

    public void addFigures(Report report) {
        report.addFigure("mailboxes", rigCount)
                .addFigure("failedRigCount", failedRigCount)
                .addFigure("lastVerdictMs", lastVerdictMs);
    }
}
