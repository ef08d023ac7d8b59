package io.postrider.bench.load;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The recent periods in which each mailbox was moving, from the call that moves it until that call returns. */
public final class MoveWindows {
    /** Older windows are dropped. An output that takes longer than this is not attributed to a move. */
    private static final long RETENTION_MICROS = 120 * RunClock.SECOND;

    private final AtomicReferenceArray<@Nullable Window> latestWindows;

    /** One move. The moves of a mailbox must not overlap. */
    public static final class Window {
        private final long startMicros;
        private volatile long endMicros = Long.MAX_VALUE;
        private volatile @Nullable Window previous;

        private Window(long startMicros, @Nullable Window previous) {
            this.startMicros = startMicros;
            this.previous = previous;
        }

        public void closeAt(long nowMicros) {
            endMicros = nowMicros;
        }
    }

    public MoveWindows(int mailboxCount) {
        latestWindows = new AtomicReferenceArray<>(mailboxCount);
    }

    public Window openWindow(int mailboxIndex, long nowMicros) {
        Window opened = new Window(nowMicros, latestWindows.get(mailboxIndex));
        for (Window window = opened; window != null; window = window.previous) {
            Window previous = window.previous;
            if (previous != null && previous.endMicros < nowMicros - RETENTION_MICROS) {
                window.previous = null;
            }
        }
        latestWindows.set(mailboxIndex, opened);
        return opened;
    }

    public boolean isMovingAt(int mailboxIndex, long timeMicros) {
        Window window = latestWindows.get(mailboxIndex);
        while (window != null && window.startMicros > timeMicros) {
            window = window.previous;
        }
        return window != null && timeMicros <= window.endMicros;
    }
}
