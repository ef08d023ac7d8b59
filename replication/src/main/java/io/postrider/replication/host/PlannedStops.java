package io.postrider.replication.host;

import io.postrider.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** The members of a shard that have announced the end of their process, and have not been heard since. */
final class PlannedStops {
    /** A stopping node repeats its announcement at each tick, so a later message comes from its next process. */
    private static final int MAX_ANNOUNCEMENT_GAP_MS = 1000;

    /** Lets the next process finish its recovery, before which it answers no heartbeat. */
    private static final int RECOVERY_TIMEOUT_MS = 3000;

    private final EventLoop loop;
    private final Map<Long, Stop> stopsByNodeId = new HashMap<>();

    private record Stop(long announcedMs, long expiryMs) {}

    PlannedStops(EventLoop loop) {
        this.loop = loop;
    }

    void onAnnouncement(long nodeId) {
        stopsByNodeId.put(nodeId, new Stop(loop.getMonotonicMs(), Long.MAX_VALUE));
    }

    void onMessage(long nodeId) {
        Stop stop = stopsByNodeId.isEmpty() ? null : stopsByNodeId.get(nodeId);
        if (stop == null) {
            return;
        }
        long nowMs = loop.getMonotonicMs();
        if (nowMs >= stop.expiryMs()) {
            stopsByNodeId.remove(nodeId);
        } else if (stop.expiryMs() == Long.MAX_VALUE && nowMs - stop.announcedMs() > MAX_ANNOUNCEMENT_GAP_MS) {
            stopsByNodeId.put(nodeId, new Stop(stop.announcedMs(), nowMs + RECOVERY_TIMEOUT_MS));
        }
    }

    /** Returns {@code Long.MAX_VALUE} without a valid announcement. */
    long getAgeMs(long nodeId) {
        Stop stop = stopsByNodeId.get(nodeId);
        long nowMs = loop.getMonotonicMs();
        return stop == null || nowMs >= stop.expiryMs() ? Long.MAX_VALUE : nowMs - stop.announcedMs();
    }
}
