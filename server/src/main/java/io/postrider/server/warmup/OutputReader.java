package io.postrider.server.warmup;

import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.PageFetcher;
import io.postrider.routing.access.Router;
import java.util.function.Consumer;

/** Subscribes to the outputs of a {@link SyntheticLoad}, and discards them. */
final class OutputReader implements PageFetcher.Listener {
    private static final String SUBSCRIPTION = "reader";

    /** Small, so that streams of pages end and start often. */
    private static final int CREDIT_BYTES = 4 << 10;

    private static final int STREAM_DURATION_MS = 1000;

    private final Router client;
    private final Consumer<Failure> failureListener;
    private final CancellableSlot call = new CancellableSlot();
    private long nextOffset;

    OutputReader(Router client, Consumer<Failure> failureListener) {
        this.client = client;
        this.failureListener = failureListener;
    }

    void start(Runnable onStarted) {
        Operation open = new Operation.OpenSubscription(SUBSCRIPTION, false, "", "");
        call.setStep(client.execute(SyntheticGroups.OUTPUT_MAILBOX, 0, new RequestId(2, 1), open, (_, _) -> {
            fetchPages();
            onStarted.run();
        }));
    }

    long getNextOffset() {
        return nextOffset;
    }

    void close() {
        call.cancel();
    }

    @Override
    public DataRequest.Fetch createRequest(long mailboxId) {
        return new DataRequest.Fetch(
                mailboxId, SUBSCRIPTION, "", nextOffset, CREDIT_BYTES, DataRequest.Fetch.HOLD_MS, STREAM_DURATION_MS);
    }

    @Override
    public void onPage(DataResponse.Page page) {
        nextOffset = page.nextOffset();
        if (!page.isPartial()) {
            fetchPages();
        }
    }

    @Override
    public void onFailure(Failure failure) {
        failureListener.accept(failure);
    }

    private void fetchPages() {
        call.setStep(client.getPages().fetchByName(SyntheticGroups.OUTPUT_MAILBOX, 0, this));
    }
}
