package io.postrider.client;

import io.postrider.protocol.client.PostriderException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A future that notices when the application receives its failure, or registers to receive it, on any dependent stage. */
abstract class ObservedStage<T> extends CompletableFuture<T> {
    abstract void markObserved();

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new ObservedStage<>() {
            @Override
            void markObserved() {
                ObservedStage.this.markObserved();
            }
        };
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> handler) {
        markObserved();
        return super.handle(handler);
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> handler) {
        markObserved();
        return super.exceptionally(handler);
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        // orTimeout and completeOnTimeout cancel their timer with such an action.
        if (action.getClass().getNestHost() != CompletableFuture.class) {
            markObserved();
        }
        return super.whenComplete(action);
    }

    @Override
    public T join() {
        try {
            return super.join();
        } catch (CompletionException exception) {
            throw observeFailure(exception);
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        try {
            return super.get();
        } catch (ExecutionException exception) {
            throw observeFailure(exception);
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (ExecutionException exception) {
            throw observeFailure(exception);
        }
    }

    private <E extends Exception> E observeFailure(E exception) {
        if (exception.getCause() instanceof PostriderException) {
            markObserved();
        }
        return exception;
    }
}
