package io.postrider.core.shard;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.rpc.Failure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compiles the groups of an attach, replace or move before the request is logged. */
final class CodePreparation {
    private CodePreparation() {}

    /** Reports null, or the first group that cannot run on this node. Reports nothing if the term ends first. */
    static void prepareGroups(
            Leadership leadership, List<GroupSpec> groups, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
        if (leadership.hasEnded()) {
            return;
        }
        if (groups.isEmpty()) {
            callback.accept(null);
            return;
        }
        GroupDefinition definition =
                leadership.state.interner.define(groups.getFirst(), null, leadership.context.getLimits());
        leadership.context.engine().prepare(definition, sampleRecords, reason -> {
            if (reason == null) {
                prepareGroups(leadership, groups.subList(1, groups.size()), sampleRecords, callback);
            } else if (!leadership.hasEnded()) {
                callback.accept(new Failure(
                        ErrorCode.INVALID_ARGUMENT, "group '" + definition.name() + "' cannot run: " + reason));
            }
        });
    }
}
