package io.postrider.agent.support;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets packets collect between two polls, unless a task is waiting. A wake-up for each packet costs more than its message, which
 * must wait for the next sync anyway. See journal/measurements/agent-speed.md.
 */
final class PacedIoHandler implements IoHandler {
    private static final long MIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final IoHandler handler;
    private volatile Thread thread = Thread.currentThread();
    private long nextPollNs = System.nanoTime();

    PacedIoHandler(IoHandler handler) {
        this.handler = handler;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (context.canBlock()) {
            LockSupport.parkNanos(Math.min(
                    nextPollNs - System.nanoTime(),
                    context.delayNanos(Ticker.systemTicker().nanoTime())));
        }
        int eventCount = handler.run(context);
        if (eventCount > 0) {
            nextPollNs = System.nanoTime() + MIN_POLL_INTERVAL_NS;
        }
        return eventCount;
    }

    @Override
    public void wakeup() {
        handler.wakeup();
        LockSupport.unpark(thread);
    }

    @Override
    public void initialize() {
        thread = Thread.currentThread();
        handler.initialize();
    }

    @Override
    public void prepareToDestroy() {
        handler.prepareToDestroy();
    }

    @Override
    public void destroy() {
        handler.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return handler.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return handler.isCompatible(handleType);
    }
}
