package io.postrider.client;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The result of a call that reports discarded messages. Its failure counts as reported only once the application has
 * observed it, because a caller whose {@code get} has timed out may never look at the future again.
 */
final class ObservedFuture extends ObservedStage<Void> {
    /** Ends like the call, even if the application completes this future first. */
    final CompletableFuture<Void> outcome = new CompletableFuture<>();

    private @Nullable CompletableFuture<Void> call;
    private @Nullable Runnable onObserved;
    private boolean isObserved;
    private boolean isAborted;

    /** Makes this future end like {@code source}. */
    ObservedFuture followCall(CompletableFuture<Void> source) {
        call = source;
        var _ = source.whenComplete((_, failure) -> {
            if (failure == null) {
                outcome.complete(null);
                super.complete(null);
            } else if (source.isCancelled()) {
                outcome.complete(null);
            } else {
                outcome.completeExceptionally(failure);
                super.completeExceptionally(failure);
            }
        });
        return this;
    }

    /** Must precede the failure of the call, so that dependent stages run after {@code action}. */
    synchronized void runWhenObserved(Runnable action) {
        if (!isAborted) {
            onObserved = action;
            if (isObserved) {
                markObserved();
            }
        }
    }

    /** Returns whether the application needs no further report of the outcome. */
    synchronized boolean isSettled() {
        return outcome.isDone() && ((isObserved && !isAborted) || !outcome.isCompletedExceptionally());
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return completeExceptionally(new CancellationException()) || isCancelled();
    }

    @Override
    public boolean complete(Void result) {
        markAborted();
        return super.complete(null);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        markAborted();
        if (call != null && !isDone()) {
            call.cancel(false);
        }
        return super.completeExceptionally(failure);
    }

    private synchronized void markAborted() {
        if (!isDone()) {
            isAborted = true;
            onObserved = null;
        }
    }

    @Override
    synchronized void markObserved() {
        isObserved = true;
        if (onObserved != null) {
            onObserved.run();
            onObserved = null;
        }
    }
}
