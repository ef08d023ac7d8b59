package io.postrider.core.shard;

import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;

/**
 * Does for a busy mailbox, before its reservation, what would otherwise delay its first output here: starts the worker,
 * evaluates the groups' code in it, and connects to the mailboxes to which the groups send.
 */
final class ArrivalWarmUp {
    static final int MAX_DESTINATIONS = 16;

    private static final long TIMEOUT_MS = 500;

    private final List<Cancellable> steps = new ArrayList<>();
    private final Runnable onDone;
    private int openStepCount;

    private ArrivalWarmUp(int stepCount, Runnable onDone) {
        this.onDone = onDone;
        openStepCount = stepCount;
    }

    static void start(Leadership leadership, HandlerScheduler scheduler, DataRequest.Reserve request, Runnable onDone) {
        ArrivalWarmUp warmUp = new ArrivalWarmUp(1 + request.destinations().size(), onDone);
        warmUp.steps.add(leadership.schedule(TIMEOUT_MS, warmUp::finish));
        warmUp.steps.add(leadership.track(complete -> {
            scheduler.loadCode(leadership.defineGroups(request.groups()), () -> complete.accept(warmUp::completeStep));
            return Cancellable.NONE;
        }));
        for (String destination : request.destinations()) {
            warmUp.steps.add(leadership.callMailbox(
                    destination, 0, RequestId.NONE, new Operation.Locate(), (_, _) -> warmUp.completeStep()));
        }
    }

    private void completeStep() {
        if (--openStepCount == 0) {
            finish();
        }
    }

    private void finish() {
        steps.forEach(Cancellable::cancel);
        onDone.run();
    }
}
