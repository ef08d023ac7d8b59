package io.postrider.simulator.engine;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import org.jspecify.annotations.Nullable;

/** The input of one handler run. {@code message} is null unless the handler is {@code MESSAGE}. {@code location} is {@code node} unless the run is replayed. */
public record Invocation(
        NodeInfo node,
        NodeInfo location,
        String mailbox,
        GroupDefinition definition,
        Handler handler,
        @Nullable ReceivedMessage message,
        String timerName,
        long nowMs,
        Uncertainty uncertainty,
        boolean hasEventTime,
        boolean isReplayed) {}
