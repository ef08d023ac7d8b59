package io.postrider.core.handler;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compiles groups before a create, attach, replace or move is logged, or before leadership returns to a node. */
public final class CodePreparation {
    private CodePreparation() {}

    /** Reports null, or the first group that cannot run on this node. Without groups it reports inside the call. */
    public static void prepareGroups(
            HandlerEngine engine, List<GroupDefinition> groups, Consumer<@Nullable Failure> callback) {
        prepareEach(groups, (group, onDone) -> engine.prepare(group, onDone), callback);
    }

    /** Like {@link #prepareGroups}, for groups that are attached already. */
    public static void prepareAcceptedGroups(
            HandlerEngine engine, List<GroupDefinition> groups, Consumer<@Nullable Failure> callback) {
        prepareEach(groups, (group, onDone) -> engine.prepareAccepted(group, onDone), callback);
    }

    private static void prepareEach(
            List<GroupDefinition> groups,
            BiConsumer<GroupDefinition, Consumer<@Nullable Failure>> preparer,
            Consumer<@Nullable Failure> callback) {
        if (groups.isEmpty()) {
            callback.accept(null);
            return;
        }
        preparer.accept(groups.getFirst(), failure -> {
            if (failure == null) {
                prepareEach(groups.subList(1, groups.size()), preparer, callback);
            } else if (failure.equals(HandlerEngine.WORKER_UNAVAILABLE)) {
                callback.accept(failure);
            } else {
                callback.accept(new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "group '" + groups.getFirst().name() + "' cannot run: " + failure.message()));
            }
        });
    }
}
