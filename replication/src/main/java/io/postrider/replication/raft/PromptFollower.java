package io.postrider.replication.raft;

/**
 * Chooses the follower that gets each entry at once, which costs it several times as much as deferred entries. That is the
 * first to store the latest entry, unless one on a less busy machine is nearly as fast. See journal/design/delegation.md.
 */
final class PromptFollower {
    /** The lateness that is accepted per point of CPU load. */
    private static final int MICROS_PER_PERCENT = 150;

    private long nodeId;
    private int cpuPercent;
    private long firstResponseMicros;

    /** All followers count as prompt until one has responded. */
    boolean includesNode(long followerId) {
        return nodeId == 0 || nodeId == followerId;
    }

    void onFirstResponse(long followerId, int followerPercent, long nowMicros) {
        nodeId = followerId;
        cpuPercent = followerPercent;
        firstResponseMicros = nowMicros;
    }

    /** Records that another voter has stored the latest entry too. */
    void onLaterResponse(long followerId, int followerPercent, long nowMicros) {
        if (nowMicros - firstResponseMicros < (long) (cpuPercent - followerPercent) * MICROS_PER_PERCENT) {
            nodeId = followerId;
            cpuPercent = followerPercent;
        }
    }
}
