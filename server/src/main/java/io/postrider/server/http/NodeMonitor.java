package io.postrider.server.http;

/** What {@code /healthz} and {@code /metrics} read from the node that serves them. Any thread may call it. */
public interface NodeMonitor {
    boolean isServing();

    /** Returns the Prometheus text format, and may block. */
    byte[] formatMetrics();
}
