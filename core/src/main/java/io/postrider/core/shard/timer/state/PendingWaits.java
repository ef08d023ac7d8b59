package io.postrider.core.shard.timer.state;

import io.postrider.protocol.model.RequestId;
import java.util.List;

/** The timeouts that a leader counts for a mailbox. They travel with it, so that moves do not restart them. Times are on its clock. */
public record PendingWaits(List<OperationWait> operations, List<InputWait> inputs) {
    /** An operation waits for the staged messages before {@code stageEnd}, a result of {@code Mailbox.getStageEnd}. */
    public record OperationWait(RequestId requestId, long startMs, long stageEnd) {}

    /** See {@link InputProgress}. */
    public record InputWait(int channelId, long awaitedMs, long stalledMs) {}
}
