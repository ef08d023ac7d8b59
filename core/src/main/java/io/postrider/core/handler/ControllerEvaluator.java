package io.postrider.core.handler;

import io.postrider.protocol.rpc.Failure;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs controller scripts off the event loop. */
public interface ControllerEvaluator {
    /**
     * One call of a controller's hook.
     *
     * @param source a JavaScript object expression; a hook that it lacks allows the request
     * @param hook for example {@code allowMove}
     * @param request the properties of the hook's only argument: strings, or maps of strings
     */
    record Call(String source, String hook, Map<String, Object> request) {}

    /** Reports on the event loop, for each call, null, {@code VETOED} or {@link HandlerEngine#WORKER_UNAVAILABLE}. A failed hook vetoes. */
    void evaluate(List<Call> calls, Consumer<List<@Nullable Failure>> callback);
}
