package io.postrider.protocol.client;

import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Completes a {@code readLog} call. An empty result always rests on an answer from the mailbox. */
final class LogPoll implements ClusterAccess.OperationCallback {
    private final Call<List<LogLine>> call;
    private final long waitMs;
    private final long startedAtNs;

    LogPoll(Call<List<LogLine>> call, long waitMs) {
        this.call = call;
        this.waitMs = waitMs;
        startedAtNs = call.getLoop().getNanoTime();
    }

    @Override
    public void onResult(long mailboxId, OperationResult result) {
        if (result instanceof OperationResult.LogLines page) {
            call.complete(page.lines());
        } else {
            call.finish((Failure) result);
        }
    }

    @Override
    public void onPending(boolean advanced) {
        call.recordProgress();
        if (TimeUnit.NANOSECONDS.toMillis(call.getLoop().getNanoTime() - startedAtNs) >= waitMs) {
            call.complete(List.of());
        }
    }
}
