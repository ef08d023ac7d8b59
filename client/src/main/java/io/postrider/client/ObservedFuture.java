package io.postrider.client;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.rpc.Failure;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The result of a call that reports discarded messages. Its failure counts as reported only once the application has
 * observed it, because a caller whose {@code get} has timed out may never look at the future again.
 */
final class ObservedFuture extends ObservedStage<Void> {
    /** Ends like the call, even if the application completes this future first. After a cancellation, its owner ends it. */
    final CompletableFuture<Void> outcome = new CompletableFuture<>();

    private @Nullable CompletableFuture<Void> call;
    private @Nullable Runnable onObserved;
    private boolean isObserved;
    private volatile boolean isAbandoned;

    @Override
    ObservedFuture getCall() {
        return this;
    }

    /** Makes this future end like {@code source}. */
    ObservedFuture followCall(CompletableFuture<Void> source) {
        call = source;
        var _ = source.whenComplete((_, failure) -> {
            if (!source.isCancelled()) {
                endOutcome(failure);
            }
        });
        return this;
    }

    void endOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            outcome.complete(null);
            super.complete(null);
        } else {
            Throwable reported =
                    failure instanceof PostriderException cause ? new ObservedException(this, cause) : failure;
            outcome.completeExceptionally(reported);
            super.completeExceptionally(reported);
        }
    }

    /** Runs {@code action} if the application cancels the call. */
    void runWhenCancelled(Runnable action) {
        CompletableFuture<Void> source = Objects.requireNonNull(call);
        var _ = source.whenComplete((_, _) -> {
            if (source.isCancelled()) {
                action.run();
            }
        });
    }

    /** Must precede the failure of the call, so that dependent stages run after {@code action}. */
    synchronized void runWhenObserved(Runnable action) {
        onObserved = action;
    }

    /** Returns whether the application needs no further report of the outcome. */
    synchronized boolean isSettled() {
        return outcome.isDone() && (isObserved || !outcome.isCompletedExceptionally());
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return completeExceptionally(new CancellationException()) || isCancelled();
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        boolean isAborted = super.completeExceptionally(failure);
        if (call != null && isAborted) {
            call.cancel(false);
        }
        return isAborted;
    }

    /** Records that the application has stopped waiting for a stage. It may never see what a handler makes of a later failure. */
    void markAbandoned() {
        isAbandoned = true;
    }

    /** Records that a handler has got {@code failure}. */
    void markReceived(@Nullable Throwable failure) {
        if (!isAbandoned) {
            markObserved(failure);
        }
    }

    /** Ignores a {@code failure} that is not that of this call. */
    synchronized void markObserved(@Nullable Throwable failure) {
        if (failure == null
                || outcome.state() != State.FAILED
                || !(outcome.exceptionNow().equals(failure)
                        || outcome.exceptionNow().equals(failure.getCause()))) {
            return;
        }
        isObserved = true;
        if (onObserved != null) {
            onObserved.run();
            onObserved = null;
        }
    }

    /** Proves its own receipt if it reaches the application through a future of another origin, whose readers are unknown. */
    private static final class ObservedException extends PostriderException {
        private static final long serialVersionUID = 1;

        private final transient @Nullable ObservedFuture future;

        ObservedException(ObservedFuture future, PostriderException cause) {
            super(new Failure(cause.getCode(), cause.getMessage()), cause.getOutcome() == Outcome.UNKNOWN);
            this.future = future;
        }

        @Override
        protected void onInspected() {
            if (future != null) {
                future.markReceived(this);
            }
        }

        @Override
        @SuppressWarnings("OverrideThrowableToString") // Stack traces name the public type.
        public String toString() {
            return PostriderException.class.getName() + ": " + getMessage();
        }
    }
}
