package io.postrider.protocol.calls;

import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.OperationCall;
import io.postrider.routing.PendingItem;
import io.postrider.routing.access.Router;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Attempts one action on each of many mailboxes, and reports all results or fails the call with a {@link BulkException}. */
final class BulkRun<R> implements Cancellable {
    /** Bounds the time for which one task delays the loop's sends. */
    private static final int ITEMS_PER_TASK = 4096;

    private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A mailbox keeps the result of a request for 15 minutes, and would take a later retry for a new request. */
    private static final long MAX_UNANSWERED_MINUTES = 12;

    /** Changes nothing, since no subscription has this name, and supersedes the earlier requests of its session. */
    private static final Operation FENCE = new Operation.DeleteSubscription("");

    /** A request groups the items that share an operation instance. */
    private static final Operation GET_TICKET = new Operation.GetTicket();

    private final Router router;
    private final SessionPool sessions;
    private final Call<?> call;
    private final List<Item> items;
    private final Consumer<Map<String, R>> onSucceeded;
    private Function<BulkException, BulkException> exceptionMapper = Function.identity();
    private @Nullable RequestId firstRequestId;
    private Cancellable sharedStep = Cancellable.NONE;
    private Cancellable expiryTimer = Cancellable.NONE;
    private long lastSequence;
    private int doneCount;
    private long lastReportAtNs;
    private boolean cancelled;
    private boolean hasAbandonedRequest;

    BulkRun(
            Router router,
            SessionPool sessions,
            Call<?> call,
            List<SelectedMailbox> mailboxes,
            Consumer<Map<String, R>> onSucceeded) {
        this.router = router;
        this.sessions = sessions;
        this.call = call;
        this.onSucceeded = onSucceeded;
        items = mailboxes.stream().map(Item::new).toList();
    }

    /** Lets a call that consists of several runs describe all its mailboxes in the exception of this one. */
    void setExceptionMapper(Function<BulkException, BulkException> mapper) {
        exceptionMapper = mapper;
    }

    /** Sets work for several items, which is cancelled when the call ends. */
    void setSharedStep(Cancellable step) {
        sharedStep = step;
    }

    /** Calls {@code action} for each item with a valid name. The action must eventually finish its item. */
    void startItems(Consumer<Item> action) {
        call.setStep(this);
        call.setAbortHandler(this::abortItems);
        if (items.isEmpty()) {
            finishRun();
        } else {
            reportProgress();
            startItems(action, 0);
        }
    }

