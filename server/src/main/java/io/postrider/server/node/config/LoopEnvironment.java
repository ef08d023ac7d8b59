package io.postrider.server.node.config;

import io.postrider.core.context.WebhookClient;
import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.log.PageAllocator;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Network;
import io.postrider.replication.disk.Disk;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What one event loop of a node runs on. {@code HostEnvironment} describes the disk and the executors.
 *
 * @param warmUp warms the code of a data shard's leader unless it has done so, and then runs its argument on {@code loop}
 */
public record LoopEnvironment(
        EventLoop loop,
        Network network,
        Disk disk,
        Executor logExecutor,
        Executor bulkExecutor,
        HandlerEngine engine,
        ControllerEvaluator evaluator,
        PageAllocator pages,
        WebhookClient webhooks,
        Consumer<Runnable> warmUp) {
    public LoopEnvironment withNetwork(Network newNetwork) {
        return new LoopEnvironment(
                loop, newNetwork, disk, logExecutor, bulkExecutor, engine, evaluator, pages, webhooks, warmUp);
    }
}
