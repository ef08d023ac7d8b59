package io.postrider.routing.sending;

import org.jspecify.annotations.Nullable;

/**
 * One thread of the application that sends. It is blocked while it waits for the cluster and sends nothing. A message shows that it was
 * not blocked so far, and that it does not depend on much older waits. Only the event loop uses the state.
 */
public final class Producer {
    private static final long NEVER = Long.MIN_VALUE / 2;

    long lastSendMs = NEVER;

    /** The total blocked time that progress of a wait has confirmed. */
    long blockedMs;

    /** The blocked time since then, which the next message takes back. */
    long pendingMs;

    /** The time before this is counted, or was not blocked. */
    long countedUntilMs = NEVER;

    /** When the number of open waits last rose from 0. */
    long waitStartMs;

    /** Since this time it has sent to one channel, waited for handlers, and sent to that channel again. */
    long previousRoundMs = Long.MIN_VALUE;

    /** Whether the checks of the {@link ClientClock} include it. */
    boolean isListed;

    /** The channel of the last message, if the client has a subscription and has yet to ask whether a reply may follow. */
    public @Nullable SendChannel unprobedChannel;

    // Open waits are counted in two generations, so that a message discards the old ones in constant time.
    private int generation;
    private long generationStartMs = NEVER;
    private int waitCount;
    private long lastWaitStartMs = NEVER;
    private int previousWaitCount;
    private long previousLastWaitStartMs;

    public long getLastSendMs() {
        return lastSendMs;
    }

    boolean hasSent() {
        return lastSendMs != NEVER;
    }

    boolean isWaiting() {
        return waitCount + previousWaitCount > 0;
    }

    /** Returns the argument for {@link #removeWait}. */
    int addWait(long startMs) {
        waitStartMs = isWaiting() ? waitStartMs : startMs;
        lastWaitStartMs = Math.max(lastWaitStartMs, startMs);
        waitCount++;
        return generation;
    }

    /** Returns false if a message has discarded the wait. */
    boolean hasWait(int waitGeneration) {
        return waitGeneration == generation || (waitGeneration == generation - 1 && previousWaitCount > 0);
    }

    void removeWait(int waitGeneration) {
        if (waitGeneration == generation) {
            waitCount--;
        } else if (hasWait(waitGeneration)) {
            previousWaitCount--;
        }
    }

    /** Discards some or all of the waits that began before {@code expiryMs}. */
    void recordSend(long sendMs, long expiryMs) {
        lastSendMs = sendMs;
        pendingMs = 0;
        if (previousLastWaitStartMs < expiryMs) {
            previousWaitCount = 0;
        }
        if (generationStartMs < expiryMs && previousWaitCount == 0) {
            previousWaitCount = lastWaitStartMs < expiryMs ? 0 : waitCount;
            previousLastWaitStartMs = lastWaitStartMs;
            waitCount = 0;
            generation++;
            generationStartMs = sendMs;
        }
    }
}
