package io.postrider.protocol.model;

import java.util.List;

/**
 * The state of a data shard as its leader sees it. Totals count from the start of this replica's process.
 *
 * @param problems up to 100 of the mailboxes that make the cluster unhealthy
 * @param moves up to 100 of the moves in progress
 */
public record ShardReport(
        int shardId,
        long leaderId,
        int mailboxCount,
        long backlogBytes,
        int suspendedGroupCount,
        long deadLetterCount,
        int moveCount,
        boolean isDiskFull,
        Totals totals,
        List<Problem> problems,
        List<Move> moves,
        List<HotMailbox> hottest) {
    /** Work done as the leader. */
    public record Totals(
            long acceptedMessages,
            long acceptedBytes,
            long handlerRuns,
            long commits,
            long handlerFailures,
            long completedMoves,
            List<StageLatency> stages) {}

    /**
     * A reason why the cluster is unhealthy.
     *
     * @param mailbox empty for a {@code HEAP_SHORTAGE}
     * @param refusingMailbox the destination whose full backlog has paused the mailbox's handlers, or empty
     */
    public record Problem(Kind kind, String mailbox, String group, String detail, String refusingMailbox) {
        public Problem(Kind kind, String mailbox, String group, String detail) {
            this(kind, mailbox, group, detail, "");
        }
        /** Why a mailbox or its node needs attention. */
        public enum Kind {
            SUSPENDED_GROUP,
            DEAD_LETTERS,
            STALLED_MOVE,
            BACKLOG_NEAR_LIMIT,
            LAGGING_GROUP,
            STUCK_HANDLER,
            HEAP_SHORTAGE
        }
    }

    public record Move(String mailbox, int destinationShardId, String phase, long ageMs) {}

    /** A rate estimated from samples of the last seconds. */
    public record HotMailbox(String mailbox, double messagesPerSecond) {}
}
