package io.postrider.core.context;

/**
 * Tuning values of the replays that a shard's leader runs. See journal/design/replay.md.
 *
 * @param windowBytes the events that one group gets at a time
 * @param cohortBytes the windows that are read together, which share the decompression of blocks. A small heap lowers it.
 * @param runningBytes the windows that handlers work on at a time, which bounds the delay of the event loop
 * @param retryDelayMs the time after which a range that was unreachable is read again
 */
public record ReplaySettings(int windowBytes, int cohortBytes, int runningBytes, int retryDelayMs) {
    public static final ReplaySettings DEFAULT = new ReplaySettings(1 << 20, 16 << 20, 2 << 20, 1000);
}
