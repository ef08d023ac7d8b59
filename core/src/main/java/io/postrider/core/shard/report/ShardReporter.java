package io.postrider.core.shard.report;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.core.shard.move.OutgoingMove;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.outbox.RouteSender;
import io.postrider.core.shard.subscription.SubscriptionServer;
import io.postrider.core.shard.term.GrowthControl;
import io.postrider.core.shard.term.HeapPauses;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.RateTracker;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.cluster.ShardReport.Problem;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.rpc.Failure;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Tracks the hottest and the unhealthy mailboxes, so that a report does not visit every mailbox. */
public final class ShardReporter {
    private static final int MAX_LISTED = 100;

    private static final long STALLED_MOVE_MS = 10_000;

    private final Leadership leadership;
    private final MoveDriver moves;
    private final LagScanner lags;
    private final GrowthControl growth;
    private final Long2ObjectLinkedOpenHashMap<Mailbox> suspects = new Long2ObjectLinkedOpenHashMap<>();
    private final RateTracker rates;
    private final OutboxLagTracker outboxLags;
    private final RecentDepartures departures;

    /** The node's limit at the last report. */
    private long maxBacklogCount = Long.MAX_VALUE;

    public ShardReporter(
            Leadership leadership, MoveDriver moves, HandlerScheduler scheduler, SubscriptionServer subscriptions) {
        this.leadership = leadership;
        this.moves = moves;
        lags = new LagScanner(leadership, scheduler, subscriptions);
        growth = leadership.growth;
        rates = leadership.rates;
        outboxLags = new OutboxLagTracker(leadership);
        departures = new RecentDepartures(leadership);
    }

    public void countMessages(Mailbox mailbox, int messageCount) {
        leadership.counters.acceptedMessages += messageCount;
        if (mailbox.inbox.getByteCount() >= getBacklogWarningBytes()) {
            suspects.put(mailbox.id, mailbox);
        }
        rates.countMessages(mailbox, messageCount);
    }

    public void onMailboxAdded(Mailbox mailbox) {
        rates.onMailboxAdded(mailbox);
    }

    public void onMailboxChanged(Mailbox mailbox) {
        outboxLags.onMailboxChanged(mailbox);
        if (isUnhealthy(mailbox)) {
            suspects.put(mailbox.id, mailbox);
        }
    }

    public void onBacklogRefusal(Mailbox mailbox) {
        suspects.put(mailbox.id, mailbox);
    }

    public void onMailboxRemoved(Mailbox mailbox) {
        suspects.remove(mailbox.id);
        rates.onMailboxRemoved(mailbox);
        outboxLags.onMailboxRemoved(mailbox);
    }

    public void onDeparted(Departure departure) {
        departures.addDeparture(
                departure.getKey(),
                summarizeMailbox(
                        departure.mailbox(), departure.getDestination().shardId(), departure.reservationId(), 0));
    }

    public void onArrived(Mailbox mailbox, Reservation.Header reservation) {
        departures.addArrival(
                summarizeMailbox(mailbox, reservation.sourceShardId(), reservation.id(), reservation.streamId()));
    }

    private ShardReport.MovedMailbox summarizeMailbox(
            Mailbox mailbox, int otherShardId, long reservationId, long streamId) {
        ProblemList problems = new ProblemList();
        addProblems(mailbox, problems);
        List<ShardReport.LaggingMailbox> lagging = lags.reportMailbox(mailbox, problems);
        return new ShardReport.MovedMailbox(
                otherShardId,
                reservationId,
                streamId,
                mailbox.inbox.getByteCount(),
                mailbox.getDeadLetters().size(),
                List.copyOf(problems.listed),
                List.copyOf(lagging));
    }

    /** The store also has the copies of mailboxes that other shards serve. */
    private long measureBacklogBytes() {
        ShardState state = leadership.state;
        return state.store.getLiveBytes()
                - Stream.concat(
                                state.departures.values().stream().map(Departure::mailbox),
                                state.reservations.values().stream().map(Reservation::mailbox))
                        .mapToLong(mailbox -> mailbox.inbox.getByteCount())
                        .sum();
    }

    public ShardReport createReport() {
        maxBacklogCount = growth.budget.getMaxBacklogCount(false);
        suspects.values().removeIf(mailbox -> !isUnhealthy(mailbox));
        outboxLags.listLagging().forEach(mailbox -> suspects.put(mailbox.id, mailbox));
        ProblemList problems = new ProblemList();
        Failure shortage = growth.budget.checkSpace();
        if (shortage != null) {
            problems.addProblem(new Problem(
                    Problem.Kind.HEAP_SHORTAGE,
                    "",
                    "",
                    leadership.context.node().getName() + " on "
                            + leadership.context.node().machine() + " refuses new state: " + shortage.message()));
        }
        addHeapPauses(problems);
        int suspendedCount = 0;
        long deadLetterCount = 0;
        for (Mailbox mailbox : suspects.values()) {
            for (Group group : mailbox.groups) {
                suspendedCount += group.error == null ? 0 : 1;
            }
            deadLetterCount += mailbox.getDeadLetters().size();
            addProblems(mailbox, problems);
        }
        List<ShardReport.LaggingMailbox> lagging = lags.reportLags(problems);
        List<OutgoingMove> outgoing = moves.listMoves();
        List<ShardReport.Move> listedMoves = new ArrayList<>();
        for (OutgoingMove move : outgoing.subList(0, Math.min(MAX_LISTED, outgoing.size()))) {
            listedMoves.add(new ShardReport.Move(
                    move.mailbox.name, move.destinationShardId, move.getPhaseName(), move.getElapsedMs()));
            if (move.getIdleMs() > STALLED_MOVE_MS) {
                problems.addProblem(new Problem(
                        Problem.Kind.STALLED_MOVE,
                        move.mailbox.name,
                        "",
                        "shard " + move.destinationShardId + " has not answered for " + move.getIdleMs() + " ms"));
            }
        }
        return new ShardReport(
                leadership.context.shardId(),
                leadership.context.node().id(),
                leadership.state.getMailboxes().size(),
                measureBacklogBytes(),
                suspendedCount,
                deadLetterCount,
                outgoing.size(),
                leadership.log.isDiskFull(),
                leadership.counters.toTotals(),
                problems.listed,
                listedMoves,
                rates.getHottest(),
                problems.listCounts(),
                lagging,
                departures.describeTransfers());
    }

