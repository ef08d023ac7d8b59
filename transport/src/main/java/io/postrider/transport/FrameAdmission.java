package io.postrider.transport;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pauses the input of a client's connection until its {@link FrameBudget} has space for the frame that has begun. If that takes long, it drops the frame,
 * which the client repeats, so that the client's answers to the queries of timers can pass.
 */
final class FrameAdmission {
    /** A client that sends nothing for this long loses its reservation, and its connection, to those that wait. */
    private static final int MAX_SILENT_SECONDS = 6;

    private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);

    /** After a drop, the connection is not paused again for this long. */
    private static final long PAUSE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** The pause does not hold back the rest of the input once the client has closed the connection. */
    private static final int MAX_PAUSED_INPUT_BYTES = 256 << 10;

    private final EventLoop loop;
    private final Input input;
    private FrameBudget.@Nullable Reservation reservation;
    private Cancellable timer = Cancellable.NONE;
    private boolean isWaiting;
    private boolean isDropping;
    private long dropAtNs;
    private long nextPauseNs;
    private boolean mayDrop;
    private long pausedInputBytes;
    private int silentSeconds;

    interface Input {
        /** Follows each change of {@link #isWaiting}. */
        void updatePause();

        /** Keeps both ends from taking the pause for a lost connection. */
        void reportProgress();

        void close();
    }

    FrameAdmission(EventLoop loop, Input input) {
        this.loop = loop;
        this.input = input;
        nextPauseNs = loop.getNanoTime();
    }

    boolean isDropping() {
        return isDropping;
    }

    boolean isWaiting() {
        return isWaiting;
    }

    void startFrame(FrameBudget budget, int byteCount, boolean isDroppable) {
        mayDrop = isDroppable;
        pausedInputBytes = 0;
        long nowNs = loop.getNanoTime();
        dropAtNs = nowNs + (nowNs - nextPauseNs < 0 ? 0 : MAX_PAUSE_NS);
        FrameBudget.Reservation[] created = new FrameBudget.Reservation[1];
        created[0] = budget
        .new Reservation(
                byteCount,
                () -> loop.execute(() -> {
                    if (reservation == created[0]) {
                        resumeInput();
                    }
                }));
        reservation = created[0];
        setWaiting(!created[0].request());
        checkProgress();
    }

    void recordProgress() {
        silentSeconds = 0;
    }

    void recordInput(int byteCount) {
        if (isWaiting && mayDrop && (pausedInputBytes += byteCount) > MAX_PAUSED_INPUT_BYTES) {
            dropFrame();
        }
    }

    private void dropFrame() {
        endFrame();
        isDropping = true;
        nextPauseNs = loop.getNanoTime() + PAUSE_INTERVAL_NS;
    }

    void endFrame() {
        isDropping = false;
        if (reservation != null) {
            reservation.release();
            reservation = null;
            timer.cancel();
            setWaiting(false);
        }
    }

    /** The next regular report follows 2 s of input, by when the client would have repeated its frame. */
    private void resumeInput() {
        setWaiting(false);
        input.reportProgress();
    }

    private void setWaiting(boolean newValue) {
        silentSeconds = 0;
        if (isWaiting != newValue) {
            isWaiting = newValue;
            input.updatePause();
        }
    }

    private void checkProgress() {
        timer = loop.schedule(1, TimeUnit.SECONDS, () -> {
            if (isWaiting && reservation != null && reservation.tryGrantBesideSlowFrames()) {
                resumeInput();
            }
            checkProgress();
        });
        if (isWaiting && mayDrop && loop.getNanoTime() - dropAtNs >= 0) {
            dropFrame();
        } else if (isWaiting) {
            input.reportProgress();
        } else if (++silentSeconds > MAX_SILENT_SECONDS && reservation != null && reservation.isContended()) {
            input.close();
        }
    }
}
