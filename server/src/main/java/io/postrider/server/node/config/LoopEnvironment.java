package io.postrider.server.node.config;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.log.PageAllocator;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Network;
import io.postrider.replication.disk.Disk;
import java.util.concurrent.Executor;

/** What one event loop of a node runs on. {@code HostEnvironment} describes the disk and the executors. */
public record LoopEnvironment(
        EventLoop loop,
        Network network,
        Disk disk,
        Executor logExecutor,
        Executor bulkExecutor,
        HandlerEngine engine,
        ControllerEvaluator evaluator,
        PageAllocator pages) {}
