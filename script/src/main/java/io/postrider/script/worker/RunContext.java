package io.postrider.script.worker;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.Uncertainty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a language runtime needs to know about the current run of its thread. */
public final class RunContext {
    private final RunMonitor monitor;
    private final EffectBuffer effects;
    private @Nullable NodeInfo location;
    private long nowMs;
    private Uncertainty uncertainty = Uncertainty.NONE;

    RunContext(RunMonitor monitor, Limits limits) {
        this.monitor = monitor;
        effects = new EffectBuffer(limits);
    }

    public RunMonitor getMonitor() {
        return monitor;
    }

    public EffectBuffer getEffects() {
        return effects;
    }

    public NodeInfo getLocation() {
        return Objects.requireNonNull(location);
    }

    public long getNowMs() {
        return nowMs;
    }

    public Uncertainty getUncertainty() {
        return uncertainty;
    }

    void setUncertainty(Uncertainty uncertainty) {
        this.uncertainty = uncertainty;
    }

    void setLocation(NodeInfo location) {
        this.location = location;
    }

    void setNowMs(long nowMs) {
        this.nowMs = nowMs;
    }
}
