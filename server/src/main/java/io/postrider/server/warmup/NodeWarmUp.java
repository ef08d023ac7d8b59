package io.postrider.server.warmup;

import io.postrider.core.handler.HandlerEngine;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link SyntheticLoad} once, so that a node that has never led a mailbox has a worker process, and compiled code for
 * messages and moves. Thread-safe. See journal/design/warm-nodes.md.
 */
public final class NodeWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeWarmUp.class);

    /** These link the code, which must precede a leadership. The other hops only let the compilers finish. */
    private static final int LINKING_HOP_COUNT = 2;

    private static final int HOP_COUNT = 12;

    private static final int COMPILER_POLL_INTERVAL_MS = 25;
    private static final int MAX_COMPILER_POLL_COUNT = 20;
    private static final int IDLE_POLL_INTERVAL_MS = 100;

    /** The other hops wait for this, because a node that has returned may already lead a backlog. */
    private static final double MIN_IDLE_CPU_SHARE = 0.3;

    /** Ends a warm-up whose worker cannot start, or whose machine stays busy. */
    private static final int TIMEOUT_SECONDS = 30;

    private final EventLoop loop;
    private final HandlerEngine engine;
    private final NodeInfo node;
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final CompletableFuture<Boolean> linking = new CompletableFuture<>();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    /** {@code engine} must belong to {@code loop}. */
    public NodeWarmUp(EventLoop loop, HandlerEngine engine, NodeInfo node) {
        this.loop = loop;
        this.engine = engine;
        this.node = node;
    }

    /** Starts the warm-up unless it has started. {@code onLinked} runs on any thread. */
    public void warmUpNode(Runnable onLinked) {
        // A secondary node rarely gets a mailbox, and its warm-up would take the core from a primary one.
        if (node.isSecondary()) {
            linking.complete(true);
        } else if (!isStarted.getAndSet(true)) {
            loop.execute(this::startLoad);
        }
        var _ = linking.thenRun(onLinked);
    }

    private void startLoad() {
        // This worker is never closed, because a process without workers exits.
        engine.openWorker(true).loadCode(SyntheticGroups.DEFINITIONS, () -> {});
        SyntheticLoad load = new SyntheticLoad(loop, engine, node);
        loop.schedule(TIMEOUT_SECONDS, TimeUnit.SECONDS, () -> completion.complete(false));
        var _ = completion.thenRun(() -> {
            load.close();
            linking.complete(true);
        });
        load.start(() -> runHops(load, 0));
    }

    private void runHops(SyntheticLoad load, int completedCount) {
        if (completedCount == LINKING_HOP_COUNT) {
            linking.complete(true);
        }
        if (completedCount == HOP_COUNT) {
            LOGGER.debug("The warm-up has ended");
            completion.complete(true);
        } else if (!completion.isDone()) {
            var _ = load.runHop().whenComplete((result, exception) -> {
                if (exception != null || result instanceof Failure) {
                    LOGGER.warn("The warm-up failed: {}", exception != null ? exception : result);
                    completion.complete(false);
                } else if (completedCount < LINKING_HOP_COUNT) {
                    runHops(load, completedCount + 1);
                } else {
                    waitForCompiler(
                            -1, MAX_COMPILER_POLL_COUNT, () -> waitForIdleCpu(() -> runHops(load, completedCount + 1)));
                }
            });
        }
    }

    private void waitForIdleCpu(Runnable onIdle) {
        if (loop.getIdleCpuShare() >= MIN_IDLE_CPU_SHARE) {
            onIdle.run();
        } else if (!completion.isDone()) {
            loop.schedule(IDLE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> waitForIdleCpu(onIdle));
        }
    }

    /** The JVM raises its thresholds while its compiler has a backlog, and would compile the code of a move only in a real one. */
    private void waitForCompiler(long previousTimeMs, int remainingPollCount, Runnable onIdle) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long timeMs = compiler == null ? previousTimeMs : compiler.getTotalCompilationTime();
        if (timeMs == previousTimeMs || remainingPollCount == 0) {
            onIdle.run();
        } else {
            loop.schedule(
                    COMPILER_POLL_INTERVAL_MS,
                    TimeUnit.MILLISECONDS,
                    () -> waitForCompiler(timeMs, remainingPollCount - 1, onIdle));
        }
    }
}
