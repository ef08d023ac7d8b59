package io.postrider.server.node;

import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Measures monotonic time on an event loop. */
final class Stopwatch {
    private final EventLoop loop;
    private long startedAtNs;

    Stopwatch(EventLoop loop) {
        this.loop = loop;
        startedAtNs = loop.getNanoTime();
    }

    void restart() {
        startedAtNs = loop.getNanoTime();
    }

    long getElapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startedAtNs);
    }
}
