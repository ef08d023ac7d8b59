package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.OperationCall;
import io.postrider.routing.access.Router;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a subscription with one outstanding poll, ahead of its caller. */
final class PollingSubscription extends Subscription {
    private static final int FETCH_BYTES = 1 << 20;
    private static final int TAIL_ACKNOWLEDGE_DELAY_MS = 200;

    /** About five seconds. Polls then wait longer, which saves packets but delays the discovery of a frozen leader. */
    private static final int IDLE_RESPONSE_COUNT = 20;

    /** How long a poll with a shorter timeout may wait for the leader to confirm that there is no message. */
    private static final long CONFIRMATION_TIMEOUT_MS = 1000;

    private static final long MAX_POLL_TIMEOUT_MS = TimeUnit.DAYS.toMillis(365);

    private final Router router;
    private final CallRunner runner;
    private final CallOptions options;
    private final String mailbox;
    private final String name;
    private final boolean temporary;
    private final long startOffset;
    private final Function<MailboxLocation, CompletableFuture<Void>> deleter;
    private final Acknowledger acknowledger;
    private final ArrayDeque<Call<List<Message>>> polls = new ArrayDeque<>();
    private MailboxLocation location;
    private List<Message> messages = new ArrayList<>();
    private int bufferedBytes;
    private long nextOffset;
    private long lastResponseAtNs;
    private int emptyResponseCount;
    private long pendingCount;
    private @Nullable OperationCall fetch;
    private @Nullable Cancellable tailTimer;
    private @Nullable Failure failure;
    private volatile @Nullable CompletableFuture<List<Message>> lastPoll;

    PollingSubscription(
            Router router,
            CallRunner runner,
            CallOptions options,
            DirectoryRequest.NamedLocation source,
            Operation.OpenSubscription opening,
            long nextOffset,
            Function<MailboxLocation, CompletableFuture<Void>> deleter) {
        this.router = router;
        this.runner = runner;
        this.options = options;
        this.nextOffset = nextOffset;
        this.deleter = deleter;
        startOffset = nextOffset;
        mailbox = source.name();
        location = source.location();
        name = opening.name();
        temporary = opening.temporary();
        acknowledger = new Acknowledger(
                (offset, callback) -> executeOperation(new Operation.Acknowledge(opening.name(), offset), callback));
    }

    @Override
    public long getStartOffset() {
        return startOffset;
    }

    @Override
    public CompletableFuture<List<Message>> poll(long timeoutMs) {
        // The next acknowledgement would otherwise discard a page that nobody has read.
        if (lastPoll instanceof CallFuture<List<Message>> previous
                && previous.isAbandoned()
                && !previous.cancel(false)
                && previous.state() == Future.State.SUCCESS
                && !previous.resultNow().isEmpty()) {
            return previous;
        }
        CompletableFuture<List<Message>> result = startPoll(timeoutMs);
        lastPoll = result;
        return result;
    }

    private CompletableFuture<List<Message>> startPoll(long timeoutMs) {
        return runner.runCall("poll", options, call -> {
            call.cancelTimeout();
            Arguments.checkMinimum("timeoutMs", timeoutMs, 0);
            polls.add(call);
            long initialPendingCount = pendingCount;
            CancellableSlot timer = new CancellableSlot();
            timer.setStep(router.getLoop()
                    .schedule(Math.min(timeoutMs, MAX_POLL_TIMEOUT_MS), TimeUnit.MILLISECONDS, () -> {
                        if (timeoutMs < CONFIRMATION_TIMEOUT_MS && pendingCount == initialPendingCount) {
                            timer.setStep(confirmEmpty(call, CONFIRMATION_TIMEOUT_MS - timeoutMs));
                        } else {
                            expirePoll(call);
                        }
                    }));
            call.setStep(() -> {
                timer.cancel();
                polls.remove(call);
            });
            deliverMessages();
        });
    }

    @Override
    public CompletableFuture<Void> acknowledge(long offset) {
        return runner.runCall("acknowledge", options, call -> {
            Arguments.checkMinimum("offset", offset, 0);
            acknowledger.acknowledgeOffset(offset, call::finish);
            call.setAbortHandler(reason -> new PostriderException(reason, true));
        });
    }

    @Override
    public CompletableFuture<Void> close() {
        return temporary ? delete() : stopFetching();
    }

