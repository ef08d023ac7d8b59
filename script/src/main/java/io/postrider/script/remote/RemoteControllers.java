package io.postrider.script.remote;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.Values;
import io.postrider.script.definition.SourceMap;
import io.postrider.script.worker.FailureText;
import io.postrider.script.worker.RecentCache;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs each controller as a group. A call is a message whose sender names the hook, and a refusal is a log line. */
final class RemoteControllers implements ControllerEvaluator {
    /** Marks the code of a controller. The JavaScript code of a group has no class name. */
    static final String CLASS_NAME = "controller";

    private final RemoteWorker worker;
    private final CodePreparer preparer;
    private final IntSupplier timeoutMs;
    private final RecentCache<String, GroupDefinition> definitionsBySource = new RecentCache<>(64);

    RemoteControllers(RemoteWorker worker, CodePreparer preparer, IntSupplier timeoutMs) {
        this.worker = worker;
        this.preparer = preparer;
        this.timeoutMs = timeoutMs;
    }

    static SourceMap createSourceMap(GroupDefinition definition) {
        return definition.code().className().equals(CLASS_NAME)
                ? new SourceMap("controller", "")
                : SourceMap.ofGroup(definition.name(), definition.code().origin());
    }

    @Override
    public void evaluate(List<Call> calls, Consumer<List<@Nullable Failure>> callback) {
        new Evaluation(List.copyOf(calls), callback)
                .prepareSources(
                        calls.stream().map(Call::source).distinct().toList().iterator());
    }

    private GroupDefinition defineController(String source) {
        return definitionsBySource.get(source, () -> {
            GroupCode code = new GroupCode(
                    GroupCode.Language.JAVASCRIPT, source.getBytes(StandardCharsets.UTF_8), CLASS_NAME, 0);
            // A controller has no state that must agree with its constants, so they may read the clock.
            return new GroupDefinition(
                    CLASS_NAME,
                    code.computeHash(),
                    code,
                    null,
                    GroupSpec.ErrorPolicy.SUSPEND,
                    timeoutMs.getAsInt(),
                    System.currentTimeMillis(),
                    0);
        });
    }

    private final class Evaluation {
        private final List<Call> calls;
        private final Consumer<List<@Nullable Failure>> callback;
        private final List<@Nullable Failure> reasons;
        private final Set<Integer> pendingIndexes = new LinkedHashSet<>();
        private int lostBatchCount;

        Evaluation(List<Call> calls, Consumer<List<@Nullable Failure>> callback) {
            this.calls = calls;
            this.callback = callback;
            reasons = new ArrayList<>(Collections.nCopies(calls.size(), null));
            IntStream.range(0, calls.size()).forEach(pendingIndexes::add);
        }

        void prepareSources(Iterator<String> sources) {
            if (!sources.hasNext()) {
                runPendingCalls();
                return;
            }
            String source = sources.next();
            preparer.prepareCode(defineController(source), false, refusal -> {
                if (HandlerEngine.WORKER_UNAVAILABLE.equals(refusal)) {
                    abandonCalls();
                    return;
                }
                if (refusal != null) {
                    failCalls(call -> call.source().equals(source), refusal.message());
                }
                prepareSources(sources);
            });
        }

        private void runPendingCalls() {
            List<Integer> indexes = List.copyOf(pendingIndexes);
            WorkBatch batch = new WorkBatch();
            indexes.forEach(index -> addCall(batch, calls.get(index)));
            worker.submit(batch, () -> {
                batch.results.forEach(result -> recordResult(indexes.get(result.taskIndex()), result));
                if (pendingIndexes.size() == indexes.size() && ++lostBatchCount == CodePreparer.MAX_ATTEMPT_COUNT) {
                    abandonCalls();
                } else if (pendingIndexes.isEmpty()) {
                    callback.accept(reasons);
                } else {
                    runPendingCalls();
                }
            });
        }

        private void abandonCalls() {
            pendingIndexes.forEach(index -> reasons.set(index, HandlerEngine.WORKER_UNAVAILABLE));
            callback.accept(reasons);
        }

        private void vetoCall(int index, String reason) {
            reasons.set(index, new Failure(ErrorCode.VETOED, reason));
        }

        private void addCall(WorkBatch batch, Call call) {
            WorkBatch.Task task = batch.addTask();
            task.slot = batch.loads.size();
            task.runCount = 1;
            task.mustCommit = true;
            task.recordPosition = batch.records.getSize();
            // Crashes are counted by mailbox name, so each distinct call has its own.
            String mailbox = Integer.toHexString(call.hashCode());
            batch.loads.add(new WorkBatch.Load(task.slot, mailbox, defineController(call.source()), null));
            byte[] hook = call.hook().getBytes(StandardCharsets.UTF_8);
            byte[] request = Values.encode(call.request());
            batch.records.writeInt(EventRecord.HEADER_BYTES + hook.length + request.length);
            batch.records.writeInt(hook.length << Short.SIZE);
            batch.records.reserve(EventRecord.HEADER_BYTES - EventRecord.ACCEPTED_AT_MS);
            batch.records.writeRaw(hook, 0, hook.length);
            batch.records.writeRaw(request, 0, request.length);
        }

        private void recordResult(int index, TaskResult result) {
            Call call = calls.get(index);
            if (result instanceof TaskResult.Committed committed && pendingIndexes.remove(index)) {
                committed
                        .effects()
                        .forEach(effect -> vetoCall(index, FailureText.truncate(((Effect.Log) effect).text())));
            } else if (result instanceof TaskResult.Failed failure && pendingIndexes.remove(index)) {
                String cause = (failure.message() + "\n" + failure.stack()).strip();
                vetoCall(index, call.hook() + " failed: " + cause);
                // A bulk request must not wait for a stopped hook once per mailbox.
                if (failure.message().startsWith("run ")) {
                    failCalls(
                            other -> other.hook().equals(call.hook())
                                    && other.source().equals(call.source()),
                            cause);
                }
            }
        }

        private void failCalls(Predicate<Call> isAffected, String cause) {
            for (int index : List.copyOf(pendingIndexes)) {
                if (isAffected.test(calls.get(index))) {
                    pendingIndexes.remove(index);
                    vetoCall(index, calls.get(index).hook() + " failed: " + cause);
                }
            }
        }
    }
}
