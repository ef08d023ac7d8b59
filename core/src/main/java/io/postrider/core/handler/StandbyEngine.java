package io.postrider.core.handler;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.List;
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

    /** {@code onReady} does not run if the worker expires or is closed first. */
    public void startStandby(List<GroupDefinition> definitions, Runnable onReady) {
        HandlerWorker worker = openWorker(true);
        standby = worker;
        expiry = loop.schedule(EXPIRY_SECONDS, TimeUnit.SECONDS, this::closeStandby);
        worker.loadCode(definitions, onReady);
    }

    public void closeStandby() {
        if (standby != null) {
            openWorker(true).close();
        }
    }

    @Override
    public HandlerWorker openWorker(boolean preemptive) {
        HandlerWorker worker = standby;
        if (worker == null || !preemptive) {
            return engine.openWorker(preemptive);
        }
        standby = null;
        expiry.cancel();
        return worker;
    }

    @Override
    public void prepare(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
        engine.prepare(definition, sampleRecords, callback);
    }

    @Override
    public void prepareAccepted(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
        engine.prepareAccepted(definition, sampleRecords, callback);
    }
}
