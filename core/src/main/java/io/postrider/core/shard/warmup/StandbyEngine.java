package io.postrider.core.shard.warmup;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts a shard's first worker before its replica leads, so that the first messages do not wait for that. */
public final class StandbyEngine implements HandlerEngine {
    private static final long EXPIRY_SECONDS = 20;

    private final HandlerEngine engine;
    private final EventLoop loop;

    private @Nullable HandlerWorker standby;
    private Cancellable expiry = Cancellable.NONE;

    public StandbyEngine(HandlerEngine engine, EventLoop loop) {
        this.engine = engine;
        this.loop = loop;
    }

    /** Loads {@code definitions}. {@code onReady} may not run if the worker is closed first. */
    public void startStandby(List<GroupDefinition> definitions, Runnable onReady) {
        HandlerWorker worker = openWorker(true);
        standby = worker;
        expiry = loop.schedule(EXPIRY_SECONDS, TimeUnit.SECONDS, this::closeStandby);
        worker.loadCode(definitions, onReady);
    }

    public void closeStandby() {
        if (standby != null) {
            takeStandby().close();
        }
    }

    @Override
    public HandlerWorker openWorker(boolean preemptive) {
        return preemptive && standby != null ? takeStandby() : engine.openWorker(preemptive);
    }

    @Override
    public HandlerWorker openQuarantineWorker() {
        return engine.openQuarantineWorker();
    }

    private HandlerWorker takeStandby() {
        HandlerWorker worker = Objects.requireNonNull(standby);
        standby = null;
        expiry.cancel();
        return worker;
    }

    @Override
    public void prepare(GroupDefinition definition, Consumer<@Nullable Failure> callback) {
        engine.prepare(definition, callback);
    }

    @Override
    public void prepareAccepted(GroupDefinition definition, Consumer<@Nullable Failure> callback) {
        engine.prepareAccepted(definition, callback);
    }

    @Override
    public boolean isCold(GroupDefinition definition) {
        return engine.isCold(definition);
    }

    @Override
    public void warmUpCode(List<WarmUpTask> tasks, Runnable onDone) {
        engine.warmUpCode(tasks, onDone);
    }

    @Override
    public boolean needsSamples(GroupDefinition definition) {
        return engine.needsSamples(definition);
    }

    @Override
    public void runSamples(List<WarmUpTask> tasks) {
        engine.runSamples(tasks);
    }
}
