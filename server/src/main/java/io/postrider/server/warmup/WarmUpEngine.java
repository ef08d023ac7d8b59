package io.postrider.server.warmup;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits each task with one send and runs no code, so that the warm-up starts no worker process. */
record WarmUpEngine(EventLoop loop, Effect.Send send) implements HandlerEngine, HandlerWorker {
    @Override
    public HandlerWorker openWorker(boolean preemptive) {
        return this;
    }

    @Override
    public void prepare(GroupDefinition definition, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
        loop.execute(() -> callback.accept(null));
    }

    @Override
    public void submit(WorkBatch batch, Runnable onComplete) {
        for (int index = 0; index < batch.getTaskCount(); index++) {
            batch.results.add(new TaskResult.Committed(
                    index, batch.getTask(index).runCount, new BriefcaseChange.Whole(send.body()), List.of(send)));
        }
        loop.execute(onComplete);
    }

    @Override
    public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
        loop.execute(onComplete);
    }

    @Override
    public void close() {}
}
