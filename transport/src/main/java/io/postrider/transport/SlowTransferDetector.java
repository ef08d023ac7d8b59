package io.postrider.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Detects a connection that works, but on which one frame takes so long that the other end would appear silent. */
final class SlowTransferDetector {
    private static final long MIN_FRAME_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Exceeds the interval at which {@link SilenceDetector} reports the progress of an upload. */
    private static final long PROGRESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private final LongSupplier clock;
    private boolean isInsideFrame;
    private long frameStartNs;
    private long transferEndNs;

    SlowTransferDetector(LongSupplier clock) {
        this.clock = clock;
        transferEndNs = clock.getAsLong();
    }

    void recordFrameEnd() {
        isInsideFrame = false;
    }

    /** Records a read that ended inside a frame. */
    void recordPartialFrame() {
        if (!isInsideFrame) {
            isInsideFrame = true;
            frameStartNs = clock.getAsLong();
        } else if (clock.getAsLong() - frameStartNs >= MIN_FRAME_DURATION_NS) {
            recordProgress();
        }
    }

    void recordProgress() {
        transferEndNs = clock.getAsLong() + PROGRESS_TIMEOUT_NS;
    }

    boolean hasSlowTransfer() {
        return clock.getAsLong() - transferEndNs < 0;
    }
}
