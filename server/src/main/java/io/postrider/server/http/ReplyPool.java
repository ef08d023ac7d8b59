package io.postrider.server.http;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that the {@link ReplyLease}s of one size class share. It is thread-safe. */
final class ReplyPool {
    private static final long DEMAND_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    final AtomicLong usedBytes = new AtomicLong();
    final long limitBytes;
    private volatile long demandEndNs = System.nanoTime();

    ReplyPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void recordRefusal() {
        demandEndNs = System.nanoTime() + DEMAND_DURATION_NS;
    }

    boolean hasWaitingReader() {
        return System.nanoTime() - demandEndNs < 0;
    }
}
