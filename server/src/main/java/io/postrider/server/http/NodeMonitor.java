package io.postrider.server.http;

import io.postrider.core.policy.NodeLimits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Principal;
import org.jspecify.annotations.Nullable;

/** What {@code /healthz} and {@code /metrics} read from the node that serves them. Any thread may call it. */
public interface NodeMonitor {
    boolean isServing();

    NodeLimits getLimits();

    /** Returns the Prometheus text format, and may block. */
    byte[] formatMetrics();

    /** Returns null if this node may serve the device {@code principal}. */
    @Nullable
    Failure checkRevocation(Principal principal);
}
