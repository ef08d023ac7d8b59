package io.postrider.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A future that notices when the application receives its failure on any dependent stage. */
abstract class ObservedStage<T> extends CompletableFuture<T> {
    /** Ignores a {@code failure} that is not that of the original future. */
    abstract void markObserved(@Nullable Throwable failure);

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new ObservedStage<>() {
            @Override
            void markObserved(@Nullable Throwable failure) {
                ObservedStage.this.markObserved(failure);
            }
        };
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> handler) {
        return super.handle((value, failure) -> {
            markObserved(failure);
            return handler.apply(value, failure);
        });
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> handler) {
        return super.exceptionally(failure -> handler.apply(observeFailure(failure)));
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        // orTimeout and completeOnTimeout cancel their timer with such an action.
        if (action.getClass().getNestHost() == CompletableFuture.class) {
            return super.whenComplete(action);
        }
        return super.whenComplete((value, failure) -> {
            markObserved(failure);
            action.accept(value, failure);
        });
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

    private <E extends Throwable> E observeFailure(E exception) {
        markObserved(exception);
        return exception;
    }
}
