package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.runtime.Cancellable;

/**
 * Delays the start of a move while the mailbox works off old messages. Each move stops that work, and copies the part that is in
 * progress, so a mailbox that keeps moving would never catch up. See journal/design/catch-up.md.
 */
final class CatchUpWait {
    /** A smaller lag at an arrival can be the pause of that move. */
    private static final long MIN_LAG_MS = 2000;

    /** Only the remainder copies a stage, so its size lengthens the pause. */
    private static final long MAX_STAGED_BYTES = 16 << 20;

    private static final long CHECK_INTERVAL_MS = 50;
    private static final long STALL_TIMEOUT_MS = 2000;
    private static final long TIMEOUT_MS = 20_000;

    private final Leadership leadership;
    private final Mailbox mailbox;
    private final Runnable onDone;
    private final long startMs;

    /** The event time up to which the messages are awaited. */
    private final long targetTimeMs;

    private long reachedTimeMs;
    private long lastProgressMs;
    private Cancellable timer;

    private CatchUpWait(Leadership leadership, Mailbox mailbox, Runnable onDone) {
        this.leadership = leadership;
        this.mailbox = mailbox;
        this.onDone = onDone;
        startMs = leadership.getMonotonicMs();
        lastProgressMs = startMs;
        targetTimeMs = leadership.clock.getNowMs() + mailbox.clockOffsetMs;
        reachedTimeMs = mailbox.lastEventTimeMs;
        timer = leadership.schedule(CHECK_INTERVAL_MS, this::checkProgress);
    }

    /** Runs {@code onDone} when the messages that were sent until now have their offsets, or have stopped getting them. */
    static Cancellable start(Leadership leadership, Mailbox mailbox, Runnable onDone) {
        CatchUpWait wait = new CatchUpWait(leadership, mailbox, onDone);
        return () -> wait.timer.cancel();
    }

    /** A lag that has begun on this shard is no reason to wait, because the move may be what ends it. */
    static boolean isCatchingUp(Leadership leadership, Mailbox mailbox) {
        boolean hasInput = mailbox.stage != null
                || leadership.context.loop().getWallClockMs() - mailbox.lastMessageAtMs < STALL_TIMEOUT_MS;
        return mailbox.getStagedBytes() > MAX_STAGED_BYTES
                || (hasInput
                        && mailbox.isTimed()
                        && !mailbox.hasHadSuppliedTimes
                        && StreamWait.mayHaveStream(mailbox)
                        && mailbox.lastEventTimeMs != 0
                        && mailbox.lastEventTimeMs < mailbox.arrivalMs - MIN_LAG_MS);
    }

    private void checkProgress() {
        long nowMs = leadership.getMonotonicMs();
        if (mailbox.lastEventTimeMs > reachedTimeMs) {
            reachedTimeMs = mailbox.lastEventTimeMs;
            lastProgressMs = nowMs;
        }
        if (reachedTimeMs >= targetTimeMs
                || nowMs - lastProgressMs >= STALL_TIMEOUT_MS
                || nowMs - startMs >= TIMEOUT_MS) {
            onDone.run();
        } else {
            timer = leadership.schedule(CHECK_INTERVAL_MS, this::checkProgress);
        }
    }
}
