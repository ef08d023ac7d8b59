package io.postrider.routing.sending;

import io.postrider.protocol.rpc.DataRequest.SequenceAnswer;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;

/**
 * Finds the times at which an application sent nothing while an acknowledgement was overdue. It may have been waiting for that,
 * so those times are no silence of its own.
 */
final class StallDetector {
    private static final int CHECK_INTERVAL_MS = 50;
    private static final int MIN_STALL_MS = 100;
    /** From the last refusal of a deferred message until the application continues. */
    private static final int RESUME_DELAY_MS = 250;
    /** Bounds the wait for a deferred message whose mailbox no longer answers. */
    private static final int MAX_RETRY_MS = 30_000;

    private static final int MIN_LONG_STALL_MS = 10_000;

    private final EventLoop loop;
    private final BatchClock batchClock;
    private final CoalescedTask check;
    private int waitingChannelCount;
    private long lastCheckMs;

    /** The time of the last message on any channel. */
    private long lastSendMs;

    private long lastStallMs = Long.MIN_VALUE / 2;
    private long lastLongStallMs = lastStallMs;
    private long stalledMs;
    private long endedStallsMs;
    private long currentStallMs;

    private boolean isStallIgnored;
    private long deferralStartMs = Long.MIN_VALUE / 2;
    private long deferralEndMs = deferralStartMs;
    private long endedDeferralsMs;
    private long currentDeferralMs;

    // The latest end of a reported silence, now and at the last deferral. A message waits only for timers due before
    // its own.
    private long silenceEndMs = deferralStartMs;
    private long deferredSilenceEndMs = deferralStartMs;

    StallDetector(EventLoop loop, BatchClock batchClock) {
        this.loop = loop;
        this.batchClock = batchClock;
        check = CoalescedTask.createDelayed(loop, CHECK_INTERVAL_MS, this::checkChannels);
    }

    /** Returns the total time for which the application may have been blocked. It falls if a stall proves not to block it. */
    long getBlockedMs() {
        return endedStallsMs + currentStallMs;
    }

    /** Returns the last time at which the application may have been blocked for 10 s without a break. */
    long getLastLongStallMs() {
        return lastLongStallMs;
    }

    /** Returns the total time of all stalls, including those that {@link #getBlockedMs} omits. */
    long getStalledMs() {
        return stalledMs;
    }

    /** Returns the total time of the waits for deferred messages. It falls like {@link #getBlockedMs}. */
    long getDeferredMs() {
        return endedDeferralsMs + currentDeferralMs;
    }

    void recordSilenceEnd(long endMs) {
        silenceEndMs = Math.max(silenceEndMs, endMs);
    }

    /** The application has not been blocked so far, but it may block later in the same stall. */
    void recordSend(long nowMs) {
        lastSendMs = nowMs;
        currentDeferralMs = 0;
        currentStallMs = 0;
    }

    /**
     * Returns the answer to a query, or 0 unless waits for deferred messages may still delay the next message of a channel. That
     * last sent at {@code channelSendMs} after an interval of {@code intervalMs}, and the waits since have taken {@code delayMs}.
     */
    long reportDeferral(long channelSendMs, long intervalMs, long delayMs) {
        if (delayMs < MIN_STALL_MS) {
            return 0;
        }
        long nowMs = loop.getMonotonicMs();
        // Without its predecessors, the last wait would have begun then.
        long undelayedStartMs = Math.min(deferralStartMs, deferralEndMs - delayMs);
        // The timers for which the deferred message waits must not wait for this client.
        long startMs = Math.clamp(deferredSilenceEndMs, undelayedStartMs, deferralStartMs);
        boolean isDelayed = (isStallIgnored && lastSendMs == deferralStartMs && nowMs - deferralEndMs < MAX_RETRY_MS)
                || nowMs < deferralEndMs + RESUME_DELAY_MS + Math.min(intervalMs, deferralEndMs - startMs);
        if (!isDelayed) {
            return nowMs < channelSendMs + intervalMs + delayMs + RESUME_DELAY_MS ? SequenceAnswer.UNCERTAIN : 0;
        }
        return (startMs - undelayedStartMs > MIN_STALL_MS ? SequenceAnswer.UNCERTAIN : SequenceAnswer.DEFERRED)
                + (nowMs - startMs);
    }

    /** Counts the wait as a deferral, and not as blocked time, until all messages are acknowledged. */
    void ignoreStall() {
        if (loop.getMonotonicMs() - lastSendMs >= MIN_STALL_MS) {
            currentDeferralMs = loop.getMonotonicMs() - lastSendMs;
            deferredSilenceEndMs = silenceEndMs;
            deferralStartMs = lastSendMs;
            deferralEndMs = loop.getMonotonicMs();
        }
        currentStallMs = 0;
        isStallIgnored = waitingChannelCount > 0;
    }

    /** Counts a channel that has unacknowledged messages. */
    void addWaitingChannel() {
        if (waitingChannelCount++ == 0) {
            check.request();
        }
    }

    void removeWaitingChannel() {
        if (--waitingChannelCount == 0) {
            endedDeferralsMs += currentDeferralMs;
            currentDeferralMs = 0;
            endedStallsMs += currentStallMs;
            currentStallMs = 0;
            isStallIgnored = false;
        }
    }

    private void checkChannels() {
        long nowMs = loop.getMonotonicMs();
        if (waitingChannelCount > 0) {
            check.request();
            long lastOfferMs = Math.max(lastSendMs, Math.floorDiv(batchClock.lastOfferNs.get(), 1_000_000));
            // A late check follows a pause of this process, which is a silence.
            if (nowMs - lastOfferMs >= MIN_STALL_MS && nowMs - lastCheckMs < CHECK_INTERVAL_MS + MIN_STALL_MS) {
                long elapsedMs = nowMs - Math.max(Math.max(lastOfferMs, lastStallMs), lastCheckMs - MIN_STALL_MS);
                lastStallMs = nowMs;
                stalledMs += elapsedMs;
                currentStallMs += isStallIgnored ? 0 : elapsedMs;
                lastLongStallMs = currentStallMs >= MIN_LONG_STALL_MS ? nowMs : lastLongStallMs;
            }
        }
        lastCheckMs = nowMs;
    }
}
