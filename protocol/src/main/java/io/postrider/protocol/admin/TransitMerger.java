package io.postrider.protocol.admin;

import io.postrider.protocol.cluster.ShardReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Counts a mailbox at its source if it departed before the source's report and arrived after the destination's. */
final class TransitMerger {
    private TransitMerger() {}

    static List<ShardReport> addMailboxesInTransit(List<ShardReport> reports) {
        Map<Integer, Predicate<ShardReport.DepartedMailbox>> transitChecks = new HashMap<>();
        for (ShardReport report : reports) {
            Set<Long> openIds = new HashSet<>(report.transfers().openReservationIds());
            transitChecks.put(
                    report.shardId(),
                    mailbox -> mailbox.reservationId() > report.transfers().lastReservationId()
                            || openIds.contains(mailbox.reservationId()));
        }
        List<ShardReport> merged = new ArrayList<>();
        for (ShardReport report : reports) {
            List<ShardReport.DepartedMailbox> mailboxes = report.transfers().departures().stream()
                    .filter(mailbox -> transitChecks
                            .getOrDefault(mailbox.destinationShardId(), _ -> false)
                            .test(mailbox))
                    .toList();
            merged.add(addMailboxes(report, mailboxes));
        }
        return merged;
    }

    private static ShardReport addMailboxes(ShardReport report, List<ShardReport.DepartedMailbox> mailboxes) {
        List<ShardReport.Problem> problems = new ArrayList<>(report.problems());
        List<Integer> problemCounts = new ArrayList<>(report.problemCounts());
        int suspendedCount = report.suspendedGroupCount();
        long deadLetterCount = report.deadLetterCount();
        for (ShardReport.DepartedMailbox mailbox : mailboxes) {
            deadLetterCount += mailbox.deadLetterCount();
            for (ShardReport.Problem problem : mailbox.problems()) {
                int kindIndex = problem.kind().ordinal();
                problems.add(problem);
                problemCounts.set(kindIndex, problemCounts.get(kindIndex) + 1);
                suspendedCount += problem.kind() == ShardReport.Problem.Kind.SUSPENDED_GROUP ? 1 : 0;
            }
        }
        return new ShardReport(
                report.shardId(),
                report.leaderId(),
                report.mailboxCount() + mailboxes.size(),
                report.backlogBytes(),
                suspendedCount,
                deadLetterCount,
                report.moveCount(),
                report.isDiskFull(),
                report.totals(),
                problems,
                report.moves(),
                report.hottest(),
                problemCounts,
                report.lagging(),
                ShardReport.Transfers.NONE);
    }
}
