package io.postrider.core.shard.warmup;

import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Does what would otherwise delay the first outputs of mailboxes that this node is about to own, by a move or with a shard's
 * leadership: connects to the mailboxes to which their groups send, and loads and warms their code. See
 * journal/design/warm-nodes.md.
 */
public final class WarmUp implements Cancellable {
    /** A lookup and a call on two new connections take six round trips, which may cross a WAN link. */
    private static final long TIMEOUT_MS = 1500;

    private final List<Cancellable> steps = new ArrayList<>();
    private final Runnable onDone;
    private int openStepCount;

    private WarmUp(int stepCount, Runnable onDone) {
        this.onDone = onDone;
        openStepCount = stepCount;
    }

    /**
     * Runs {@code onDone} later on the loop, at the latest after {@link #TIMEOUT_MS}.
     *
     * @param codeLoader evaluates the code in the worker that will run it, and then runs its argument
     */
    public static Cancellable start(
            ShardContext context,
            List<String> destinations,
            Consumer<Runnable> codeLoader,
            List<WarmUpTask> tasks,
            Runnable onDone) {
        WarmUp warmUp = new WarmUp(1 + destinations.size(), onDone);
        warmUp.steps.add(context.loop().schedule(TIMEOUT_MS, TimeUnit.MILLISECONDS, warmUp::finish));
        for (String destination : destinations) {
            warmUp.steps.add(context.cluster()
                    .execute(destination, 0, RequestId.NONE, new Operation.Locate(), (_, _) -> warmUp.completeStep()));
        }
        codeLoader.accept(() -> context.engine().warmUpCode(tasks, warmUp::completeStep));
        return warmUp;
    }

    @Override
    public void cancel() {
        openStepCount = -1;
        steps.forEach(Cancellable::cancel);
    }

    private void completeStep() {
        if (--openStepCount == 0) {
            finish();
        }
    }

    private void finish() {
        cancel();
        onDone.run();
    }
}
