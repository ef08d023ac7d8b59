package io.postrider.protocol.cluster;

import java.util.List;

/**
 * The state of a data shard as its leader sees it. Totals count from the start of this replica's process.
 *
 * @param problems up to 100 of each kind
 * @param problemCounts all problems, by the ordinal of their kind
 * @param lagging the ten mailboxes with the oldest unhandled events, if those are at least a second old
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
        List<HotMailbox> hottest,
        List<Integer> problemCounts,
        List<LaggingMailbox> lagging,
        Transfers transfers) {

    /**
     * Shows, together with another shard's report, which mailboxes are in neither or in both.
     *
     * @param listsAllDepartures false for a new leader, which does not know the recent departures of its predecessor
     * @param firstStreamId the lowest stream id of this leader's copies. It lists their departures in any case.
     */
    public record Transfers(
            List<MovedMailbox> departures,
            List<MovedMailbox> arrivals,
            boolean listsAllDepartures,
            long firstStreamId,
            long lastReservationId,
            List<Long> openReservationIds) {
        public static final Transfers NONE = new Transfers(List.of(), List.of(), false, 0, 0, List.of());
    }

    /** A mailbox as it was at its recent departure for {@code otherShardId}, or its arrival from there by the copy with {@code streamId}. */
    public record MovedMailbox(
            int otherShardId,
            long reservationId,
            long streamId,
            long backlogBytes,
            int deadLetterCount,
            List<Problem> problems,
            List<LaggingMailbox> lagging) {}

    /** Work done as the leader. */
    public record Totals(
            long acceptedMessages,
            long acceptedBytes,
            long handlerRuns,
            long commits,
            long handlerFailures,
            long completedMoves,
            List<StageLatency> stages,
            long handlerTimeMs) {}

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
            HEAP_SHORTAGE,
            HEAP_PAUSE,
            FAILING_GROUP,
            LAGGING_OUTBOX,
            STALLED_SUBSCRIPTION,
            WAITING_MESSAGES,
            /** An overdue timer or waiting messages in a mailbox with supplied times, which only a device can end. */
            AWAITED_UPLOAD
        }
    }

    public record Move(String mailbox, int destinationShardId, String phase, long ageMs) {}

    /** The group of a mailbox that has its oldest unhandled event, or {@code subscription 'NAME'} for a stalled one. */
    public record LaggingMailbox(
            String mailbox, String group, long oldestUnhandledAgeMs, long backlog, boolean suspended) {}

    /** The rate in the last complete window of 10 s. */
    public record HotMailbox(String mailbox, double messagesPerSecond) {}
}
