package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Handler;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a definition, and runs sample messages so that its code is warm before a mailbox depends on it. */
final class PrepareJob implements Job {
    private static final long MAX_WARM_UP_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Enough for the JVM to compile the code. */
    private static final int WARM_UP_RUN_COUNT = 20_000;

    private final GroupDefinition definition;
    private final Slice sampleRecords;
    private final NodeInfo location;
    private final RecentCache<String, Boolean> isWarmByCodeHash;
    private final Consumer<@Nullable String> callback;
    private @Nullable String refusal;

    PrepareJob(
            GroupDefinition definition,
            Slice sampleRecords,
            NodeInfo location,
            RecentCache<String, Boolean> isWarmByCodeHash,
            Consumer<@Nullable String> callback) {
        this.definition = definition;
        this.sampleRecords = sampleRecords;
        this.location = location;
        this.isWarmByCodeHash = isWarmByCodeHash;
        this.callback = callback;
    }

    /** Returns whether an earlier job has done all that this one would do. */
    boolean isRedundant() {
        Boolean isWarm = isWarmByCodeHash.find(definition.codeHash());
        return isWarm != null && (isWarm || sampleRecords.length() == 0);
    }

    @Override
    public void run(Workspace workspace) {
        if (isRedundant()) {
            return;
        }
        LiveGroup group;
        try {
            group = workspace.loadGroup(new WorkBatch.Load(0, "warm-up", definition, null));
        } catch (Throwable thrown) {
            Throwable failure = workspace.abortRun(thrown);
            refusal =
                    (FailureText.describeFailure(failure) + "\n" + workspace.formatStack(failure, definition)).strip();
            return;
        }
        isWarmByCodeHash.put(definition.codeHash(), false);
        if (sampleRecords.length() > 0) {
            try {
                runSamples(workspace.getContext(), group);
            } catch (Throwable thrown) {
                // The samples met a new briefcase, so their failure says nothing about the mailbox.
                group.discardBriefcase();
                workspace.abortRun(thrown);
            }
            isWarmByCodeHash.put(definition.codeHash(), true);
        }
        workspace.unloadGroup(0);
    }

    @Override
    public void recordAbort(Throwable cause) {
        if (isWarmByCodeHash.find(definition.codeHash()) == null) {
            refusal = FailureText.describeFailure(cause);
        } else {
            isWarmByCodeHash.put(definition.codeHash(), true);
        }
    }

    @Override
    public void complete() {
        callback.accept(refusal);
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
