package io.postrider.script.worker;

import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.Handler;

/** Checks a definition before a mailbox depends on it. */
public final class PrepareJob implements Job {
    private final WorkBatch batch;
    private final WorkBatch.Load load;
    private final Runnable onComplete;

    /** {@code batch} has one load, and gets a result only if the code is refused. The handler of its task is {@code ATTACH} for new code. */
    public PrepareJob(WorkBatch batch, Runnable onComplete) {
        this.batch = batch;
        this.onComplete = onComplete;
        load = batch.loads.getFirst();
    }

    @Override
    public void run(Workspace workspace) {
        try {
            workspace.loadGroup(new WorkBatch.Load(load.slot(), "", load.definition(), null));
            if (batch.getTask(0).handler == Handler.ATTACH) {
                workspace.checkInitializers(load.definition());
            }
        } catch (Throwable thrown) {
            workspace.unloadGroup(load.slot());
            Throwable failure = workspace.abortRun(thrown);
            recordFailure(failure, workspace.formatStack(failure, load.definition()));
        }
        workspace.unloadGroup(load.slot());
    }

    @Override
    public void recordAbort(Throwable cause) {
        recordFailure(cause, "");
    }

    @Override
    public void complete() {
        onComplete.run();
    }

    private void recordFailure(Throwable failure, String stack) {
        batch.results.add(new TaskResult.Failed(0, 0, FailureText.describeFailure(failure), stack));
    }
}