    private void addHeapPauses(ProblemList problems) {
        HeapPauses pauses = leadership.heapPauses;
        for (Group group : pauses.getPausedGroups()) {
            problems.addProblem(Problem.Kind.HEAP_PAUSE, group.mailbox.name, "", () -> pauses.describePause(group));
        }
        leadership
                .messages
                .listRefusingMailboxes()
                .forEach(mailbox -> problems.addProblem(
                        Problem.Kind.HEAP_PAUSE, mailbox.name, "", () -> leadership.messages.describeRefusal(mailbox)));
    }

    private boolean isUnhealthy(Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            if (group.error != null || isFailing(group)) {
                return true;
            }
        }
        return !mailbox.getDeadLetters().isEmpty()
                || mailbox.inbox.getByteCount() >= getBacklogWarningBytes()
                || isBacklogAboveShare(mailbox)
                || growth.hasPausedGroup(mailbox);
    }

    private static boolean isFailing(Group group) {
        return group.failureCount > 0 && group.longRunFailure != null;
    }

    private boolean isBacklogAboveShare(Mailbox mailbox) {
        return mailbox.inbox.getEventCount() > maxBacklogCount;
    }

    private void addProblems(Mailbox mailbox, ProblemList problems) {
        for (Group group : mailbox.groups) {
            if (group.error != null) {
                problems.addProblem(Problem.Kind.SUSPENDED_GROUP, mailbox.name, group.getName(), group.error::message);
            } else if (isFailing(group)) {
                problems.addProblem(
                        Problem.Kind.FAILING_GROUP,
                        mailbox.name,
                        group.getName(),
                        () -> "attempt " + group.failureCount + " of " + Group.MAX_ATTEMPTS + " failed: "
                                + group.longRunFailure);
            }
        }
        List<DeadLetter> letters = mailbox.getDeadLetters();
        if (!letters.isEmpty()) {
            problems.addProblem(
                    Problem.Kind.DEAD_LETTERS,
                    mailbox.name,
                    letters.getLast().group(),
                    () -> letters.size() + " dead letters; the last: "
                            + letters.getLast().error().message());
        }
        if (mailbox.inbox.getByteCount() >= getBacklogWarningBytes()) {
            problems.addProblem(new Problem(
                    Problem.Kind.BACKLOG_NEAR_LIMIT,
                    mailbox.name,
                    "",
                    "the backlog has " + mailbox.inbox.getByteCount() + " bytes; maxBacklogBytes is "
                            + leadership.context.getLimits().maxBacklogBytes()));
        } else if (isBacklogAboveShare(mailbox)) {
            problems.addProblem(new Problem(
                    Problem.Kind.BACKLOG_NEAR_LIMIT,
                    mailbox.name,
                    "",
                    "the backlog has " + mailbox.inbox.getEventCount() + " messages; the node's heap allows "
                            + maxBacklogCount));
        }
        if (outboxLags.isLagging(mailbox) && Arrays.stream(mailbox.groups).noneMatch(growth::isPausedByAppliedState)) {
            problems.addProblem(
                    Problem.Kind.LAGGING_OUTBOX,
                    mailbox.name,
                    "",
                    () -> mailbox.getOrCreateOutbox().getEntryCount()
                            + " effects are undelivered; the oldest was committed over " + OutboxLagTracker.MAX_LAG_MS
                            + " ms ago");
        }
        Arrays.stream(mailbox.groups)
                .filter(growth::isPausedByAppliedState)
                .findFirst()
                .ifPresent(group -> problems.addProblem(describePause(mailbox, group)));
    }

    private Problem describePause(Mailbox mailbox, Group group) {
        String refusingMailbox = mailbox.getRoutes().stream()
                .filter(route -> route.sender instanceof RouteSender sender && sender.isRefused())
                .max(Comparator.comparingInt(route -> route.entries.size()))
                .map(route -> route.destination)
                .orElse("");
        String refusal = refusingMailbox.isEmpty()
                ? ""
                : "; its sends wait for space in the backlog of '" + refusingMailbox + "'";
        return new Problem(
                Problem.Kind.BACKLOG_NEAR_LIMIT,
                mailbox.name,
                "",
                "handlers are paused: " + growth.describePause(group) + refusal,
                refusingMailbox);
    }

    private long getBacklogWarningBytes() {
        return leadership.context.getLimits().maxBacklogBytes() / 5 * 4;
    }
}
