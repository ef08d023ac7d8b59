package io.postrider.core.shard.subscription;

/** How many requests a shard may have open to one server. Too many would all time out, and keep the server busy with abandoned ones. */
final class PostWindow {
    /** One request that hangs must not stop the others. */
    private static final int MIN_SIZE = 2;

    private final int maxSize;
    private double size;
    private long lastShrinkMs = Long.MIN_VALUE;

    PostWindow(int maxSize) {
        this.maxSize = maxSize;
        size = maxSize;
    }

    int getSize() {
        return (int) size;
    }

    void grow() {
        size = Math.min(maxSize, size + 1 / size);
    }

    /** The requests that were open together count as one timeout. */
    void shrink(long requestStartMs, long nowMs) {
        if (requestStartMs >= lastShrinkMs) {
            lastShrinkMs = nowMs;
            size = Math.clamp(size / 2, Math.min(MIN_SIZE, maxSize), maxSize);
        }
    }
}
