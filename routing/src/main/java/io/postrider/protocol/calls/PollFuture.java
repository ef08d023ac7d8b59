package io.postrider.protocol.calls;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The future of a poll. A timeout or cancellation of any derived stage ends the poll with an empty page. A function could otherwise
 * read a later page, and pass its result to a stage that nobody awaits.
 */
final class PollFuture<T> extends PollStage<List<T>> {
    /** Stages must not block the loop. This bounds the delay of a timeout if one does. */
    private static final long DELIVERY_TIMEOUT_MS = 5000;

    final PageReceipt receipt = new PageReceipt();
    private final CountDownLatch deliveryEnd = new CountDownLatch(1);
    private volatile @Nullable Thread deliveringThread;

    @Override
    PollFuture<?> getPoll() {
        return this;
    }

    /** Returns false if the poll had ended. */
    boolean deliverPage(Call<List<T>> call, List<T> messages) {
        deliveringThread = Thread.currentThread();
        try {
            return call.complete(receipt.createPage(messages));
        } finally {
            deliveryEnd.countDown();
        }
    }

    /**
     * Revokes the page, runs {@code ending} and ends the poll. If a function has already read the page, the synchronous stages finish
     * first, so that their result is not lost.
     */
    boolean abandonPoll(BooleanSupplier ending) {
        boolean isRevoked = receipt.revoke();
        if (!isRevoked && !Thread.currentThread().equals(deliveringThread)) {
            try {
                var _ = deliveryEnd.await(DELIVERY_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        boolean result = ending.getAsBoolean();
        complete(List.of());
        return result;
    }

    <U> CompletableFuture<U> createStage() {
        return new PollStage<>() {
            @Override
            PollFuture<?> getPoll() {
                return PollFuture.this;
            }

            // Only the application and its timeouts call these three. A preceding stage sets the result directly.
            @Override
            public boolean complete(U value) {
                return !isDone() && abandonPoll(() -> super.complete(value));
            }

            @Override
            public boolean completeExceptionally(Throwable failure) {
                return !isDone() && abandonPoll(() -> super.completeExceptionally(failure));
            }

            @Override
            public boolean cancel(boolean mayInterruptIfRunning) {
                return isDone() ? isCancelled() : abandonPoll(() -> super.cancel(mayInterruptIfRunning));
            }
        };
    }
}
