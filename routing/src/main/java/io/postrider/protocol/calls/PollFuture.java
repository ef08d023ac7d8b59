package io.postrider.protocol.calls;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a poll. A {@code get} that times out or is interrupted ends the poll with an empty page. Its caller may never look
 * again, and the next acknowledgement would discard a page that arrived later. See journal/bugs/abandoned-poll.md.
 */
final class PollFuture<T> extends CompletableFuture<List<T>> {
    @Override
    public List<T> get() throws InterruptedException, ExecutionException {
        try {
            return super.get();
        } catch (InterruptedException exception) {
            return abandonPoll(exception);
        }
    }

    @Override
    public List<T> get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (InterruptedException exception) {
            return abandonPoll(exception);
        } catch (TimeoutException exception) {
            return abandonPoll(exception);
        }
    }

    /** Throws {@code reason}, unless a page has arrived meanwhile. */
    private <E extends Exception> List<T> abandonPoll(E reason) throws E {
        if (complete(List.of()) || isCompletedExceptionally()) {
            throw reason;
        }
        if (reason instanceof InterruptedException) {
            Thread.currentThread().interrupt();
        }
        return resultNow();
    }
}
