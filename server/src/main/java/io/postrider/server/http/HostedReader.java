package io.postrider.server.http;

import io.postrider.protocol.calls.ExclusiveReader;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.runtime.Principal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** An exclusive reader that a node runs for an HTTP client. It keeps each message until a request starts after it. It is thread-safe. */
final class HostedReader {
    final ExclusiveReader subscription;
    final Principal principal;

    private final ArrayDeque<LeasedMessage> messages = new ArrayDeque<>();
    private long firstIndex;
    private CompletableFuture<Void> poll = CompletableFuture.completedFuture(null);
    private volatile long lastRequestNs = System.nanoTime();

    HostedReader(ExclusiveReader subscription, Principal principal) {
        this.subscription = subscription;
        this.principal = principal;
    }

    long getIdleMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastRequestNs);
    }

    /** Blocks for up to {@code waitMs}, and returns the messages from {@code fromIndex}. */
    List<LeasedMessage> readMessages(long fromIndex, long waitMs) {
        lastRequestNs = System.nanoTime();
        try {
            awaitMessages(fromIndex, waitMs).join();
        } finally {
            lastRequestNs = System.nanoTime();
        }
        return copyMessages(fromIndex);
    }

    /** Drops the messages of the mailbox of {@code first}, which no response can hold, so that the other mailboxes are read. */
    synchronized void skipMailbox(LeasedMessage first) {
        if (first.equals(messages.peekFirst())) {
            messages.removeIf(message -> message.mailbox().equals(first.mailbox()));
            subscription.skipMailbox(first);
        }
    }

    private synchronized CompletableFuture<Void> awaitMessages(long fromIndex, long waitMs) {
        discardMessages(fromIndex);
        if (!messages.isEmpty() && !subscription.isActive()) {
            // Their leases may have passed to another reader.
            subscription.returnMessages(List.copyOf(messages));
            messages.clear();
        }
        if (!messages.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        if (poll.isDone()) {
            poll = subscription.poll(waitMs).thenAccept(this::addMessages);
            return poll;
        }
        // The client has abandoned the request that started this poll.
        return poll.copy().completeOnTimeout(null, waitMs, TimeUnit.MILLISECONDS);
    }

    private synchronized void addMessages(List<LeasedMessage> polled) {
        messages.addAll(polled);
    }

    private synchronized List<LeasedMessage> copyMessages(long fromIndex) {
        discardMessages(fromIndex);
        return List.copyOf(messages);
    }

    private void discardMessages(long endIndex) {
        if (endIndex < firstIndex || endIndex > firstIndex + messages.size()) {
            throw Parameters.createInvalidArgument("fromIndex is " + endIndex
                    + "; expected the nextIndex of the last response, from " + firstIndex + " to "
                    + (firstIndex + messages.size()));
        }
        for (; firstIndex < endIndex; firstIndex++) {
            messages.removeFirst();
        }
    }
}
