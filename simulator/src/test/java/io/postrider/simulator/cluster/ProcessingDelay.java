package io.postrider.simulator.cluster;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Queues the frames of each node behind the processor time that a one-core machine needs for packets and TLS. */
final class ProcessingDelay implements SimulatedNetwork.FrameFilter {
    private static final long FRAME_MICROS = 600;
    private static final long BYTES_PER_MICROSECOND = 25;
    private static final long HANDSHAKE_MICROS = 10_000;

    private final Scheduler scheduler;
    private final Map<Endpoint, Long> busyUntilMicros = new HashMap<>();
    private final Set<Set<Endpoint>> connections = new HashSet<>();

    ProcessingDelay(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public boolean acceptFrame(Endpoint source, Endpoint destination, FrameType type, Slice frame, Runnable delivery) {
        boolean isNewConnection = connections.add(Set.copyOf(List.of(source, destination)));
        long costMicros =
                FRAME_MICROS + frame.length() / BYTES_PER_MICROSECOND + (isNewConnection ? HANDSHAKE_MICROS : 0);
        addWork(source, costMicros);
        scheduler.scheduleMicros(addWork(destination, costMicros), delivery);
        return false;
    }

    /** Returns the time until the work is done. */
    private long addWork(Endpoint endpoint, long costMicros) {
        long nowMicros = scheduler.getNowNanos() / 1000;
        long endMicros = Math.max(nowMicros, busyUntilMicros.getOrDefault(endpoint, 0L)) + costMicros;
        busyUntilMicros.put(endpoint, endMicros);
        return endMicros - nowMicros;
    }
}
