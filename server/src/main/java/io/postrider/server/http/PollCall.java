package io.postrider.server.http;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.PageFetcher;
import io.postrider.routing.access.Router;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Fetches one page for an HTTP reader. It drops a page for which the node has no memory, and fetches it again later. */
final class PollCall implements PageFetcher.Listener {
    private static final long MIN_WAIT_MS = 20;
    /** The page, the JSON of its bodies as bytes and as text, and the reply. */
    private static final long COPY_COUNT = 5;

    private final Router router;
    private final Call<?> call;
    private final String mailbox;
    private final DataRequest.Fetch request;
    private final ReplyLease lease;
    private final Consumer<DataResponse.Page> onPage;
    private Cancellable fetch = Cancellable.NONE;
    private final CancellableSlot expiry = new CancellableSlot();
    private long mailboxId;
    private long locatedId;
    private int holdMs = DataRequest.Fetch.HOLD_MS;

    PollCall(
            Router router,
            Call<?> call,
            String mailbox,
            DataRequest.Fetch request,
            ReplyLease lease,
            Consumer<DataResponse.Page> onPage) {
        this.router = router;
        this.call = call;
        this.mailbox = mailbox;
        this.request = request;
        mailboxId = request.mailboxId();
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
        fetch = router.getPages().fetchByName(mailbox, mailboxId, this);
    }

    @Override
    public DataRequest.Fetch createRequest(long newLocatedId) {
        locatedId = newLocatedId;
        return new DataRequest.Fetch(
                locatedId,
                request.subscription(),
                request.owner(),
                request.fromOffset(),
                request.creditBytes(),
                holdMs,
                0);
    }

    @Override
    public void onPage(DataResponse.Page page) {
        long byteCount = COPY_COUNT * page.records().length();
        if (byteCount == 0 && (holdMs > 0 || page.status() != DataResponse.Page.Status.EMPTY)) {
            // The name may soon belong to another mailbox, whose offsets differ.
            mailboxId = locatedId;
            fetchPage();
        } else if (byteCount == 0 || lease.tryReserve(byteCount)) {
            onPage.accept(page);
        } else {
            awaitMemory(byteCount);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        call.finish(failure);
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
        holdMs = 0;
        fetch.cancel();
        fetchPage();
    }
}
