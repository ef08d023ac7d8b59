package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.PendingItem;
import io.postrider.routing.sending.ClientClock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The future, timeout and cancellation of one client call. Its methods run on the event loop. */
public final class Call<T> {
    private static final long MAX_TIMER_DELAY_MS = TimeUnit.HOURS.toMillis(1);

    final CompletableFuture<T> future;
    private final EventLoop loop;
    private final String name;
    private final CallOptions options;
    private final Supplier<String> timeoutCause;
    private Cancellable step = Cancellable.NONE;
    private Cancellable timer = Cancellable.NONE;
    private Function<Failure, PostriderException> abortHandler =
            failure -> new PostriderException(failure, step instanceof PendingItem item && item.isInDoubt());
    private Consumer<Runnable> failureCleanup = Runnable::run;
    private @Nullable RuntimeException firstException;
    private ClientClock.@Nullable Wait wait;
    private long lastProgressAtNs;
    private volatile boolean hasEnded;

    Call(EventLoop loop, String name, CallOptions options, CompletableFuture<T> future, Supplier<String> timeoutCause) {
        this.timeoutCause = timeoutCause;
        this.future = future;
        this.loop = loop;
        this.name = name;
        this.options = options;
    }

    /** Sets the work in progress, which is cancelled when the call ends. */
    public void setStep(Cancellable newStep) {
        step = newStep;
        if (future.isDone()) {
            releaseResources();
        }
    }

    /** Sets the function that turns a timeout or the closing of the client into this call's exception. */
    public void setAbortHandler(Function<Failure, PostriderException> handler) {
        abortHandler = handler;
    }

    /** Sets work that precedes the report of a failure, and then runs its argument. After a cancellation it runs too. */
    void setFailureCleanup(Consumer<Runnable> cleanup) {
        failureCleanup = cleanup;
    }

    /** Sets the time for which the call blocks the application. It ends with the call. */
    void setWait(ClientClock.Wait newWait) {
        wait = newWait;
    }

    /** Restarts the timeout. */
    public void recordProgress() {
        lastProgressAtNs = loop.getNanoTime();
    }

    /** Calls the application's listener. Whatever that throws fails the call. */
    void reportProgress(int doneCount, int totalCount) {
        try {
            options.progressListener().onProgress(doneCount, totalCount);
        } catch (Throwable failure) {
            fail(failure instanceof RuntimeException exception ? exception : new CompletionException(failure));
        }
    }

    /** Disables the timeout, for a step that bounds its own duration. */
    public void cancelTimeout() {
        timer.cancel();
    }

    /** Returns false if the call had already ended. {@code result} is null only for a {@code Void} call. */
    public boolean complete(@Nullable T result) {
        releaseResources();
        return future.complete(result);
    }

    public void fail(RuntimeException exception) {
        releaseResources();
        if (firstException == null) {
            firstException = exception;
            failureCleanup.accept(this::reportFailure);
        }
    }

    /** Reports the failure, if there is one, without waiting for its cleanup. */
    void reportFailure() {
        if (firstException != null) {
            future.completeExceptionally(firstException);
        }
    }

    /** Completes a {@code Void} call, or fails any call with a refusal. */
    public void finish(@Nullable Failure failure) {
        if (failure == null) {
            complete(null);
        } else {
            fail(convertRefusal(failure));
        }
    }

    static PostriderException convertRefusal(Failure failure) {
        return new PostriderException(
                failure, failure.code() == ErrorCode.INTERNAL || failure.code() == ErrorCode.TIMEOUT);
    }

    String getName() {
        return name;
    }

    CallOptions getOptions() {
        return options;
    }

    EventLoop getLoop() {
        return loop;
    }

    void startTimeout() {
        recordProgress();
        checkTimeout();
    }

    /** Adds the unreachable sites to the message of a timeout. */
    public Failure explainFailure(Failure failure) {
        return failure.code() == ErrorCode.TIMEOUT
                ? new Failure(failure.code(), failure.message() + timeoutCause.get(), failure.pending())
                : failure;
    }

    void abort(Failure failure) {
        if (!future.isDone()) {
            fail(abortHandler.apply(explainFailure(failure)));
        }
    }

    /** Any thread may call it. */
    boolean hasEnded() {
        return hasEnded;
    }

    void releaseResources() {
        hasEnded = true;
        if (wait != null) {
            wait.confirm();
            wait.end();
            wait = null;
        }
        timer.cancel();
        Cancellable finishedStep = step;
        step = Cancellable.NONE;
        finishedStep.cancel();
    }

    private void checkTimeout() {
        long remainingMs = options.timeoutMs() - TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - lastProgressAtNs);
        if (remainingMs > 0) {
            timer = loop.schedule(Math.min(remainingMs, MAX_TIMER_DELAY_MS), TimeUnit.MILLISECONDS, this::checkTimeout);
        } else {
            abort(new Failure(ErrorCode.TIMEOUT, name + " made no progress within timeoutMs " + options.timeoutMs()));
        }
    }
}
