package io.postrider.bench.campaign;

import io.postrider.bench.load.Report;

/**
 * The outcome of a campaign's rigs.
 *
 * @param lateDeviceAlarmCount silence alarms of devices that the generator itself delayed
 * @param tickCount expirations of repeating timers
 * @param lastVerdictMs the time from the last send until every verdict was read and checked
 */
public record Verdicts(
        long rigCount,
        long failedRigCount,
        long silentRigCount,
        long lateDeviceAlarmCount,
        long tickCount,
        double lastVerdictMs) {
    public Verdicts mergeWith(Verdicts other) {
        return new Verdicts(
                rigCount + other.rigCount,
                failedRigCount + other.failedRigCount,
                silentRigCount + other.silentRigCount,
                lateDeviceAlarmCount + other.lateDeviceAlarmCount,
                tickCount + other.tickCount,
                Math.max(lastVerdictMs, other.lastVerdictMs));
    }

    public void addFigures(Report report) {
        report.addFigure("mailboxes", rigCount)
                .addFigure("failedRigCount", failedRigCount)
                .addFigure("silentRigCount", silentRigCount)
                .addFigure("lateDeviceAlarmCount", lateDeviceAlarmCount)
                .addFigure("timerTickCount", tickCount)
                .addFigure("lastVerdictMs", lastVerdictMs);
    }
}
