package io.postrider.server.http;

import io.postrider.protocol.access.Router;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.CancellableSlot;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Fetches one page for an HTTP reader. It drops a page for which the node has no memory, and fetches it again later. */
final class PollCall {
    private static final long MIN_WAIT_MS = 20;
    private static final long RETRY_DELAY_MS = 20;
    private static final long DELAYED_EXPIRY_MS = 1000;
    /** The page, the JSON of its bodies as bytes and as text, and the reply. */
    private static final long COPY_COUNT = 5;

    private final Router router;
    private final Call<?> call;
    private final String mailbox;
    private final long mailboxId;
    private final Operation poll;
    private final ReplyLease lease;
    private final Consumer<OperationResult.Messages> onPage;
    private final CancellableSlot fetch = new CancellableSlot();
    private final CancellableSlot expiry = new CancellableSlot();
    private boolean isPageDelayed;

    PollCall(
            Router router,
            Call<?> call,
            String mailbox,
            long mailboxId,
            Operation poll,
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

    void startPoll(long fromOffset, long waitMs) {
        fetchPage();
        scheduleExpiry(fromOffset, Math.max(waitMs, MIN_WAIT_MS));
        call.setStep(() -> {
            fetch.cancel();
            expiry.cancel();
        });
    }

    private void fetchPage() {
        fetch.setStep(router.execute(mailbox, mailboxId, RequestId.NONE, poll, new ClusterAccess.OperationCallback() {
            @Override
            public void onResult(long answeringId, OperationResult result) {
                if (!(result instanceof OperationResult.Messages page)) {
                    call.finish((Failure) result);
                } else if (lease.tryReserve(COPY_COUNT * page.records().length())) {
                    onPage.accept(page);
                } else {
                    awaitMemory(COPY_COUNT * page.records().length());
                }
            }

            @Override
            public void onPending(boolean advanced) {
                isPageDelayed = advanced;
            }
        }));
    }

    private void awaitMemory(long byteCount) {
        isPageDelayed = true;
        if (lease.tryReserve(byteCount)) {
            fetchPage();
        } else {
            fetch.setStep(
                    router.getLoop().schedule(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> awaitMemory(byteCount)));
        }
    }

    /** An empty page needs an answer from the mailbox, so that an unreachable mailbox does not look idle. */
    private void scheduleExpiry(long fromOffset, long delayMs) {
        ClusterAccess.OperationCallback onLocated = (_, result) -> {
            if (result instanceof Failure failure) {
                call.finish(failure);
            } else if (isPageDelayed) {
                scheduleExpiry(fromOffset, DELAYED_EXPIRY_MS);
            } else {
                onPage.accept(new OperationResult.Messages(fromOffset, Slice.EMPTY));
            }
        };
        Runnable locate = () ->
                expiry.setStep(router.execute(mailbox, mailboxId, RequestId.NONE, new Operation.Locate(), onLocated));
        expiry.setStep(router.getLoop().schedule(delayMs, TimeUnit.MILLISECONDS, locate));
    }
}
