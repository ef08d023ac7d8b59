package io.postrider.core.handler;

import io.postrider.protocol.codec.Slice;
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
    private static final int SAMPLE_ROUND_COUNT = 24;
    private static final long MAX_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final HandlerEngine engine;
    private final EventLoop loop;

    private @Nullable HandlerWorker standby;
    private Cancellable expiry = Cancellable.NONE;
    /** Whether the standby worker has the slots of a sample. */
    private boolean isBusy;

    public StandbyEngine(HandlerEngine engine, EventLoop loop) {
        this.engine = engine;
        this.loop = loop;
    }

    /**
     * Loads {@code definitions}. A new worker then runs {@code sample} repeatedly, and discards the results. {@code onReady} does not
     * run if the worker expires, is closed or is taken first.
     */
    public void startStandby(List<GroupDefinition> definitions, WorkBatch sample, Runnable onReady) {
        boolean isWarm = standby != null && !isBusy;
        HandlerWorker worker = openWorker(true);
        standby = worker;
        expiry = loop.schedule(EXPIRY_SECONDS, TimeUnit.SECONDS, this::closeStandby);
        worker.loadCode(definitions, () -> {
            if (standby != worker || isBusy) {
                return;
            }
            if (isWarm || sample.getTaskCount() == 0) {
                onReady.run();
            } else {
                isBusy = true;
                runSample(worker, sample, SAMPLE_ROUND_COUNT, loop.getNanoTime() + MAX_SAMPLE_NS, onReady);
            }
        });
    }

    private void runSample(HandlerWorker worker, WorkBatch sample, int roundCount, long deadlineNs, Runnable onReady) {
        worker.submit(sample, () -> {
            if (standby != worker) {
                return;
            }
            boolean isFaulty = sample.results.stream()
                    .anyMatch(result ->
                            !(result instanceof TaskResult.Committed || result instanceof TaskResult.Deferred));
            sample.results.clear();
            if (sample.getTaskCount() == 0) {
                isBusy = false;
                onReady.run();
            } else if (roundCount > 1 && !isFaulty && loop.getNanoTime() - deadlineNs < 0) {
                runSample(worker, sample, roundCount - 1, deadlineNs, onReady);
            } else {
                WorkBatch cleanUp = new WorkBatch();
                sample.loads.forEach(load -> cleanUp.unloads.add(load.slot()));
                runSample(worker, cleanUp, 1, deadlineNs, onReady);
            }
        });
    }

    public void closeStandby() {
        if (standby != null) {
            takeStandby().close();
        }
    }

    @Override
    public HandlerWorker openWorker(boolean preemptive) {
        if (preemptive && isBusy) {
            closeStandby();
        }
        return preemptive && standby != null ? takeStandby() : engine.openWorker(preemptive);
    }

    @Override
    public HandlerWorker openQuarantineWorker() {
        return engine.openQuarantineWorker();
    }

    private HandlerWorker takeStandby() {
        HandlerWorker worker = Objects.requireNonNull(standby);
        standby = null;
        isBusy = false;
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
