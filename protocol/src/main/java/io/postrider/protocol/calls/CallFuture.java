package io.postrider.protocol.calls;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The future of a call. It notices a caller whose {@code get} has timed out or was interrupted, and who has not asked for the result since. */
final class CallFuture<T> extends CompletableFuture<T> {
    private volatile boolean isAbandoned;

    boolean isAbandoned() {
        return isAbandoned;
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        isAbandoned = false;
        try {
            return super.get(timeout, unit);
        } catch (TimeoutException | InterruptedException exception) {
            isAbandoned = true;
            throw exception;
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        isAbandoned = false;
        try {
            return super.get();
        } catch (InterruptedException exception) {
            isAbandoned = true;
            throw exception;
        }
    }

    @Override
    public T join() {
        isAbandoned = false;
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

    /** Every dependent stage is created here. */
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        isAbandoned = false;
        return super.newIncompleteFuture();
    }
}
