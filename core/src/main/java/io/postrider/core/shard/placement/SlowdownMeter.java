package io.postrider.core.shard.placement;

import io.postrider.routing.placement.PlacementRule;

/**
 * Measures how slow a machine is from the load that left it with its mailboxes. Without that, a slow machine would look idle
 * afterwards, and get them back.
 */
final class SlowdownMeter {
    private static final int TYPICAL_PERCENT = 100;
    private static final int MAX_PERCENT = 250;

    /** The machine's load of one second must not include the moves. */
    private static final int SETTLING_MS = 2000;

    /** The host of a virtual machine may have become less busy. */
    private static final int EXPIRY_MS = 600_000;

    private int initialLoadPercent;
    private double removedCostPercent;
    private long lastMoveMs;
    private int slowdownPercent = TYPICAL_PERCENT;
    private long measuredAtMs;

    /** {@code costPercent} is what the mailboxes that now leave would cost a typical machine. */
    void startMeasurement(int loadPercent, double costPercent, long nowMs) {
        initialLoadPercent = loadPercent;
        removedCostPercent = costPercent;
        lastMoveMs = nowMs;
    }

    void addSample(int loadPercent, boolean isMoving, long nowMs) {
        if (isMoving) {
            lastMoveMs = nowMs;
        } else if (removedCostPercent >= 2 * PlacementRule.MARGIN_PERCENT && nowMs - lastMoveMs >= SETTLING_MS) {
            slowdownPercent = Math.clamp(
                    Math.round(100 * (initialLoadPercent - loadPercent) / removedCostPercent),
                    TYPICAL_PERCENT,
                    MAX_PERCENT);
            measuredAtMs = nowMs;
            removedCostPercent = 0;
        } else if (nowMs - measuredAtMs > EXPIRY_MS) {
            slowdownPercent = TYPICAL_PERCENT;
        }
    }

    int getSlowdownPercent() {
        return slowdownPercent;
    }
}
