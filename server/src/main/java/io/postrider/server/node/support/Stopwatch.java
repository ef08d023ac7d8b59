package io.postrider.server.node.support;

import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Measures monotonic time on an event loop. */
public final class Stopwatch {
    private final EventLoop loop;
    private long startedAtNs;

    public Stopwatch(EventLoop loop) {
        this.loop = loop;
        startedAtNs = loop.getNanoTime();
    }

    public void restart() {
        startedAtNs = loop.getNanoTime();
    }

    public long getElapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startedAtNs);
    }
}
