package io.postrider.core.handler;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compiles groups before a create, attach, replace or move is logged, or before leadership returns to a node. */
public final class CodePreparation {
    private CodePreparation() {}

    /** Reports null, or the first group that cannot run on this node. Without groups it reports inside the call. */
    public static void prepareGroups(
            HandlerEngine engine,
            List<GroupDefinition> groups,
            Slice sampleRecords,
            Consumer<@Nullable Failure> callback) {
        if (groups.isEmpty()) {
            callback.accept(null);
            return;
        }
        engine.prepare(groups.getFirst(), sampleRecords, reason -> {
            if (reason == null) {
                prepareGroups(engine, groups.subList(1, groups.size()), sampleRecords, callback);
            } else {
                callback.accept(new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "group '" + groups.getFirst().name() + "' cannot run: " + reason));
            }
        });
    }
}
