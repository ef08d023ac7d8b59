package io.postrider.routing;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** One operation on one mailbox, repeated through redirects and {@code Pending} results until it has a final result. */
public final class OperationCall extends MailboxTracker implements PendingItem {
    /** About four seconds of retries, after which a forced delete suspects that the mailbox is lost. */
    private static final int REDIRECTS_PER_LOSS_CHECK = 16;

    private final OperationDispatcher dispatcher;
    private final RequestId requestId;
    private final Operation operation;
    private final ClusterAccess.OperationCallback callback;
    private Batcher<?, ?>.@Nullable Entry attempt;
    private Cancellable hintRequest = Cancellable.NONE;
    private long resumeToken;
    private long progress;
    private boolean isResumed;
    private boolean hadTicket;
    private int notHereCount;
    private boolean dispatched;

    /** Whether a transmission may have applied. A deleted mailbox can no longer tell. */
    private boolean mayHaveApplied;

    /** True while the mailbox id comes only from the cache, and may belong to a mailbox deleted before this call. */
    private boolean provisionalId;

    OperationCall(
            OperationDispatcher dispatcher,
            String mailbox,
            long mailboxId,
            RequestId requestId,
            Operation operation,
            ClusterAccess.OperationCallback callback) {
        super(dispatcher.getLocator(), mailbox, mailboxId);
        this.dispatcher = dispatcher;
        this.requestId = requestId;
        this.operation = operation;
        this.callback = callback;
    }

    void startByName() {
        boolean anyId = getMailboxId() == 0;
        if (!mayUseCache(anyId)) {
            lookUpLocation();
        } else if (!tryCachedLocation(anyId)) {
            lookUpLocation();
            hintRequest = dispatcher.getLocator().requestHint(getName(), () -> tryCachedLocation(anyId));
        }
    }

    private boolean tryCachedLocation(boolean anyId) {
        boolean isAdopted = adoptCachedLocation();
        if (isAdopted) {
            provisionalId = anyId;
            onLocated();
        }
        return isAdopted;
    }

    /** A cached id may belong to a mailbox that was deleted before this call or during it, and nobody can tell which. */
    private boolean mayUseCache(boolean anyId) {
        return switch (operation) {
            // These succeed once their mailbox id is gone.
            case Operation.Delete _, Operation.PrepareDeletion _, Operation.ReleaseRoute _ -> false;
            // Moves are frequent and must not wait for the directory, so they accept an unknown outcome instead.
            case Operation.Move _ -> true;
            case Operation.Deduplicated _ -> !anyId;
            default -> true;
        };
    }

    void startAt(MailboxLocation location) {
        provisionalId = false;
        replaceLocation(location);
        onLocated();
    }

    /** Sets the result of {@code GetTicket}. Call it in the task that has created this call. */
    public void setTicket(long ticket) {
        hadTicket = true;
        resumeToken = ticket;
    }

    Operation getOperation() {
        return operation;
    }

    boolean isResumed() {
        return isResumed;
    }

    DataRequest.Item toItem() {
        return new DataRequest.Item(getMailboxId(), requestId, resumeToken);
    }

    void onResult(OperationResult result) {
        cancel();
        switch (result) {
            case OperationResult.NotHere notHere -> {
                if (releasesLostName() && ++notHereCount % REDIRECTS_PER_LOSS_CHECK == 0) {
                    dispatched = true;
                    dispatcher.releaseLostName(getName());
                }
                mayHaveApplied |= notHere.wasLogged();
                followRedirect(notHere.hint());
            }
            case OperationResult.Pending pending -> {
                confirmLocation();
                provisionalId = false;
                mayHaveApplied = true;
                resumeToken = pending.resumeToken();
                isResumed = resumeToken != 0 && !hadTicket;
                boolean advanced = pending.progress() != progress;
                progress = pending.progress();
                onLocated();
                callback.onPending(advanced);
            }

            case OperationResult.Ticket(long ticket)
            when !(operation instanceof Operation.GetTicket) -> {
                confirmLocation();
                // No transmission without a ticket applies.
                dispatched &= hadTicket;
                mayHaveApplied &= hadTicket;
                hadTicket = true;
                resumeToken = ticket;
                callback.onTicket(this::onLocated);
            }
            default -> callback.onResult(getMailboxId(), result);
        }
    }

    @Override
    protected boolean releasesLostName() {
        return operation instanceof Operation.Delete delete && delete.force();
    }

    @Override
    protected @Nullable String getCreationSite() {
        return operation instanceof Operation.OpenChannel open && (getMailboxId() == 0 || provisionalId)
                ? open.sender().site()
                : null;
    }

    @Override
    protected void onLocated() {
        cancel();
        attempt = dispatcher.enqueueCall(this);
    }

    @Override
    protected void onLost(Failure failure, @Nullable MailboxLocation replacement) {
        cancel();
        if (provisionalId && replacement != null) {
            continueAtSuccessor(failure, replacement);
        } else if ((operation instanceof Operation.Delete || operation instanceof Operation.PrepareDeletion)
                && dispatched
                && failure.code() == ErrorCode.MAILBOX_NOT_FOUND) {
            callback.onResult(getMailboxId(), OperationResult.COMPLETED);
        } else if (mayHaveApplied && operation instanceof Operation.Deduplicated) {
            callback.onResult(0, new Failure(failure.code(), failure.message(), true));
        } else {
            callback.onResult(0, failure);
        }
    }

    /** Only an effect, whose session id is negative, acts on whichever mailbox has the name. */
    private void continueAtSuccessor(Failure failure, MailboxLocation successor) {
        if (mayHaveApplied && requestId.sessionId() > 0) {
            String message = failure.message() + "; the call may have applied to the deleted mailbox";
            callback.onResult(0, new Failure(ErrorCode.UNAVAILABLE, message, true));
        } else {
            startAt(successor);
        }
    }

    @Override
    public boolean isInDoubt() {
        return !(operation instanceof Operation.Read) && (dispatched || (attempt != null && attempt.isInDoubt()));
    }

    @Override
    public void cancel() {
        cancelLookup();
        hintRequest.cancel();
        hintRequest = Cancellable.NONE;
        if (attempt != null) {
            dispatched |= attempt.isInDoubt();
            mayHaveApplied |= attempt.hasUnansweredCopy();
            attempt.cancel();

            attempt = null;
        }
    }
}
