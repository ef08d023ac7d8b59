package io.postrider.routing.admin;

import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.cluster.ShardReport.MovedMailbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Counts a moving mailbox once, although the shards report at different times. It is in neither report if it departed before the source's and
 * arrived after the destination's, and in both if the order is the opposite.
 */
final class TransitMerger {
    private record Move(int destinationShardId, long reservationId) {}

    private TransitMerger() {}

    static List<ShardReport> addMailboxesInTransit(List<ShardReport> reports) {
        Map<Integer, Long> lastReservationIds = new HashMap<>();
        Set<Move> reservedMoves = new HashSet<>();
        Set<Move> departedMoves = new HashSet<>();
        Map<Integer, Long> minListedStreamIds = new HashMap<>();
        for (ShardReport report : reports) {
            ShardReport.Transfers transfers = report.transfers();
            lastReservationIds.put(report.shardId(), transfers.lastReservationId());
            transfers.openReservationIds().forEach(id -> reservedMoves.add(new Move(report.shardId(), id)));
            transfers
                    .departures()
                    .forEach(mailbox -> departedMoves.add(new Move(mailbox.otherShardId(), mailbox.reservationId())));
            minListedStreamIds.put(report.shardId(), transfers.listsAllDepartures() ? 0 : transfers.firstStreamId());
        }
        List<ShardReport> merged = new ArrayList<>();
        for (ShardReport report : reports) {
            List<MovedMailbox> missing = report.transfers().departures().stream()
                    .filter(mailbox -> mailbox.reservationId()
                                    > lastReservationIds.getOrDefault(mailbox.otherShardId(), Long.MAX_VALUE)
                            || reservedMoves.contains(new Move(mailbox.otherShardId(), mailbox.reservationId())))
                    .toList();
            List<MovedMailbox> duplicates = report.transfers().arrivals().stream()
                    .filter(mailbox -> mailbox.streamId()
                                    >= minListedStreamIds.getOrDefault(mailbox.otherShardId(), Long.MAX_VALUE)
                            && !departedMoves.contains(new Move(report.shardId(), mailbox.reservationId())))
                    .toList();
            merged.add(correctReport(report, missing, duplicates));
        }
        return merged;
    }

    /** A duplicate may have changed since its arrival, so no total falls below zero. */
    private static ShardReport correctReport(
            ShardReport report, List<MovedMailbox> missing, List<MovedMailbox> duplicates) {
        List<ShardReport.Problem> problems = new ArrayList<>(report.problems());
        List<ShardReport.LaggingMailbox> lagging = new ArrayList<>(report.lagging());
        for (MovedMailbox mailbox : missing) {
            problems.addAll(mailbox.problems());
            lagging.addAll(mailbox.lagging());
        }
        List<Integer> problemCounts = new ArrayList<>();
        for (ShardReport.Problem.Kind kind : ShardReport.Problem.Kind.values()) {
            problemCounts.add((int) correctTotal(
                    report.problemCounts().get(kind.ordinal()),
                    missing,
                    duplicates,
                    mailbox -> countProblems(mailbox, kind)));
        }
        return new ShardReport(
                report.shardId(),
                report.leaderId(),
                (int) correctTotal(report.mailboxCount(), missing, duplicates, _ -> 1),
                correctTotal(report.backlogBytes(), missing, duplicates, MovedMailbox::backlogBytes),
                (int) correctTotal(
                        report.suspendedGroupCount(),
                        missing,
                        duplicates,
                        mailbox -> countProblems(mailbox, ShardReport.Problem.Kind.SUSPENDED_GROUP)),
                correctTotal(report.deadLetterCount(), missing, duplicates, MovedMailbox::deadLetterCount),
                report.moveCount(),
                report.isDiskFull(),
                report.totals(),
                problems,
                report.moves(),
                report.hottest(),
                problemCounts,
                lagging,
                ShardReport.Transfers.NONE);
    }

    private static long correctTotal(
            long total,
            List<MovedMailbox> missing,
            List<MovedMailbox> duplicates,
            ToLongFunction<MovedMailbox> getCount) {
        return Math.max(
                0,
                total
                        + missing.stream().mapToLong(getCount).sum()
                        - duplicates.stream().mapToLong(getCount).sum());
    }

    private static long countProblems(MovedMailbox mailbox, ShardReport.Problem.Kind kind) {
        return mailbox.problems().stream()
                .filter(problem -> problem.kind() == kind)
                .count();
    }
}
