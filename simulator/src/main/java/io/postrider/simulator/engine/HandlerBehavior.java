package io.postrider.simulator.engine;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.cluster.NodeInfo;
import org.jspecify.annotations.Nullable;

/** The user code of all simulated groups. */
public interface HandlerBehavior {
    /** Only records the run in the briefcase. */
    HandlerBehavior NO_EFFECTS = _ -> {};

    /** Decides what {@code run} does, through its mutators. It need not be deterministic. */
    void executeRun(Run run);

    /** Returns why {@code definition} cannot run on {@code node}, or null. */
    default @Nullable String findCompileError(NodeInfo node, GroupDefinition definition) {
        return null;
    }
}
