package io.postrider.core.shard.move;

import io.postrider.core.shard.scheduling.HandlerScheduler;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;

/**
 * Does, before a mailbox's reservation, what would otherwise delay its first output here: connects to the mailboxes to
 * which the groups send and, if the mailbox is busy, starts the worker and evaluates the groups' code in it.
 */
final class ArrivalWarmUp {
    static final int MAX_DESTINATIONS = 16;

    /** A lookup and a call on two new connections take six round trips, which may cross a WAN link. */
    private static final long TIMEOUT_MS = 1500;

    private final List<Cancellable> steps = new ArrayList<>();
    private final Runnable onDone;
    private int openStepCount;

    private ArrivalWarmUp(int stepCount, Runnable onDone) {
        this.onDone = onDone;
        openStepCount = stepCount;
    }

    static void start(Leadership leadership, HandlerScheduler scheduler, DataRequest.Reserve request, Runnable onDone) {
        boolean isBusy =
                request.sampleRecords().length() > 0 && !request.groups().isEmpty();
        List<String> destinations = request.destinations().stream()
                .filter(name -> isBusy || !leadership.context.cluster().isConnectedTo(name))
                .toList();
        if (!isBusy && destinations.isEmpty()) {
            onDone.run();
            return;
        }
        ArrivalWarmUp warmUp = new ArrivalWarmUp((isBusy ? 1 : 0) + destinations.size(), onDone);
        warmUp.steps.add(leadership.schedule(TIMEOUT_MS, warmUp::finish));
        if (isBusy) {
            warmUp.steps.add(leadership.track(complete -> {
                scheduler.loadCode(
                        leadership.defineGroups(request.groups()), () -> complete.accept(warmUp::completeStep));
                return Cancellable.NONE;
            }));
        }
        for (String destination : destinations) {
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
