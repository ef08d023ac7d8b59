package io.postrider.core.mailbox;

import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;

/** An accepted move request. It travels with the mailbox until its turn comes. */
public record PendingMove(RequestId requestId, Operation.Move move) {
    public boolean isSatisfiedBy(int shardId) {
        return move.acceptsShard(shardId);
    }
}
