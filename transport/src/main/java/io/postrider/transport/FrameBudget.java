package io.postrider.transport;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Bounds the heap of the frames that clients have begun to send. Reservations are granted in order. Thread-safe. */
final class FrameBudget {
    /** Slow frames do not complete together, so they leave less in the queues behind this budget. */
    private static final int SLOW_LIMIT_FACTOR = 3;

    /** Frames count as slow while at most this fraction of the budget ends between two checks. */
    private static final int SLOW_RELEASE_DIVISOR = 2;

    /** The size of a G1 region in the heaps that frames could fill. An array of half that size or more takes whole regions. */
    private static final int REGION_BYTES = 1 << 20;

    private final long maxBytes;
    private final LinkedHashSet<Reservation> waiters = new LinkedHashSet<>();
    private long reservedBytes;
    private long releasedBytes;

    FrameBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    final class Reservation {
        private final int byteCount;
        private final Runnable onGranted;
        private long releasedBytesAtCheck;

        /** {@code onGranted} runs on any thread, and only after {@link #request} has returned false. */
        Reservation(int byteCount, Runnable onGranted) {
            this.byteCount = roundToRegions(byteCount);
            this.onGranted = onGranted;
        }

        /** Returns whether the bytes are reserved at once. */
        boolean request() {
            synchronized (FrameBudget.this) {
                boolean isGranted = waiters.isEmpty() && tryReserve(byteCount);
                if (!isGranted) {
                    waiters.add(this);
                    releasedBytesAtCheck = releasedBytes;
                }
                return isGranted;
            }
        }

        /** Ends the wait within a higher limit, if few frames have ended since the last check. Returns whether it did. */
        boolean tryGrantBesideSlowFrames() {
            synchronized (FrameBudget.this) {
                boolean isGranted = releasedBytes - releasedBytesAtCheck <= maxBytes / SLOW_RELEASE_DIVISOR
                        && reservedBytes + byteCount <= SLOW_LIMIT_FACTOR * maxBytes
                        && waiters.remove(this);
                reservedBytes += isGranted ? byteCount : 0;
                releasedBytesAtCheck = releasedBytes;
                return isGranted;
            }
        }

        boolean isContended() {
            synchronized (FrameBudget.this) {
                return !waiters.isEmpty();
            }
        }

        /** Returns the bytes, or ends the wait. Call it once, after {@link #request}. */
        void release() {
            List<Reservation> granted = new ArrayList<>(0);
            synchronized (FrameBudget.this) {
                if (!waiters.remove(this)) {
                    reservedBytes -= byteCount;
                    releasedBytes += byteCount;
                }
                while (!waiters.isEmpty() && tryReserve(waiters.getFirst().byteCount)) {
                    granted.add(waiters.removeFirst());
                }
            }
            granted.forEach(reservation -> reservation.onGranted.run());
        }
    }

    private static int roundToRegions(int byteCount) {
        return byteCount < REGION_BYTES / 2 ? byteCount : Math.ceilDiv(byteCount, REGION_BYTES) * REGION_BYTES;
    }

    /** A frame above the budget is received alone. */
    private boolean tryReserve(int byteCount) {
        boolean hasSpace = reservedBytes == 0 || reservedBytes + byteCount <= maxBytes;
        reservedBytes += hasSpace ? byteCount : 0;
        return hasSpace;
    }
}
