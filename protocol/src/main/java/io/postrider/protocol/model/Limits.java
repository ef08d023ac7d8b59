package io.postrider.protocol.model;

/** The limits of a cluster, fixed when its credentials are generated. */
public record Limits(
        int maxMessageBytes,
        int maxNestingDepth,
        int maxNameBytes,
        int maxBriefcaseBytes,
        int handlerTimeoutMs,
        long maxBacklogBytes,
        long maxOutboxBytes,
        int idleChannelMinutes) {
    public static final Limits DEFAULT =
            new Limits(4 << 20, 64, 256, 256 << 20, 1000, 1L << 30, 64L << 20, 7 * 24 * 60);
}
