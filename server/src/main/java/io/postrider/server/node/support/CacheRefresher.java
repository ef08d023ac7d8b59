package io.postrider.server.node.support;

import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs the fetches of a cache one at a time, and keeps readers from waiting for a catalog that is slow or down. */
public final class CacheRefresher {
    private static final Backoff BACKOFF = new Backoff(100, 5000);

    private final EventLoop loop;
    private final Fetcher fetcher;
    private final BooleanSupplier isBehind;
    private final Stopwatch fetchAge;
    private Set<Waiter> queuedWaiters = new LinkedHashSet<>();
    private Cancellable retryTimer = Cancellable.NONE;
    private boolean isFetching;
    private boolean hasFailed;
    private int retryCount;

    public interface Fetcher {
        /** Makes one attempt, and later reports whether the catalog answered. */
        void fetchChanges(Consumer<Boolean> callback);
    }

    /** {@code isBehind} says whether the cache is known to be stale, in which case fetches are repeated. */
    public CacheRefresher(EventLoop loop, Fetcher fetcher, BooleanSupplier isBehind) {
        this.loop = loop;
        this.fetcher = fetcher;
        this.isBehind = isBehind;
        fetchAge = new Stopwatch(loop);
    }

    /** Runs {@code onDone} later: after a fetch that starts after this call, or at the latest after {@code timeoutMs}. */
    public void awaitFetch(long timeoutMs, Runnable onDone) {
        if (isFetching && (hasFailed || fetchAge.getElapsedMs() > timeoutMs)) {
            loop.execute(onDone);
            return;
        }
        queuedWaiters.add(new Waiter(timeoutMs, onDone));
        startFetch();
    }

    public void catchUp() {
        if (isBehind.getAsBoolean()) {
            startFetch();
        }
    }

    public void startFetch() {
        if (isFetching) {
            return;
        }
        isFetching = true;
        fetchAge.restart();
        retryTimer.cancel();
        Set<Waiter> waiters = queuedWaiters;
        queuedWaiters = new LinkedHashSet<>();
        fetcher.fetchChanges(isAnswered -> {
            isFetching = false;
            hasFailed = !isAnswered;
            if (!queuedWaiters.isEmpty()) {
                startFetch();
            } else if (isBehind.getAsBoolean()) {
                retryTimer = BACKOFF.scheduleRetry(loop, retryCount++, this::catchUp);
            } else {
                retryCount = 0;
            }
            waiters.forEach(Waiter::finishWait);
        });
    }

    private final class Waiter {
        private final Runnable onDone;
        private final Cancellable timer;
        private boolean isFinished;

        Waiter(long timeoutMs, Runnable onDone) {
            this.onDone = onDone;
            timer = loop.schedule(timeoutMs, TimeUnit.MILLISECONDS, this::finishWait);
        }

        void finishWait() {
            if (!isFinished) {
                isFinished = true;
                timer.cancel();
                queuedWaiters.remove(this);
                onDone.run();
            }
        }
    }
}
