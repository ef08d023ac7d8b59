package io.postrider.replication.host;

/** Tells whether a replica stores and applies entries within about two seconds of learning that they are committed. */
final class LagMonitor {
    private static final int MAX_LAG_TICKS = 7;

    private long term;
    private long commitIndex;
    private long targetIndex = Long.MAX_VALUE;
    private int targetAgeTicks;
    private boolean isLagging = true;

    /** Returns true until the replica has first caught up with a leader. */
    boolean isLagging() {
        return isLagging;
    }

    void onLeaderCommitted(long leaderTerm, long index) {
        // The index falls if the operator has recovered the shard without some of its entries.
        if (leaderTerm > term || (leaderTerm == term && index > commitIndex)) {
            term = leaderTerm;
            commitIndex = index;
            targetIndex = Math.min(targetIndex, index);
        }
    }

    void onProgress(long index) {
        if (index >= targetIndex) {
            isLagging = index < commitIndex && targetAgeTicks > MAX_LAG_TICKS;
            startRound();
        }
    }

    void onTick() {
        isLagging |= ++targetAgeTicks > MAX_LAG_TICKS;
    }

    private void startRound() {
        targetIndex = commitIndex;
        targetAgeTicks = 0;
    }
}
