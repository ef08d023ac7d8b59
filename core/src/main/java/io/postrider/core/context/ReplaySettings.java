package io.postrider.core.context;

/**
 * Tuning values of the replays that a shard's leader runs. See journal/design/replay.md.
 *
 * @param windowBytes the events that one group gets at a time
 * @param cohortBytes the windows that are read together, which share the decompression of blocks. A small heap lowers it.
 * @param idlePercent the part of the machine's CPU time that replays leave idle
 * @param retryDelayMs the time after which a range that was unreachable is read again
 */
public record ReplaySettings(int windowBytes, int cohortBytes, int idlePercent, int retryDelayMs) {
    public static final ReplaySettings DEFAULT = new ReplaySettings(1 << 20, 16 << 20, 30, 1000);
}
