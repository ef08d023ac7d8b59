package io.postrider.transport;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Detects a connection that stays open but delivers nothing, as behind a stalled proxy. It sends nothing and has no timer
 * while the connection is idle or both ends send. It relies on every caller repeating a frame that gets no answer.
 */
final class SilenceDetector {
    static final int PING_TYPE = 0xfd;
    static final int PONG_TYPE = 0xfc;

    private static final long PING_DELAY_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long PONG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    /** Counted in timers of one second, so that a pause of this process does not count as silence. */
    private static final int TIMEOUT_SECONDS = 6;

    private final EventLoop loop;
    private final IntConsumer frameSender;
    private final Runnable onSilent;
    private @Nullable Cancellable timer;
    private boolean isLastEventWrite;

    /** The time of the first write since the last read, or of the first read since the last write. */
    private long directionChangedAtNs;

    /** {@code frameSender} queues an empty frame of the given type. */
    SilenceDetector(EventLoop loop, IntConsumer frameSender, Runnable onSilent) {
        this.loop = loop;
        this.frameSender = frameSender;
        this.onSilent = onSilent;
        directionChangedAtNs = loop.getNanoTime();
    }

    /** Call it before the write, which then includes any ping. */
    void recordWrite() {
        if (!isLastEventWrite) {
            isLastEventWrite = true;
            directionChangedAtNs = loop.getNanoTime();
        } else if (timer == null && loop.getNanoTime() - directionChangedAtNs >= PING_DELAY_NS) {
            scheduleTimeout(TIMEOUT_SECONDS);
            frameSender.accept(PING_TYPE);
        }
    }

    void recordRead() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        if (isLastEventWrite) {
            isLastEventWrite = false;
            directionChangedAtNs = loop.getNanoTime();
        } else if (loop.getNanoTime() - directionChangedAtNs >= PONG_INTERVAL_NS) {
            // On a slow link, the other end's ping waits behind the data that is arriving.
            directionChangedAtNs = loop.getNanoTime();
            frameSender.accept(PONG_TYPE);
        }
    }

    private void scheduleTimeout(int remainingSeconds) {
        timer = loop.schedule(
                1, TimeUnit.SECONDS, remainingSeconds == 1 ? onSilent : () -> scheduleTimeout(remainingSeconds - 1));
    }
}