    @Override
    public CompletableFuture<Void> delete() {
        return stopFetching().thenCompose(_ -> deleter.apply(location));
    }

    private CompletableFuture<Void> stopFetching() {
        return runner.runCall("close", options, call -> {
            failure = new Failure(ErrorCode.CANCELLED, "subscription '" + name + "' is closed");
            messages.clear();
            Objects.requireNonNullElse(fetch, Cancellable.NONE).cancel();
            Objects.requireNonNullElse(tailTimer, Cancellable.NONE).cancel();
            deliverMessages();
            acknowledger.awaitIdle(() -> call.complete(null));
        });
    }

    /** Messages and failures are left to the outstanding fetch, which gets them too. */
    private Cancellable confirmEmpty(Call<List<Message>> call, long timeoutMs) {
        Cancellable timer = router.getLoop().schedule(timeoutMs, TimeUnit.MILLISECONDS, () -> expirePoll(call));
        Cancellable query =
                executeOperation(new Operation.Poll(name, nextOffset, 1, Operation.Poll.NO_HOLD), (_, result) -> {
                    if (result instanceof OperationResult.Messages page
                            && page.records().length() == 0) {
                        call.complete(List.of());
                    }
                });
        return () -> {
            timer.cancel();
            query.cancel();
        };
    }

    private void expirePoll(Call<List<Message>> call) {
        long silenceMs = TimeUnit.NANOSECONDS.toMillis(router.getLoop().getNanoTime() - lastResponseAtNs);
        if (silenceMs > Math.max(options.timeoutMs(), CallOptions.DEFAULT.timeoutMs())) {
            String message = "mailbox '" + mailbox + "' has not responded for " + silenceMs + " ms";
            call.abort(new Failure(ErrorCode.TIMEOUT, message));
        } else {
            call.complete(List.of());
        }
    }

    private void deliverMessages() {
        while (!polls.isEmpty() && (!messages.isEmpty() || failure != null)) {
            Call<List<Message>> call = polls.removeFirst();
            if (messages.isEmpty()) {
                call.finish(failure);
            } else if (call.complete(messages)) {
                // A cancelled poll leaves the messages for the next one.
                messages = new ArrayList<>();
                bufferedBytes = 0;
            }
        }
        if (fetch == null && failure == null && bufferedBytes < FETCH_BYTES) {
            lastResponseAtNs = router.getLoop().getNanoTime();
            int longHoldMs = emptyResponseCount < IDLE_RESPONSE_COUNT ? 0 : Operation.Poll.MAX_LONG_HOLD_MS;
            fetch = executeOperation(
                    new Operation.Poll(name, nextOffset, FETCH_BYTES, longHoldMs), new FetchCallback());
        }
    }

    private void bufferMessages(OperationResult.Messages page) {
        ByteReader reader = new ByteReader(page.records());
        while (reader.hasRemaining()) {
            messages.add(Message.readRecord(reader.readLong(), reader));
        }
        bufferedBytes += page.records().length();
        nextOffset = page.nextOffset();
        if (temporary && tailTimer == null) {
            tailTimer = router.getLoop().schedule(TAIL_ACKNOWLEDGE_DELAY_MS, TimeUnit.MILLISECONDS, () -> {
                tailTimer = null;
                acknowledger.acknowledgeOffset(nextOffset - 1, _ -> {});
            });
        }
    }

    private OperationCall executeOperation(Operation operation, ClusterAccess.OperationCallback callback) {
        return router.getOperations().executeAt(mailbox, location, RequestId.NONE, operation, callback);
    }

    private final class FetchCallback implements ClusterAccess.OperationCallback {
        @Override
        public void onResult(long mailboxId, OperationResult result) {
            location = Objects.requireNonNull(fetch).getLocation();
            fetch = null;
            emptyResponseCount = 0;
            if (result instanceof OperationResult.Messages page) {
                bufferMessages(page);
            } else {
                failure = (Failure) result;
            }
            deliverMessages();
        }

        @Override
        public void onPending(boolean advanced) {
            lastResponseAtNs = router.getLoop().getNanoTime();
            pendingCount += advanced ? 0 : 1;
            if (++emptyResponseCount == IDLE_RESPONSE_COUNT) {
                location = Objects.requireNonNull(fetch).getLocation();
                fetch.cancel();
                fetch = null;
                deliverMessages();
            }
        }
    }
}
