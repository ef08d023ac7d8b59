package io.postrider.replication.raft;

import io.postrider.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The lowest round-trip time to each peer of a replica, across terms. It tells a distant peer from a delayed one, and
 * rises slowly so that a lasting change of route becomes normal.
 */
final class BaseRoundTrips {
    static final int UNKNOWN = Integer.MAX_VALUE;

    private static final long NANOS_PER_ADDED_MS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final Map<Long, Sample> lowestSamples = new HashMap<>();

    private record Sample(long roundTripMs, long timeNanos) {}

    BaseRoundTrips(EventLoop loop) {
        this.loop = loop;
    }

    void addSample(long nodeId, long roundTripMs) {
        if (roundTripMs < getRoundTripMs(nodeId)) {
            lowestSamples.put(nodeId, new Sample(Math.max(0, roundTripMs), loop.getNanoTime()));
        }
    }

    int getRoundTripMs(long nodeId) {
        Sample sample = lowestSamples.get(nodeId);
        return sample == null
                ? UNKNOWN
                : (int) (sample.roundTripMs() + (loop.getNanoTime() - sample.timeNanos()) / NANOS_PER_ADDED_MS);
    }
}
