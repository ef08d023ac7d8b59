package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.PageFetcher;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.Producer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a subscription ahead of its caller, from one stream of pages at a time. */
final class StreamingSubscription extends Subscription {
    private static final int CREDIT_BYTES = 1 << 20;
    private static final int TAIL_ACKNOWLEDGE_DELAY_MS = 200;

    /** About five seconds. Streams then wait longer, which saves packets but delays the discovery of a frozen leader. */
    private static final int IDLE_RESPONSE_COUNT = 20;

    /** How long a poll with a shorter timeout may wait for the leader to confirm that there is no message. */
    private static final long CONFIRMATION_TIMEOUT_MS = 1000;

    /** Fetching then stops, so that the cluster's status shows an application that no longer polls. */
    private static final long MAX_UNREAD_MS = 5000;

    private static final long MAX_POLL_TIMEOUT_MS = TimeUnit.DAYS.toMillis(365);

    private final Router router;
    private final CallRunner runner;
    private final ReplyWaits replyWaits;
    private final CallOptions options;
    private final String mailbox;
    private final String name;
    private final boolean temporary;
    private final long mailboxId;
    private final long startOffset;
    private final long openedAtMs;
    private final Function<MailboxLocation, CompletableFuture<Void>> deleter;
    private final Acknowledger acknowledger;
    private final ArrayDeque<Poll> polls = new ArrayDeque<>();
    private final PageHandoff<Message> handoff;
    private MailboxLocation location;
    private List<Message> messages = new ArrayList<>();
    private int bufferedBytes;
    private int lastPageBytes;
    private long firstBufferedAtMs;
    private long nextOffset;
    private long lastResponseAtNs;
    private int emptyResponseCount;
    private PageFetcher.@Nullable Fetch fetch;
    private @Nullable Cancellable tailTimer;
    private @Nullable Failure failure;

    private record Poll(Call<List<Message>> call, Producer poller) {}

    StreamingSubscription(
            Router router,
            CallRunner runner,
            CallOptions options,
            DirectoryRequest.NamedLocation source,
            Operation.OpenSubscription opening,
            long nextOffset,
            Function<MailboxLocation, CompletableFuture<Void>> deleter) {
        this.router = router;
        this.runner = runner;
        replyWaits = runner.replyWaits;
        this.options = options;
        this.nextOffset = nextOffset;
        this.deleter = deleter;
        startOffset = nextOffset;
        openedAtMs = router.getLoop().getMonotonicMs();
        mailbox = source.name();
        location = source.location();
        mailboxId = location.mailboxId();
        name = opening.name();
        temporary = opening.temporary();
        acknowledger = new Acknowledger(this::sendAcknowledgement);
        handoff = new PageHandoff<>(router.getLoop(), this::restoreMessages, this::deliverMessages);
    }

    @Override
    public long getStartOffset() {
        return startOffset;
    }

    @Override
    public long getMailboxId() {
        return mailboxId;
    }

