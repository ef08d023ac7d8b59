package io.postrider.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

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
            long completedMoves) {}

    /** A problem of the whole node has an empty {@code mailbox}. */
    public record Problem(Kind kind, String mailbox, String group, String detail) {
        private static final String REFUSAL_PREFIX = "; its sends wait for space in the backlog of '";

        /** Returns the end of the detail of a mailbox whose sends {@code destination} refuses. */
        public static String formatRefusal(String destination) {
            return REFUSAL_PREFIX + destination + "'";
        }

        /** Returns the destination that {@link #formatRefusal} put in the detail. */
        public @Nullable String findRefusingMailbox() {
            int index = kind == Kind.BACKLOG_NEAR_LIMIT ? detail.indexOf(REFUSAL_PREFIX) : -1;
            return index < 0 ? null : detail.substring(index + REFUSAL_PREFIX.length(), detail.length() - 1);
        }
        /** Why a mailbox needs attention. */
        public enum Kind {
            SUSPENDED_GROUP,
            DEAD_LETTERS,
            STALLED_MOVE,
            BACKLOG_NEAR_LIMIT,
            LAGGING_GROUP,
            STUCK_HANDLER
        }
    }

    public record Move(String mailbox, int destinationShardId, String phase, long ageMs) {}

    /** A rate estimated from samples of the last seconds. */
    public record HotMailbox(String mailbox, double messagesPerSecond) {}
}
