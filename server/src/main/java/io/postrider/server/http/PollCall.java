package io.postrider.server.http;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.access.Router;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Fetches one page for an HTTP reader. It drops a page for which the node has no memory, and fetches it again later. */
final class PollCall {
    private static final long MIN_WAIT_MS = 20;
    /** The page, the JSON of its bodies as bytes and as text, and the reply. */
    private static final long COPY_COUNT = 5;

    private final Router router;
    private final Call<?> call;
    private final String mailbox;
    private final long mailboxId;
    private final ReplyLease lease;
    private final Consumer<OperationResult.Messages> onPage;
    private Cancellable fetch = Cancellable.NONE;
    private final CancellableSlot expiry = new CancellableSlot();
    private Operation.Poll poll;

    PollCall(
            Router router,
            Call<?> call,
            String mailbox,
            long mailboxId,
            Operation.Poll poll,
            ReplyLease lease,
            Consumer<OperationResult.Messages> onPage) {
        this.router = router;
        this.call = call;
        this.mailbox = mailbox;
        this.mailboxId = mailboxId;
        this.poll = poll;
        this.lease = lease;
        this.onPage = onPage;
    }

    void startPoll(long waitMs) {
        fetchPage();
        expiry.setStep(
                router.getLoop().schedule(Math.max(waitMs, MIN_WAIT_MS), TimeUnit.MILLISECONDS, this::stopWaiting));
        call.setStep(() -> {
            fetch.cancel();
            expiry.cancel();
        });
    }

    private void fetchPage() {
        fetch = router.execute(mailbox, mailboxId, RequestId.NONE, poll, (_, result) -> {
            if (!(result instanceof OperationResult.Messages page)) {
                call.finish((Failure) result);
            } else if (page.records().length() == 0
                    || lease.tryReserve(COPY_COUNT * page.records().length())) {
                onPage.accept(page);
            } else {
                awaitMemory(COPY_COUNT * page.records().length());
            }
        });
    }

    private void awaitMemory(long byteCount) {
        if (lease.tryReserve(byteCount)) {
            fetchPage();
        } else {
            fetch = router.getLoop()
                    .schedule(ReplyLease.RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> awaitMemory(byteCount));
        }
    }

    /** Only the mailbox may report an empty page, so that an unreachable or moving one does not look idle. */
    private void stopWaiting() {
        poll = new Operation.Poll(
                poll.name(), poll.fromOffset(), poll.maxBytes(), Operation.Poll.NO_HOLD, poll.owner());
        fetch.cancel();
        fetchPage();
    }
}
