package io.postrider.script.remote;

import io.postrider.core.heap.ProcessHeap;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.transport.LocalSocket;
import io.postrider.transport.TransportLoop;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps the large result of one connection in its worker process until this node's heap can hold it. */
final class ResultAdmission {
    private static final long RETRY_DELAY_MS = 5;

    /** After these, the earlier results may be those of a shard that cannot commit, so only a full heap justifies waiting. */
    private static final int MAX_RETRY_COUNT = 50;

    private final TransportLoop loop;
    private Cancellable retry = Cancellable.NONE;
    private long reservedBytes;

    ResultAdmission(TransportLoop loop) {
        this.loop = loop;
    }

    void answerRequest(LocalSocket socket, int byteCount) {
        answerRequest(socket, byteCount, 0);
    }

    private void answerRequest(LocalSocket socket, int byteCount, int retryCount) {
        releaseReservation();
        if (!ProcessHeap.BUDGET.tryReserveLargeResult(
                byteCount, retryCount < MAX_RETRY_COUNT ? 0 : ProcessHeap.BUDGET.getResultSpaceBytes())) {
            retry = loop.schedule(
                    RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> answerRequest(socket, byteCount, retryCount + 1));
            return;
        }
        reservedBytes = byteCount;
        long spaceBytes = ProcessHeap.BUDGET.getResultSpaceBytes();
        String refusal = "";
        if (byteCount > spaceBytes) {
            refusal = "the changes and effects of this run have " + byteCount
                    + " bytes; the node's heap has space to commit " + spaceBytes;
            ProcessHeap.BUDGET.recordRefusal(byteCount);
            releaseReservation();
        }
        byte[] reason = refusal.getBytes(StandardCharsets.UTF_8);
        ByteWriter length = new ByteWriter();
        length.writeInt(reason.length);
        socket.send(List.of(length.toSlice(), Slice.of(reason)));
    }

    boolean isWaiting() {
        return retry != Cancellable.NONE;
    }

    /** Also abandons a request that is still waiting. */
    void releaseReservation() {
        retry.cancel();
        retry = Cancellable.NONE;
        if (reservedBytes != 0) {
            ProcessHeap.BUDGET.largeResults.addUsedBytes(-reservedBytes);
            reservedBytes = 0;
        }
    }
}
