package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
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
public final class CodePreparer {
    /** How often a run is repeated whose isolate was lost for another reason. */
    static final int MAX_ATTEMPT_COUNT = 10;

    private final RemoteWorker worker;
    private final Executor loop;
    private final Executor analysisExecutor;
    /** False for code that was only loaded. */
    private final RecentCache<String, Boolean> isAcceptedByCodeHash;

    private final Map<Request, List<Consumer<@Nullable Failure>>> callbacksByRequest = new HashMap<>();

    private record Request(String codeHash, boolean isAttached) {}

    CodePreparer(
            RemoteWorker worker,
            Executor loop,
            Executor analysisExecutor,
            RecentCache<String, Boolean> isAcceptedByCodeHash) {
        this.worker = worker;
        this.loop = loop;
        this.analysisExecutor = analysisExecutor;
        this.isAcceptedByCodeHash = isAcceptedByCodeHash;
    }

    /**
     * Reports null, or the reason why the code cannot run. Code that {@code isAttached} is only loaded, because an earlier
     * release may have accepted what this one refuses.
     */
    public void prepareCode(GroupDefinition definition, boolean isAttached, Consumer<@Nullable Failure> callback) {
        Boolean isAccepted = isAcceptedByCodeHash.find(definition.codeHash());
        if (isAccepted != null && (isAccepted || isAttached)) {
            loop.execute(() -> callback.accept(null));
            return;
        }
        Request request = new Request(definition.codeHash(), isAttached);
        List<Consumer<@Nullable Failure>> callbacks =
                callbacksByRequest.computeIfAbsent(request, _ -> new ArrayList<>());
        callbacks.add(callback);
        if (callbacks.size() == 1 && isAttached) {
            evaluateCode(request, definition);
        } else if (callbacks.size() == 1) {
            analysisExecutor.execute(() -> analyzeCode(request, definition));
        }
    }

    private void analyzeCode(Request request, GroupDefinition definition) {
        try {
            DefinitionChecker.checkSource(
                    DefinitionChecker.normalizeText(new String(definition.code().content(), StandardCharsets.UTF_8)),
                    RemoteControllers.createSourceMap(definition));
            loop.execute(() -> evaluateCode(request, definition));
        } catch (RuntimeException | StackOverflowError refusal) {
            loop.execute(() -> reportOutcome(request, createRefusal(FailureText.describeFailure(refusal))));
        }
    }

    private void evaluateCode(Request request, GroupDefinition definition) {
        worker.evaluateCode(definition, false, result -> {
            if (result == null || (request.isAttached() && result instanceof TaskResult.Failed)) {
                isAcceptedByCodeHash.put(definition.codeHash(), !request.isAttached());
                reportOutcome(request, null);
            } else if (result instanceof TaskResult.Failed failure) {
                reportOutcome(request, createRefusal(StackTraces.prependLocation(failure.stack(), failure.message())));
            } else {
                reportOutcome(request, HandlerEngine.WORKER_UNAVAILABLE);
            }
        });
    }

    private static Failure createRefusal(String reason) {
        return new Failure(ErrorCode.INVALID_ARGUMENT, reason);
    }

    private void reportOutcome(Request request, @Nullable Failure refusal) {
        Objects.requireNonNull(callbacksByRequest.remove(request)).forEach(callback -> callback.accept(refusal));
        if (callbacksByRequest.isEmpty()) {
            // A node that only checks code then keeps no worker process.
            worker.close();
        }
    }
}
