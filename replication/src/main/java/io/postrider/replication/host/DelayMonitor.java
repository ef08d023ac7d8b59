package io.postrider.replication.host;

import io.postrider.protocol.runtime.EventLoop;
import io.postrider.replication.api.Delay;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.raft.DelayWindow;
import io.postrider.replication.store.SegmentStore;
import io.postrider.replication.store.ShardLog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Measures the local part of a commit's latency: the wait for the event loop, and then for the log's pending writes. */
public final class DelayMonitor {
    private static final int MIN_STALL_MS = 1000;

    private final EventLoop loop;
    private final SegmentStore store;
    private final int tickMs;
    private final Runnable sampleListener;
    private final DelayWindow window = new DelayWindow();

    private long lastIndexSum;
    private boolean isLogGrowing;
    private long waitStartNanos;
    private long lastWaitMs;
    private boolean isWaiting;

    DelayMonitor(HostEnvironment environment, SegmentStore store, Runnable sampleListener) {
        this.store = store;
        this.sampleListener = sampleListener;
        loop = environment.loop();
        tickMs = environment.settings().heartbeatMs();
    }

    /** A stall in progress counts as sustained. */
    public Delay getDelay() {
        int waitMs = Math.clamp(getWaitMs(), 0, Integer.MAX_VALUE);
        return isStalled() ? new Delay(waitMs, waitMs) : window.getDelay();
    }

    /** Returns whether the logs have grown since the previous tick, or are stalled. */
    public boolean isActive() {
        return isLogGrowing || isStalled();
    }

    private boolean isStalled() {
        return getWaitMs() >= MIN_STALL_MS;
    }

    /** Writes to the log, which may be idle, and reports whether that took less than a second. */
    public void probeDisk(Consumer<Boolean> callback) {
        if (isStalled()) {
            callback.accept(false);
            return;
        }
        if (!store.isDiskFull()) {
            store.listLogs().stream().findFirst().ifPresent(ShardLog::saveState);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Consumer<Boolean> finish = isDurable -> {
            if (result.complete(isDurable)) {
                callback.accept(isDurable);
            }
        };
        loop.schedule(MIN_STALL_MS, TimeUnit.MILLISECONDS, () -> finish.accept(false));
        store.runWhenDurable(() -> finish.accept(true));
    }

    void onTick() {
        long indexSum = 0;
        for (ShardLog log : store.listLogs()) {
            indexSum += log.getIndex().getLastIndex();
        }
        isLogGrowing = indexSum != lastIndexSum;
        for (int count = 0; count < DelayWindow.SAMPLES_PER_TICK; count++) {
            if (!isLogGrowing) {
                takeSample(loop.getNanoTime());
            } else {
                // Ticks fall into step with periodic stalls, such as those of a CPU quota. An idle loop saves these
                // wake-ups.
                long offsetNanos = loop.getRandom().nextLong(TimeUnit.MILLISECONDS.toNanos(tickMs));
                long dueNanos = loop.getNanoTime() + offsetNanos;
                loop.schedule(offsetNanos, TimeUnit.NANOSECONDS, () -> takeSample(dueNanos));
            }
        }
        lastIndexSum = indexSum;
    }

    private void takeSample(long dueNanos) {
        // A wait that spans several samples is known only at its end, so the previous one stands in for it.
        window.addSample(Math.max(lastWaitMs, getWaitMs()));
        sampleListener.run();
        if (!isWaiting) {
            isWaiting = true;
            waitStartNanos = dueNanos;
            store.runWhenDurable(() -> {
                lastWaitMs = getWaitMs();
                isWaiting = false;
            });
        }
    }

    private long getWaitMs() {
        return isWaiting ? TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - waitStartNanos) : 0;
    }
}
