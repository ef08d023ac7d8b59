package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.worker.FailureText;
import io.postrider.script.worker.RecentCache;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks JavaScript code for one event loop, by a static analysis and then by evaluating it in the worker process. */
final class CodePreparer {
    /** How often a run is repeated whose isolate was lost for another reason. */
    static final int MAX_ATTEMPT_COUNT = 10;

    static final String UNAVAILABLE = "the handler worker process is not available; see the node's log";

    private final RemoteWorker worker;
    private final Executor loop;
    private final Executor analysisExecutor;
    private final RecentCache<String, Boolean> acceptedCodeHashes;
    private final Map<String, List<Consumer<@Nullable String>>> callbacksByCodeHash = new HashMap<>();

    CodePreparer(
            RemoteWorker worker,
            Executor loop,
            Executor analysisExecutor,
            RecentCache<String, Boolean> acceptedCodeHashes) {
        this.worker = worker;
        this.loop = loop;
        this.analysisExecutor = analysisExecutor;
        this.acceptedCodeHashes = acceptedCodeHashes;
    }

    /** Reports null, or the reason why the code cannot run. */
    void prepareCode(GroupDefinition definition, Consumer<@Nullable String> callback) {
        if (acceptedCodeHashes.find(definition.codeHash()) != null) {
            loop.execute(() -> callback.accept(null));
            return;
        }
        List<Consumer<@Nullable String>> callbacks =
                callbacksByCodeHash.computeIfAbsent(definition.codeHash(), _ -> new ArrayList<>());
        callbacks.add(callback);
        if (callbacks.size() == 1) {
            analysisExecutor.execute(() -> analyzeCode(definition));
        }
    }

    private void analyzeCode(GroupDefinition definition) {
        try {
            DefinitionChecker.checkSource(
                    DefinitionChecker.normalizeText(new String(definition.code().content(), StandardCharsets.UTF_8)),
                    RemoteControllers.createSourceMap(definition));
            loop.execute(() -> evaluateCode(definition, 1));
        } catch (RuntimeException | StackOverflowError refusal) {
            loop.execute(() -> reportOutcome(definition, FailureText.describeFailure(refusal)));
        }
    }

    private void evaluateCode(GroupDefinition definition, int attemptNumber) {
        WorkBatch batch = RemoteWorker.createEvaluation(definition);
        worker.submit(batch, () -> {
            if (batch.results.isEmpty()) {
                acceptedCodeHashes.put(definition.codeHash(), true);
                reportOutcome(definition, null);
            } else if (batch.results.getFirst() instanceof TaskResult.Failed failure) {
                reportOutcome(definition, StackTraces.prependLocation(failure.stack(), failure.message()));
            } else if (attemptNumber < MAX_ATTEMPT_COUNT) {
                evaluateCode(definition, attemptNumber + 1);
            } else {
                reportOutcome(definition, UNAVAILABLE);
            }
        });
    }

    private void reportOutcome(GroupDefinition definition, @Nullable String refusal) {
        Objects.requireNonNull(callbacksByCodeHash.remove(definition.codeHash()))
                .forEach(callback -> callback.accept(refusal));
        if (callbacksByCodeHash.isEmpty()) {
            // A node that only checks code then keeps no worker process.
            worker.close();
        }
    }
}
