package io.postrider.protocol.calls;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the pages of one subscription to its polls, on the event loop. No page follows one that the application has not received,
 * so a cumulative acknowledgement cannot discard that. See journal/bugs/n407-abandoned-poll-stage.md.
 */
final class PageHandoff<T> {
    /** The time in which another thread may read a page before a later poll takes it over. */
    private static final long RECEIPT_TIMEOUT_MS = 1000;

    /** Bounds the effect of one access to a page that was abandoned long ago. */
    private static final long MAX_EXTENSION_MS = 30_000;

    private final EventLoop loop;
    private final Consumer<List<T>> onRevoked;
    private final Runnable onReady;
    private @Nullable PageReceipt receipt;
    private List<T> messages = List.of();
    private long deliveredAtMs;
    private long deadlineMs;

    /** Positive while the application reads its pages late, as from a queue. It overrides {@link #deadlineMs}. */
    private long minReceiptTimeoutMs;

    private @Nullable Cancellable timer;
    private boolean wasRevoked;

    /** {@code onRevoked} takes back the messages of a page, and {@code onReady} repeats a delivery that had to wait. */
    PageHandoff(EventLoop loop, Consumer<List<T>> onRevoked, Runnable onReady) {
        this.loop = loop;
        this.onRevoked = onRevoked;
        this.onReady = onReady;
    }

    /** Makes the last page's receipt expire before a new poll does, which must not be empty while messages wait. */
    void limitWait(long pollTimeoutMs) {
        deadlineMs = Math.min(deadlineMs, loop.getMonotonicMs() + pollTimeoutMs / 2);
    }

    /** Returns whether the last page is received or taken back. Call it only while a poll is open. */
    boolean settleLastPage() {
        if (receipt == null) {
            return true;
        }
        long remainingMs = Math.max(deadlineMs, deliveredAtMs + minReceiptTimeoutMs) - loop.getMonotonicMs();
        if (remainingMs > 0 && !receipt.isDecided()) {
            if (timer == null) {
                receipt.runWhenDecided(() -> loop.execute(onReady));
            } else {
                timer.cancel();
            }
            timer = loop.schedule(remainingMs, TimeUnit.MILLISECONDS, onReady);
            return false;
        }
        if (!receipt.isDecided()) {
            long startMs = deliveredAtMs;
            receipt.runOnLateRead(() -> loop.execute(() -> extendReceiptTimeout(loop.getMonotonicMs() - startMs)));
        }
        wasRevoked = receipt.revoke();
        if (wasRevoked) {
            onRevoked.accept(messages);
        } else if (timer == null) {
            // The application has read the page before its next poll.
            minReceiptTimeoutMs = 0;
        }
        forgetLastPage();
        return true;
    }

    /** A revoked page that is read was not abandoned. With the same timeout, each of its successors would be revoked too. */
    private void extendReceiptTimeout(long readDelayMs) {
        minReceiptTimeoutMs = Math.clamp(
                RECEIPT_TIMEOUT_MS + 2 * readDelayMs, minReceiptTimeoutMs, 2 * minReceiptTimeoutMs + MAX_EXTENSION_MS);
    }

    /** After a revocation the newest poll is next, because the application may have abandoned all older ones. */
    <P> P removeNextPoll(Deque<P> polls) {
        return wasRevoked ? polls.removeLast() : polls.removeFirst();
    }

    /** Returns false if the poll had ended. The future of {@code call} must be a {@link PollFuture}. */
    boolean deliverPage(Call<List<T>> call, List<T> page) {
        PollFuture<T> future = (PollFuture<T>) call.future;
        if (!future.deliverPage(call, page)) {
            return false;
        }
        receipt = future.receipt;
        messages = page;
        deliveredAtMs = loop.getMonotonicMs();
        deadlineMs = deliveredAtMs + RECEIPT_TIMEOUT_MS;
        return true;
    }

    void forgetLastPage() {
        if (timer != null) {
            timer.cancel();
        }
        timer = null;
        receipt = null;
        messages = List.of();
    }
}
