package io.postrider.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A future that notices when the application receives its failure on any dependent stage. */
abstract class ObservedStage<T> extends CompletableFuture<T> {
    abstract ObservedFuture getCall();

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        ObservedFuture call = getCall();
        return new ObservedStage<>() {
            @Override
            ObservedFuture getCall() {
                return call;
            }

            // Only the application and its timeouts call these three. A preceding stage sets the result directly.
            @Override
            public boolean complete(U value) {
                call.markAbandoned();
                return super.complete(value);
            }

            @Override
            public boolean completeExceptionally(Throwable failure) {
                call.markAbandoned();
                return super.completeExceptionally(failure);
            }

            @Override
            public boolean cancel(boolean mayInterruptIfRunning) {
                call.markAbandoned();
                return super.cancel(mayInterruptIfRunning);
            }
        };
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> handler) {
        return super.handle(observeHandler(handler));
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> handler) {
        return super.handleAsync(observeHandler(handler));
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(
            BiFunction<? super T, Throwable, ? extends U> handler, Executor executor) {
        return super.handleAsync(observeHandler(handler), executor);
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> handler) {
        return super.exceptionally(observeRecovery(handler));
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> handler) {
        return super.exceptionallyAsync(observeRecovery(handler));
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> handler, Executor executor) {
        return super.exceptionallyAsync(observeRecovery(handler), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> handler) {
        return super.exceptionallyCompose(observeRecovery(handler));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(Function<Throwable, ? extends CompletionStage<T>> handler) {
        return super.exceptionallyComposeAsync(observeRecovery(handler));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(
            Function<Throwable, ? extends CompletionStage<T>> handler, Executor executor) {
        return super.exceptionallyComposeAsync(observeRecovery(handler), executor);
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        return super.whenComplete(observeAction(action));
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
        return super.whenCompleteAsync(observeAction(action));
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action, Executor executor) {
        return super.whenCompleteAsync(observeAction(action), executor);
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
        } catch (InterruptedException exception) {
            getCall().markAbandoned();
            throw exception;
        } catch (ExecutionException exception) {
            throw observeFailure(exception);
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (InterruptedException | TimeoutException exception) {
            getCall().markAbandoned();
            throw exception;
        } catch (ExecutionException exception) {
            throw observeFailure(exception);
        }
    }

    private <U> BiFunction<T, Throwable, U> observeHandler(BiFunction<? super T, Throwable, ? extends U> handler) {
        return (value, failure) -> {
            getCall().markReceived(failure);
            return handler.apply(value, failure);
        };
    }

    private <U> Function<Throwable, U> observeRecovery(Function<Throwable, ? extends U> handler) {
        return failure -> {
            getCall().markReceived(failure);
            return handler.apply(failure);
        };
    }

    private BiConsumer<? super T, ? super Throwable> observeAction(BiConsumer<? super T, ? super Throwable> action) {
        // orTimeout and completeOnTimeout cancel their timer with such an action.
        if (action.getClass().getNestHost() == CompletableFuture.class) {
            return action;
        }
        return (T value, Throwable failure) -> {
            getCall().markReceived(failure);
            action.accept(value, failure);
        };
    }

    private <E extends Throwable> E observeFailure(E exception) {
        getCall().markObserved(exception);
        return exception;
    }
}
