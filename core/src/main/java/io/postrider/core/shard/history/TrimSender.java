package io.postrider.core.shard.history;

import io.postrider.core.shard.history.state.ShardHistory;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Response;
import java.util.HashSet;
import java.util.Set;

/** Delivers the pending trims of a leader's shard, with one call at a time to each other shard. */
final class TrimSender {
    private static final int BATCH_DELAY_MS = 1000;
    private static final int MAX_BATCH_SIZE = 8192;
    private static final int CALL_TIMEOUT_MS = 30_000;

    private final Leadership leadership;
    private final ShardHistory history;
    private final DeferredTask sending;
    private final Set<Integer> calledShardIds = new HashSet<>();

    TrimSender(Leadership leadership) {
        this.leadership = leadership;
        history = leadership.state.history;
        sending = new DeferredTask(leadership, BATCH_DELAY_MS, this::sendBatches);
        history.setTrimListener(sending::request);
        if (!history.getTrimmedShardIds().isEmpty()) {
            sending.request();
        }
    }

    private void sendBatches() {
        for (int shardId : history.getTrimmedShardIds()) {
            if (calledShardIds.add(shardId)) {
                sendBatch(history.listTrims(shardId, MAX_BATCH_SIZE));
            }
        }
    }

    /** A shard that a forced recovery has lost may return, so its trims stay pending. */
    private void sendBatch(ShardHistory.TrimBatch batch) {
        Runnable onEnded = () -> {
            calledShardIds.remove(batch.shardId());
            sending.request();
        };
        HistoryServer.callShard(
                leadership, batch.shardId(), new DataRequest.TrimHistory(batch.trims()), CALL_TIMEOUT_MS, response -> {
                    if (response instanceof Response.Done) {
                        leadership.propose(new Command.ForgetTrims(batch), 0, _ -> onEnded.run());
                    } else {
                        onEnded.run();
                    }
                });
    }
}
