package io.postrider.agent.support;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.postrider.protocol.runtime.Cancellable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The thread that owns all state of the agent. A task that throws ends the agent, whose spool is then the only valid state. */
public final class AgentLoop implements Executor, AutoCloseable {
    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(
                    1,
                    createThreadFactory("agent-loop"),
                    executor -> new PacedIoHandler(
                            (Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                                    .newHandler(executor)))
            .next();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    public static ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform().name(name).daemon().factory();
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns a future that fails if a task has thrown, and completes at {@link #close}. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runTask(task));
        } catch (RejectedExecutionException _) {
            // The agent has stopped.
        }
    }

    public Cancellable schedule(long delayMs, Runnable task) {
        Future<?> future = eventLoop.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> future.cancel(false);
    }

    /** Only the loop may pass a positive delay. */
    public void scheduleTask(long delayNs, Runnable task) {
        if (delayNs <= 0) {
            execute(task);
        } else {
            var _ = eventLoop.schedule(() -> runTask(task), delayNs, TimeUnit.NANOSECONDS);
        }
    }

    public void schedulePeriodically(long intervalMs, Runnable task) {
        var _ = eventLoop.scheduleWithFixedDelay(() -> runTask(task), intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    private void runTask(Runnable task) {
        try {
            if (!termination.isDone()) {
                task.run();
            }
        } catch (RuntimeException | Error exception) {
            termination.completeExceptionally(exception);
        }
    }

    @Override
    public void close() {
        termination.complete(null);
        eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
