package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.state.PendingWaits.OperationWait;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes the operations on one mailbox wait for the messages that were staged when each of them arrived. */
final class OperationWaits {
    /** Bounds the memory of abandoned operations. One that is forgotten starts its wait again. */
    private static final int MAX_COUNT = 64;

    private final Leadership leadership;
    private final Mailbox mailbox;
    private final Map<RequestId, OperationWait> waits = new LinkedHashMap<>();
    private boolean isReleaseProposed;

    OperationWaits(Leadership leadership, Mailbox mailbox, List<OperationWait> inherited) {
        this.leadership = leadership;
        this.mailbox = mailbox;
        inherited.forEach(wait -> waits.put(wait.requestId(), wait));
    }

    /** Returns whether {@code operation} must keep waiting. After its timeout, the messages get their offsets with a mark. */
    boolean blocksOperation(Operation operation, RequestId requestId) {
        long nowMs = leadership.clock.getNowMs() + mailbox.clockOffsetMs;
        OperationWait wait = waits.get(requestId);
        // Reads share one id.
        if (wait == null || (requestId.equals(RequestId.NONE) && mailbox.hasReleasedStage(wait.stageEnd()))) {
            wait = new OperationWait(requestId, nowMs, mailbox.getStageEnd());
            waits.put(requestId, wait);
            if (waits.size() > MAX_COUNT) {
                waits.remove(waits.keySet().iterator().next());
            }
        }
        if (mailbox.hasReleasedStage(wait.stageEnd())) {
            return false;
        }
        if (nowMs - wait.startMs() < leadership.context.settings().time().operationWaitMs()) {
            return true;
        }
        if (StageApplier.getOrder(operation) == StageApplier.Order.PREFERABLY_LAST) {
            return false;
        }
        if (!isReleaseProposed) {
            isReleaseProposed = true;
            leadership.propose(new Command.ReleaseStage(mailbox.id), 0, _ -> isReleaseProposed = false);
        }
        return true;
    }

    /** A hot mailbox stages new messages all the time, so a wait that has ended must not start again either. */
    List<OperationWait> listWaits() {
        return waits.values().stream()
                .filter(wait -> mailbox.requests.find(wait.requestId()) == null)
                .toList();
    }
}
