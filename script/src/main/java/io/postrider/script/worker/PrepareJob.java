package io.postrider.script.worker;

import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Handler;
import java.util.concurrent.TimeUnit;

/** Checks a definition, and runs sample messages so that its code is warm before a mailbox depends on it. */
public final class PrepareJob implements Job {
    private static final long MAX_WARM_UP_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Enough for the JVM to compile the code. */
    private static final int WARM_UP_RUN_COUNT = 20_000;

    private final WorkBatch batch;
    private final WorkBatch.Load load;
    private final Slice sampleRecords;
    private final NodeInfo location;
    private final Runnable onComplete;
    private volatile boolean isChecked;

    /** {@code batch} has one load, and gets a result only if the code is refused. Its records are the samples. The handler of its task is {@code ATTACH} for new code. */
    public PrepareJob(WorkBatch batch, NodeInfo location, Runnable onComplete) {
        this.batch = batch;
        this.location = location;
        this.onComplete = onComplete;
        load = batch.loads.getFirst();
        sampleRecords = batch.records.toSlice();
    }

    @Override
    public void run(Workspace workspace) {
        try {
            LiveGroup group = workspace.loadGroup(new WorkBatch.Load(load.slot(), "warm-up", load.definition(), null));
            if (batch.getTask(0).handler == Handler.ATTACH) {
                workspace.checkInitializers(load.definition());
            }
            isChecked = true;
            if (sampleRecords.length() > 0) {
                runSamples(workspace.getContext(), group);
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

    /** The samples meet a new briefcase, so their failure says nothing about the mailbox. */
    private void recordFailure(Throwable failure, String stack) {
        if (!isChecked) {
            batch.results.add(new TaskResult.Failed(0, 0, FailureText.describeFailure(failure), stack));
        }
    }

    private void runSamples(RunContext context, LiveGroup group) {
        long deadlineNs = System.nanoTime() + MAX_WARM_UP_NS;
        context.getMonitor().setTimeoutMs((int) TimeUnit.NANOSECONDS.toMillis(MAX_WARM_UP_NS));
        context.setLocation(location);
        context.setNowMs(System.currentTimeMillis());
        group.runEvent(Handler.ATTACH, "");
        int position = 0;
        for (int runIndex = 0; runIndex < WARM_UP_RUN_COUNT; runIndex++) {
            MessageRecord message =
                    new MessageRecord(sampleRecords.array(), sampleRecords.offset() + position, runIndex);
            if (message.isMessage()) {
                group.runMessage(message);
            }
            if (runIndex % 64 == 0) {
                group.commitBriefcase();
                group.releaseBriefcase();
            }
            context.getEffects().takeEffects();
            position = (position + message.getLength()) % sampleRecords.length();
            if (System.nanoTime() - deadlineNs > 0) {
                return;
            }
        }
    }
}
