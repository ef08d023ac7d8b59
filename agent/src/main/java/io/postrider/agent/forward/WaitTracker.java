package io.postrider.agent.forward;

import java.util.Arrays;

/**
 * Measures for how long one device has waited for the agent. A wait counts up to each reply, and up to the next publication, since a
 * device may stop waiting after a timeout. A device that keeps its period beside an overdue reply has no such timeout, so only a reply
 * ends its waits.
 */
final class WaitTracker {
    /** A shorter wait is ordinary latency. */
    static final long MIN_WAIT_MS = 200;

    private static final long MAX_JITTER_MS = 100;

    private static final int RECENT_GAP_COUNT = 8;

    /** This many of the recent gaps may be pauses. */
    private static final int PAUSE_COUNT = 2;

    private final long[] recentGapsMs = new long[RECENT_GAP_COUNT];
    private long gapCount;
    private int waitCount;

    /** When the waits began, the last reply was sent, or the device last gave up. */
    private long progressMs;

    /** The time before this is counted, or was not blocked. */
    private long startMs;

    private long blockedMs;
    private long blockEndMs;
    private long lastPublicationMs;
    private long blockedAtPublicationMs;
    private boolean isPipelining;

    boolean isWaiting() {
        return waitCount > 0;
    }

    /** Returns the time up to which the device has certainly not been blocked, apart from {@link #getBlockedMs}. */
    long findUnblockedUntilMs(long nowMs) {
        return isWaiting() ? startMs : nowMs;
    }

    /** Returns the total of the waits that have counted. */
    long getBlockedMs() {
        return blockedMs;
    }

    long getBlockEndMs() {
        return blockEndMs;
    }

    void startWait(long nowMs) {
        if (waitCount++ == 0) {
            progressMs = nowMs;
            startMs = Math.max(nowMs, blockEndMs);
        }
    }

    void endWait(long nowMs) {
        recordProgress(nowMs);
        waitCount--;
    }

    void cancelWait() {
        waitCount--;
    }

    /** Follows a reply, or a new connection. */
    void recordProgress(long nowMs) {
        countWait(nowMs);
        progressMs = nowMs;
        isPipelining = false;
    }

    /** Returns false if the publication shows that the device has not waited so far. */
    boolean recordPublication(long nowMs) {
        long gapMs = lastPublicationMs == 0 ? Long.MAX_VALUE : nowMs - lastPublicationMs;
        boolean isOverdue = isWaiting() && nowMs - progressMs > MIN_WAIT_MS;
        if (isOverdue && !isPipelining) {
            isPipelining = gapMs <= findUsualGapMs() * 5 / 4 + MAX_JITTER_MS;
            // The rest of a burst after a timeout shows nothing.
            progressMs = isPipelining ? progressMs : nowMs;
        }
        if (isPipelining) {
            startMs = nowMs;
        } else {
            countWait(nowMs);
        }
        if (!isOverdue && lastPublicationMs != 0) {
            recentGapsMs[(int) (gapCount++ % RECENT_GAP_COUNT)] = gapMs - (blockedMs - blockedAtPublicationMs);
        }
        lastPublicationMs = nowMs;
        blockedAtPublicationMs = blockedMs;
        return !isPipelining;
    }

    /** Counts the part of a past interval that follows the last publication and the last counted wait. */
    void addInterval(long sinceMs, long untilMs) {
        countWait(sinceMs);
        countInterval(Math.max(sinceMs, Math.max(blockEndMs, lastPublicationMs)), untilMs);
        startMs = Math.max(startMs, untilMs);
    }

    private long findUsualGapMs() {
        long[] sortedMs = recentGapsMs.clone();
        Arrays.sort(sortedMs);
        return sortedMs[RECENT_GAP_COUNT - 1 - (int) Math.min(PAUSE_COUNT, gapCount / 2)];
    }

    private void countWait(long nowMs) {
        if (isWaiting()) {
            countInterval(startMs, nowMs);
            startMs = Math.max(startMs, nowMs);
        }
    }

    private void countInterval(long sinceMs, long untilMs) {
        if (untilMs - sinceMs > MIN_WAIT_MS) {
            blockedMs += untilMs - sinceMs;
            blockEndMs = untilMs;
        }
    }
}
