package io.postrider.script.worker;

import io.postrider.core.handler.ControllerEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the hooks of one {@link ControllerEvaluator#evaluate} call. */
final class ControllerJob implements Job {
    private final List<ControllerEvaluator.Call> calls;
    private final Consumer<List<@Nullable String>> callback;
    private final List<@Nullable String> reasons = new ArrayList<>();

    ControllerJob(List<ControllerEvaluator.Call> calls, Consumer<List<@Nullable String>> callback) {
        this.calls = List.copyOf(calls);
        this.callback = callback;
    }

    @Override
    public void run(Workspace workspace) {
        // A hook that was stopped refuses the job's other calls too; a bulk request must not wait once per mailbox.
        Map<List<String>, String> stopReasons = new HashMap<>();
        for (ControllerEvaluator.Call call : calls) {
            List<String> hook = List.of(call.source(), call.hook());
            try {
                reasons.add(stopReasons.containsKey(hook) ? stopReasons.get(hook) : workspace.callController(call));
            } catch (Throwable thrown) {
                Throwable failure = workspace.abortRun(thrown);
                String reason = describeFailure(call, failure);
                reasons.add(reason);
                if (failure instanceof RunStoppedError) {
                    stopReasons.put(hook, reason);
                }
            }
        }
    }

    @Override
    public void recordAbort(Throwable cause) {
        while (reasons.size() < calls.size()) {
            reasons.add(describeFailure(calls.get(reasons.size()), cause));
        }
    }

    @Override
    public void complete() {
        callback.accept(reasons);
    }

    private static String describeFailure(ControllerEvaluator.Call call, Throwable failure) {
        return call.hook() + " failed: " + FailureText.describeFailure(failure);
    }
}