    @Override
    public CompletableFuture<List<Message>> poll(long timeoutMs) {
        Producer poller = router.getSendContext().clock.getProducer();
        return runner.runCall("poll", options, new PollFuture<Message>(), call -> {
            call.cancelTimeout();
            Arguments.checkMinimum("timeoutMs", timeoutMs, 0);
            Poll poll = new Poll(call, poller);
            polls.add(poll);
            handoff.limitWait(timeoutMs);
            replyWaits.startPoll(this, poller);
            CancellableSlot timer = new CancellableSlot();
            timer.setStep(router.getLoop()
                    .schedule(Math.min(timeoutMs, MAX_POLL_TIMEOUT_MS), TimeUnit.MILLISECONDS, () -> {
                        if (timeoutMs < CONFIRMATION_TIMEOUT_MS) {
                            timer.setStep(confirmEmpty(call, CONFIRMATION_TIMEOUT_MS - timeoutMs));
                        } else {
                            expirePoll(call);
                        }
                    }));
            call.setStep(() -> {
                timer.cancel();
                polls.remove(poll);
                replyWaits.endPoll(this);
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
            handoff.forgetLastPage();
            Objects.requireNonNullElse(fetch, Cancellable.NONE).cancel();
            Objects.requireNonNullElse(tailTimer, Cancellable.NONE).cancel();
            deliverMessages();
            acknowledger.awaitIdle(() -> call.complete(null));
        });
    }

    /** Messages and failures are left to the outstanding fetch, which gets them too. */
    private Cancellable confirmEmpty(Call<List<Message>> call, long timeoutMs) {
        Cancellable timer = router.getLoop().schedule(timeoutMs, TimeUnit.MILLISECONDS, () -> expirePoll(call));
        Cancellable query = checkForMessages(isEmpty -> {
            if (isEmpty) {
                call.complete(List.of());
            }
        });
        return () -> {
            timer.cancel();
            query.cancel();
        };
    }

    long getNextOffset() {
        return nextOffset;
    }

    /** Asks the leader, and reports whether it has confirmed that no message is waiting. */
    Cancellable checkForMessages(Consumer<Boolean> callback) {
        return router.getPages().fetchAt(mailbox, location, new PageFetcher.Listener() {
            @Override
            public DataRequest.Fetch createRequest(long mailboxId) {
                return new DataRequest.Fetch(mailboxId, name, "", nextOffset, 1, 0, 0);
            }

            @Override
            public void onPage(DataResponse.Page page) {
                callback.accept(page.status() == DataResponse.Page.Status.EMPTY);
            }

            @Override
            public void onFailure(Failure ignored) {
                callback.accept(false);
            }
        });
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
        while (!polls.isEmpty() && handoff.settleLastPage() && (!messages.isEmpty() || failure != null)) {
            Poll poll = handoff.removeNextPoll(polls);
            Call<List<Message>> call = poll.call();
            replyWaits.recordDelivery(poll.poller(), mailbox, messages);
            if (messages.isEmpty()) {
                call.finish(failure);
            } else if (handoff.deliverPage(call, messages)) {
                // A cancelled poll leaves the messages for the next one.
                messages = new ArrayList<>();
                lastPageBytes = bufferedBytes;
                bufferedBytes = 0;
            }
        }
        boolean isReaderStalled = !temporary
                && !messages.isEmpty()
                && router.getLoop().getMonotonicMs() - firstBufferedAtMs > MAX_UNREAD_MS;
        if (fetch == null && failure == null && bufferedBytes < CREDIT_BYTES && !isReaderStalled) {
            lastResponseAtNs = router.getLoop().getNanoTime();
            fetch = router.getPages().fetchAt(mailbox, location, new StreamListener());
        }
    }

    private void restoreMessages(List<Message> page) {
        messages.addAll(0, page);
        bufferedBytes += lastPageBytes;
    }

    private void bufferMessages(DataResponse.Page page) {
        if (messages.isEmpty()) {
            firstBufferedAtMs = router.getLoop().getMonotonicMs();
        }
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

    private void sendAcknowledgement(long offset, ClusterAccess.OperationCallback callback) {
        router.getOperations()
                .executeAt(mailbox, location, RequestId.NONE, new Operation.Acknowledge(name, offset), callback);
    }

    private final class StreamListener implements PageFetcher.Listener {
        @Override
        public DataRequest.Fetch createRequest(long mailboxId) {
            int holdMs = emptyResponseCount < IDLE_RESPONSE_COUNT
                    ? DataRequest.Fetch.HOLD_MS
                    : DataRequest.Fetch.LONG_HOLD_MS;
            // A stream continues after its reader has closed, so a short-lived reader gets short streams.
            int durationMs = Math.clamp(router.getLoop().getMonotonicMs() - openedAtMs, 0, Integer.MAX_VALUE);
            return new DataRequest.Fetch(mailboxId, name, "", nextOffset, CREDIT_BYTES, holdMs, durationMs);
        }

        @Override
        public void onPage(DataResponse.Page page) {
            location = Objects.requireNonNull(fetch).getLocation();
            lastResponseAtNs = router.getLoop().getNanoTime();
            if (!page.isPartial()) {
                fetch = null;
            }
            if (page.records().length() > 0) {
                emptyResponseCount = 0;
                bufferMessages(page);
            } else if (emptyResponseCount < IDLE_RESPONSE_COUNT) {
                emptyResponseCount++;
            }
            deliverMessages();
        }

        @Override
        public void onFailure(Failure refusal) {
            location = Objects.requireNonNull(fetch).getLocation();
            fetch = null;
            failure = refusal;
            deliverMessages();
        }
    }
}
