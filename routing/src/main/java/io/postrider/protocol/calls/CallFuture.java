package io.postrider.protocol.calls;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The future of a call. It notices a caller whose {@code get} has timed out or was interrupted, and who has not asked for the result since. */
final class CallFuture<T> extends CompletableFuture<T> {
    private volatile boolean isAbandoned;

    /** Whether a stage of the application receives the result, whatever happens to a {@code get}. */
    private volatile boolean hasStage;

    private volatile int observerCount;
    private boolean hasWaited;

    boolean isAbandoned() {
        detectAwaitingFutures();
        return isAbandoned && !hasStage;
    }

    @Override
    public boolean complete(@Nullable T value) {
        detectAwaitingFutures();
        return super.complete(value);
    }

    /** Finds the futures that have this one as an argument, as in {@code allOf}. A waiting {@code get} would count too. */
    private synchronized void detectAwaitingFutures() {
        if ((isAbandoned || !hasWaited) && getNumberOfDependents() > observerCount) {
            hasStage = true;
        }
    }

    private synchronized void beginWait() {
        detectAwaitingFutures();
        hasWaited = true;
        isAbandoned = false;
    }

    /** Like {@code whenComplete}, for a callback that does not read the result. Call it before the application has the future. */
    void addObserver(BiConsumer<T, @Nullable Throwable> observer) {
        var _ = whenComplete(observer);
        hasStage = false;
        observerCount = getNumberOfDependents();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        beginWait();
        try {
            return super.get(timeout, unit);
        } catch (TimeoutException | InterruptedException exception) {
            isAbandoned = true;
            throw exception;
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        beginWait();
        try {
            return super.get();
        } catch (InterruptedException exception) {
            isAbandoned = true;
            throw exception;
        }
    }

    @Override
    public T join() {
        beginWait();
        return super.join();
    }

    @Override
    public T getNow(T valueIfAbsent) {
        isAbandoned = false;
        return super.getNow(valueIfAbsent);
    }

    @Override
    public T resultNow() {
        isAbandoned = false;
        return super.resultNow();
    }

    /** Every stage that is derived from this future is created here. */
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        hasStage = true;
        return super.newIncompleteFuture();
    }
}
