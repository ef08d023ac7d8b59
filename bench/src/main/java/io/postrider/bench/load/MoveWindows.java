package io.postrider.bench.load;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The recent periods in which each mailbox was moving, from the call that moves it until that call returns. */
public final class MoveWindows {
    /** Older windows are dropped. A message that is sent this late is not attributed to a move. */
    private static final long RETENTION_MICROS = 120 * RunClock.SECOND;

    private final AtomicReferenceArray<@Nullable Window> latestWindows;

    /** One move. The moves of a mailbox must not overlap. */
    public static final class Window {
        private final long startMicros;
        private final boolean hot;
        private volatile long endMicros = Long.MAX_VALUE;
        private volatile @Nullable Window previous;
        private final AtomicLong maxLatencyMicros = new AtomicLong();
        private final AtomicLong slowMessageCount = new AtomicLong();

        private Window(long startMicros, boolean hot, @Nullable Window previous) {
            this.hot = hot;
            this.startMicros = startMicros;
            this.previous = previous;
        }

        /** Returns the highest latency of the messages that met this move. */
        public long getMaxLatencyMicros() {
            return maxLatencyMicros.get();
        }

        public long getSlowMessageCount() {
            return slowMessageCount.get();
        }

        /** The sample stands for {@code messageCount} messages. */
        void recordLatency(long latencyMicros, int messageCount) {
            if (latencyMicros > SlowSecond.MIN_LATENCY_MICROS) {
                slowMessageCount.addAndGet(messageCount);
            }
            maxLatencyMicros.accumulateAndGet(latencyMicros, Math::max);
        }

        public boolean isHot() {
            return hot;
        }

        public void closeAt(long nowMicros) {
            endMicros = nowMicros;
        }
    }

    MoveWindows(int mailboxCount) {
        latestWindows = new AtomicReferenceArray<>(mailboxCount);
    }

    Window openWindow(int mailboxIndex, long nowMicros, boolean hot) {
        Window opened = new Window(nowMicros, hot, latestWindows.get(mailboxIndex));
        for (Window window = opened; window != null; window = window.previous) {
            Window previous = window.previous;
            if (previous != null && previous.endMicros < nowMicros - RETENTION_MICROS) {
                window.previous = null;
            }
        }
        latestWindows.set(mailboxIndex, opened);
        return opened;
    }

    /**
     * Returns the move that a message at {@code timeMicros} meets: one that is in progress, or that ended after
     * {@code idleSinceMicros}, so that the sender may still have the old location.
     */
    @Nullable
    Window findWindow(int mailboxIndex, long idleSinceMicros, long timeMicros) {
        Window window = latestWindows.get(mailboxIndex);
        while (window != null && window.startMicros > timeMicros) {
            window = window.previous;
        }
        return window != null && idleSinceMicros <= window.endMicros ? window : null;
    }
}