    private void startItems(Consumer<Item> action, int startIndex) {
        int endIndex = Math.min(items.size(), startIndex + ITEMS_PER_TASK);
        Limits limits = router.getTopology().getSnapshot().getLimits();
        for (Item item : items.subList(startIndex, endIndex)) {
            if (cancelled) {
                return;
            }
            try {
                if (item.mailbox.location() == null) {
                    Arguments.checkMailboxName(item.getName(), limits);
                }
                action.accept(item);
            } catch (PostriderException exception) {
                item.fail(exception);
            }
        }
        if (endIndex < items.size()) {
            call.getLoop().execute(() -> startItems(action, endIndex));
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
        sharedStep.cancel();
        expiryTimer.cancel();
        if (doneCount < items.size()) {
            items.forEach(Item::cancelStep);
        }
    }

    private PostriderException abortItems(Failure failure) {
        PostriderException notApplied = new PostriderException(failure, false);
        PostriderException unknown = new PostriderException(failure, true);
        for (Item item : items) {
            if (!item.finished) {
                boolean inDoubt = item.changed || (item.step instanceof PendingItem pending && pending.isInDoubt());
                item.error = inDoubt ? unknown : notApplied;
            }
        }
        return Objects.requireNonNull(createException(collectResults()));
    }

    private void reportProgress() {
        lastReportAtNs = call.getLoop().getNanoTime();
        call.reportProgress(doneCount, items.size());
    }

    private void scheduleExpiry() {
        expiryTimer = call.getLoop().schedule(1, TimeUnit.MINUTES, () -> {
            scheduleExpiry();
            items.forEach(Item::expireRequest);
        });
    }

    private void finishRun() {
        expiryTimer.cancel();
        // The next sequence of a session with an abandoned request belongs to its fence.
        if (firstRequestId != null && !hasAbandonedRequest) {
            sessions.releaseRequestId(new RequestId(firstRequestId.sessionId(), lastSequence));
        }
        Map<String, R> results = collectResults();
        BulkException exception = createException(results);
        if (exception == null) {
            call.setAbortHandler(failure -> new PostriderException(failure, false));
            onSucceeded.accept(results);
        } else {
            call.fail(exception);
        }
    }

    private Map<String, R> collectResults() {
        Map<String, R> results = LinkedHashMap.newLinkedHashMap(doneCount);
        for (Item item : items) {
            if (item.result != null) {
                results.put(item.getName(), item.result);
            }
        }
        return results;
    }

    private @Nullable BulkException createException(Map<String, R> results) {
        Map<String, PostriderException> failed = new LinkedHashMap<>();
        Map<String, PostriderException> unknown = new LinkedHashMap<>();
        Map.Entry<String, PostriderException> example = null;
        for (Item item : items) {
            PostriderException error = item.error;
            if (error != null) {
                (error.getOutcome() == PostriderException.Outcome.UNKNOWN ? unknown : failed)
                        .put(item.getName(), error);
                if (example == null || (example.getValue().isRetryable() && !error.isRetryable())) {
                    example = Map.entry(item.getName(), error);
                }
            }
        }
        if (example == null) {
            return null;
        }
        String summary = items.size() == 1
                ? ""
                : call.getName() + " failed for " + (failed.size() + unknown.size()) + " of " + items.size()
                        + " mailboxes; '" + example.getKey() + "': ";
        PostriderException error = example.getValue();
        return exceptionMapper.apply(
                new BulkException(error.getCode(), summary + error.getMessage(), results, failed, unknown));
    }

    /** The state of the action on one mailbox. */
    final class Item {
        private final SelectedMailbox mailbox;
        private Cancellable step = Cancellable.NONE;
        private @Nullable R result;
        private @Nullable PostriderException error;
        private RequestId unansweredRequestId = RequestId.NONE;
        private long lastAnswerAtNs;
        /** The ticket for the next change, or 0. */
        private long ticket;

        private int requestCount;
        private boolean changed;
        private boolean finished;

        private Item(SelectedMailbox mailbox) {
            this.mailbox = mailbox;
        }

        String getName() {
            return mailbox.name();
        }

        void setStep(Cancellable step) {
            this.step = step;
        }

        /** Runs {@code operation} on the mailbox. A failure finishes the item. */
        void executeOperation(Operation operation, Consumer<OperationResult> onSuccess) {
            attemptOperation(operation, operationResult -> {
                if (operationResult instanceof Failure failure) {
                    fail(failure);
                } else {
                    onSuccess.accept(operationResult);
                }
            });
        }

        /** Runs a deletion. If it finds no mailbox, no abandoned creation of the name applies afterwards. */
        void executeDeletion(Operation.Delete deletion, Consumer<OperationResult> onSuccess) {
            if (mailbox.location() != null) {
                executeOperation(deletion, onSuccess);
                return;
            }
            step = router.getFences().fenceName(getName(), failure -> {
                if (failure == null) {
                    executeOperation(deletion, onSuccess);
                } else {
                    fail(failure);
                }
            });
        }

        /** Records that an attempt changed the mailbox, so that a later failure cannot claim to be not applied. */
        void markChanged() {
            changed = true;
        }

        /** Like {@link #executeOperation}, but also passes a failure to {@code receiver}. */
        void attemptOperation(Operation operation, Consumer<OperationResult> receiver) {
            RequestId abandoned =
                    operation instanceof Operation.Deduplicated ? sessions.findAbandonedRequest(getName()) : null;
            if (abandoned != null) {
                fenceRequest(abandoned, operation, receiver);
                return;
            }
            ClusterAccess.OperationCallback callback = new ClusterAccess.OperationCallback() {
                @Override
                public void onResult(long mailboxId, OperationResult operationResult) {
                    unansweredRequestId = RequestId.NONE;
                    receiver.accept(operationResult);
                }

                @Override
                public void onPending(boolean advanced) {
                    lastAnswerAtNs = call.getLoop().getNanoTime();
                    if (advanced) {
                        call.recordProgress();
                    }
                }
            };
            RequestId id = operation instanceof Operation.Deduplicated ? allocateRequestId() : RequestId.NONE;
            unansweredRequestId = id;
            lastAnswerAtNs = call.getLoop().getNanoTime();
            OperationCall operationCall = startOperation(id, operation, callback);
            if (ticket != 0) {
                operationCall.setTicket(ticket);
                ticket = 0;
            }
            step = operationCall;
        }

        /** Saves the next change its first round trip, and leaves the report of a failure to that change. */
        void prefetchTicket(Runnable onDone) {
            step = startOperation(RequestId.NONE, GET_TICKET, (_, ticketResult) -> {
                ticket = ticketResult instanceof OperationResult.Ticket issued ? issued.ticket() : 0;
                onDone.run();
            });
        }

        private OperationCall startOperation(
                RequestId id, Operation operation, ClusterAccess.OperationCallback callback) {
            MailboxLocation location = mailbox.location();
            return location == null
                    ? router.getOperations().executeByName(getName(), 0, id, operation, callback)
                    : router.getOperations().executeAt(getName(), location, id, operation, callback);
        }

        /** Keeps a late copy of {@code abandoned} from following {@code operation}, and then attempts that. */
        private void fenceRequest(RequestId abandoned, Operation operation, Consumer<OperationResult> receiver) {
            RequestId id = new RequestId(abandoned.sessionId(), abandoned.sequence() + 1);
            step = startOperation(id, FENCE, (_, fenceResult) -> {
                if (fenceResult instanceof Failure failure && failure.code().isRetryable()) {
                    receiver.accept(failure);
                } else {
                    sessions.removeAbandonedRequest(getName(), abandoned);
                    attemptOperation(operation, receiver);
                }
            });
        }

        private boolean hasRequestInDoubt() {
            return !unansweredRequestId.equals(RequestId.NONE)
                    && step instanceof PendingItem pending
                    && pending.isInDoubt();
        }

        private void expireRequest() {
            long elapsedMinutes = TimeUnit.NANOSECONDS.toMinutes(call.getLoop().getNanoTime() - lastAnswerAtNs);
            if (elapsedMinutes >= MAX_UNANSWERED_MINUTES && hasRequestInDoubt()) {
                cancelStep();
                fail(new Failure(
                        ErrorCode.TIMEOUT,
                        "mailbox '" + getName() + "' has not answered for " + elapsedMinutes
                                + " minutes, and a further retry could apply twice"));
            }
        }

        private void cancelStep() {
            if (hasRequestInDoubt()) {
                sessions.addAbandonedRequest(getName(), unansweredRequestId);
                hasAbandonedRequest = true;
                unansweredRequestId = RequestId.NONE;
            }
            step.cancel();
        }

        /** Returns where the last operation found the mailbox. */
        MailboxLocation getLocation() {
            return ((OperationCall) step).getLocation();
        }

        void succeed(R value) {
            result = value;
            finishItem();
        }

        void fail(Failure failure) {
            if (mailbox.optional() && failure.code() == ErrorCode.MAILBOX_NOT_FOUND) {
                finishItem();
            } else {
                fail(changed ? new PostriderException(failure, true) : Call.convertRefusal(failure));
            }
        }

        private void fail(PostriderException exception) {
            error = exception;
            finishItem();
        }

        private RequestId allocateRequestId() {
            if (firstRequestId == null) {
                firstRequestId = sessions.acquireRequestId();
                scheduleExpiry();
            }
            long sequence = firstRequestId.sequence() + requestCount++;
            lastSequence = Math.max(lastSequence, sequence);
            return new RequestId(firstRequestId.sessionId(), sequence);
        }

        private void finishItem() {
            finished = true;
            step = Cancellable.NONE;
            call.recordProgress();
            if (++doneCount == items.size()) {
                reportProgress();
                finishRun();
            } else if (call.getLoop().getNanoTime() - lastReportAtNs >= PROGRESS_INTERVAL_NS) {
                reportProgress();
            }
        }
    }
}
