package io.postrider.protocol.calls;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A {@link PollFuture} or a stage derived from it. A {@code get} that times out or is interrupted abandons the poll. */
abstract class PollStage<U> extends CompletableFuture<U> {
    abstract PollFuture<?> getPoll();

    @Override
    public <V> CompletableFuture<V> newIncompleteFuture() {
        return getPoll().createStage();
    }

    @Override
    public U join() {
        return PageReceipt.confirmResult(super.join());
    }

    @Override
    public U get() throws InterruptedException, ExecutionException {
        try {
            return PageReceipt.confirmResult(super.get());
        } catch (InterruptedException exception) {
            return abandonWait(exception);
        }
    }

    @Override
    public U get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return PageReceipt.confirmResult(super.get(timeout, unit));
        } catch (InterruptedException exception) {
            return abandonWait(exception);
        } catch (TimeoutException exception) {
            return abandonWait(exception);
        }
    }

    /** Throws {@code reason}, unless the page was read and has led to a result meanwhile. */
    private <E extends Exception> U abandonWait(E reason) throws E {
        PollFuture<?> poll = getPoll();
        if (!poll.abandonPoll(() -> !poll.receipt.revoke() && state() == State.SUCCESS)) {
            throw reason;
        }
        if (reason instanceof InterruptedException) {
            Thread.currentThread().interrupt();
        }
        return resultNow();
    }
}
