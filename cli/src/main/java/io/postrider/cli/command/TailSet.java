package io.postrider.cli.command;

import io.postrider.cli.io.Output;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The tail of one mailbox, or the tails of a glob's current matches. Any thread may call {@link #deleteTails}. */
final class TailSet {
    /** Each tail has a long poll of its own, and writes its acknowledgements to the shard's log. */
    static final int MAX_MAILBOX_COUNT = 2000;

    private static final long POLL_TIMEOUT_MS = 10_000;
    private static final long DELETE_TIMEOUT_MS = 2000;

    private final ClusterClient client;
    private final String pattern;
    private final PrintWriter err;
    private final Map<String, CompletableFuture<Subscription>> tails = new ConcurrentHashMap<>();
    private final BlockingQueue<Poll> completedPolls = new LinkedBlockingQueue<>();
    private long nextScanAtNs;

    /** The mailboxes that later scans find are new, so all their messages follow the start of the command. */
    private boolean hasScanned;

    /** Consecutive messages of one mailbox. */
    record Batch(String mailbox, List<Message> messages) {}

    private record Poll(String mailbox, CompletableFuture<List<Message>> result) {}

    TailSet(ClusterClient client, String pattern, PrintWriter err) {
        this.client = client;
        this.pattern = pattern;
        this.err = err;
    }

    void openTails() {
        if (Selector.isGlob(pattern)) {
            GlobScans.requireMatch(client, pattern);
        }
        addMatches();
    }

    /** Blocks until a poll completes. The batch is empty if that poll timed out. */
    Batch takeBatch() throws InterruptedException {
        while (true) {
            if (System.nanoTime() - nextScanAtNs >= 0) {
                addMatches();
            }
            Poll poll = completedPolls.poll(nextScanAtNs - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (poll != null) {
                try {
                    Batch batch = new Batch(poll.mailbox(), poll.result().join());
                    startPoll(poll.mailbox());
                    return batch;
                } catch (CompletionException exception) {
                    handleFailure(poll.mailbox(), exception);
                }
            }
        }
    }

    /** Until it is deleted or expires, a tail makes its mailbox retain messages. */
    void deleteTails() {
        CompletableFuture.allOf(tails.values().stream()
                        .map(tail -> tail.thenCompose(Subscription::delete))
                        .toArray(CompletableFuture<?>[]::new))
                .orTimeout(DELETE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
    }

    private void addMatches() {
        long startedAtNs = System.nanoTime();
        List<String> names = Selector.isGlob(pattern)
                ? client.listNames(pattern, MAX_MAILBOX_COUNT + 1).join()
                : List.of(pattern);
        nextScanAtNs = System.nanoTime() + GlobScans.computePauseNs(startedAtNs);
        if (names.size() > MAX_MAILBOX_COUNT) {
            throw new PostriderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "glob '" + pattern + "' matches more than " + MAX_MAILBOX_COUNT
                            + " mailboxes, the limit of tail; use a narrower glob");
        }
        List<String> newNames =
                names.stream().filter(name -> !tails.containsKey(name)).toList();
        newNames.forEach(name -> tails.put(name, client.openTail(name, hasScanned)));
        List<String> openedNames = new ArrayList<>();
        for (String name : newNames) {
            try {
                startPoll(name);
                openedNames.add(name);
                reportMissedEvents(name);
            } catch (CompletionException exception) {
                handleFailure(name, exception);
            }
        }
        hasScanned = true;
        if (!openedNames.isEmpty()) {
            err.println("Waiting for messages to " + Output.escapeControlCharacters(openedNames.getFirst())
                    + (openedNames.size() == 1 ? "" : " and " + (openedNames.size() - 1) + " more"));
        }
    }

    private void reportMissedEvents(String mailbox) {
        long startOffset = Objects.requireNonNull(tails.get(mailbox)).join().getStartOffset();
        if (hasScanned && startOffset > 0) {
            err.println("The messages of " + Output.escapeControlCharacters(mailbox) + " before offset " + startOffset
                    + " were handled before the tail found it, and are not printed");
        }
    }

    private void startPoll(String mailbox) {
        CompletableFuture<List<Message>> result =
                Objects.requireNonNull(tails.get(mailbox)).join().poll(POLL_TIMEOUT_MS);
        var _ = result.whenComplete((_, _) -> completedPolls.add(new Poll(mailbox, result)));
    }

    /** A deleted mailbox no longer matches a glob. Every other failure is thrown. */
    private void handleFailure(String mailbox, CompletionException exception) {
        if (exception.getCause() instanceof PostriderException expiry
                && expiry.getCode() == ErrorCode.SUBSCRIPTION_NOT_FOUND) {
            throw new PostriderException(
                    expiry.getCode(),
                    "the tail of '" + mailbox + "' has ended, because its output was read too slowly");
        }
        if (!Selector.isGlob(pattern) || !(exception.getCause() instanceof PostriderException failure)) {
            throw exception;
        }
        if (failure.getCode() != ErrorCode.MAILBOX_NOT_FOUND) {
            throw new PostriderException(failure.getCode(), "cannot follow '" + mailbox + "': " + failure.getMessage());
        }
        tails.remove(mailbox);
        err.println(Output.escapeControlCharacters(mailbox) + " was deleted");
    }
}
