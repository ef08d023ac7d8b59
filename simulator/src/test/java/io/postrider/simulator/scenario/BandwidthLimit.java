package io.postrider.simulator.scenario;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Limits each direction between one machine's first node and each other node, with a queue of any length. */
final class BandwidthLimit implements SimulatedNetwork.FrameFilter {
    long receivedBytes;
    long maxQueueMs;

    private final Scenario scenario;
    private final long nodeId;
    private final int bytesPerMs;
    private final Map<List<Long>, Long> queueEndsMicros = new HashMap<>();

    BandwidthLimit(Scenario scenario, SimulatedMachine machine, int bytesPerMs) {
        this.scenario = scenario;
        this.bytesPerMs = bytesPerMs;
        nodeId = machine.getNodes().getFirst().getInfo().id();
        scenario.cluster.getNetwork().addFilter(this);
    }

    void removeLimit() {
        scenario.cluster.getNetwork().removeFilter(this);
    }

    @Override
    public boolean acceptFrame(Endpoint source, Endpoint destination, FrameType type, Slice frame, Runnable delivery) {
        List<Long> link = List.of(source.getNodeId(), destination.getNodeId());
        if (link.contains(0L) || Collections.frequency(link, nodeId) != 1) {
            return true;
        }
        long nowMicros = scenario.scheduler.getNowNanos() / 1000;
        long endMicros =
                Math.max(nowMicros, queueEndsMicros.getOrDefault(link, 0L)) + 1000L * frame.length() / bytesPerMs;
        queueEndsMicros.put(link, endMicros);
        receivedBytes += destination.getNodeId() == nodeId ? frame.length() : 0;
        maxQueueMs = Math.max(maxQueueMs, (endMicros - nowMicros) / 1000);
        scenario.scheduler.scheduleMicros(endMicros - nowMicros, delivery);
        return false;
    }
}
