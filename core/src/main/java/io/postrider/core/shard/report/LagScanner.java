package io.postrider.core.shard.report;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.subscription.SubscriptionServer;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.TimerDriver;
import io.postrider.core.shard.timer.state.Stage;
import io.postrider.protocol.cluster.ShardReport.LaggingMailbox;
import io.postrider.protocol.cluster.ShardReport.Problem;
import io.postrider.protocol.model.Webhook;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the groups whose handlers are stuck or behind, and the subscriptions whose readers are gone. It scans for a report, so messages pay nothing for it. */
final class LagScanner {
    private static final long MAX_LAG_MS = 10_000;
    /** Exceeds a hold and the timeout of a dead client. */
    private static final long MAX_TIMER_DELAY_MS = 15_000;

    private static final long MIN_LISTED_LAG_MS = 1000;
    private static final int LAGGING_COUNT = 10;

    /** Limits the scans of a large shard to about a thousandth of its loop's time. */
    private static final int MAILBOXES_PER_INTERVAL_MS = 10;

    private final Leadership leadership;
    private final HandlerScheduler scheduler;
    private final SubscriptionServer subscriptions;
    private @Nullable Scan lastScan;

    private record Lag(Group group, long durationMs, long backlog) {}

    /** An overdue timer of {@code group}, or the staged messages if that is empty. */
    private record Wait(Mailbox mailbox, String group, long ageMs) {
        String describeDelay() {
            return (group.isEmpty()
                            ? "the first was sent " + ageMs + " ms ago"
                            : "a timer is overdue by " + ageMs + " ms")
                    + "; it waits for " + describeAwaitedInput(mailbox);
        }
    }

    private record Stall(String mailbox, String subject, String cause, long ageMs, long backlog) {}

    LagScanner(Leadership leadership, HandlerScheduler scheduler, SubscriptionServer subscriptions) {
        this.subscriptions = subscriptions;
        this.leadership = leadership;
        this.scheduler = scheduler;
    }

    /** Adds the stuck and lagging groups to {@code problems}, and returns the mailboxes that lag most. */
    List<LaggingMailbox> reportLags(ProblemList problems) {
        if (lastScan == null
                || leadership.getMonotonicMs() - lastScan.startMs
                        >= leadership.state.getMailboxes().size() / MAILBOXES_PER_INTERVAL_MS) {
            lastScan = new Scan(true);
            leadership.state.getMailboxes().forEach(lastScan::addMailbox);
        }
        addProblems(lastScan, problems);
        return lastScan.mailboxes.listItems();
    }

    /** Like {@link #reportLags} for one mailbox. Call it before its groups leave the scheduler. */
    List<LaggingMailbox> reportMailbox(Mailbox mailbox, ProblemList problems) {
        // The departure has detached the timers from the clock of this shard.
        Scan scan = new Scan(false);
        scan.addMailbox(mailbox);
        addProblems(scan, problems);
        return scan.mailboxes.listItems();
    }

    private static String describeAwaitedInput(Mailbox mailbox) {
        return mailbox.awaitedInput == null
                ? "the messages of a client or of a mailbox upstream"
                : mailbox.awaitedInput;
    }

    private String describeSink(Mailbox mailbox, String name, Webhook webhook) {
        String error = subscriptions.sinks.findError(mailbox, name);
        return error == null
                ? "is waiting for " + webhook.getOrigin()
                : "cannot post to " + webhook.getOrigin() + " (" + error + ")";
    }

    private static void addProblems(Scan scan, ProblemList problems) {
        for (Lag lag : scan.stuckGroups.listItems()) {
            problems.addProblem(
                    Problem.Kind.STUCK_HANDLER,
                    lag.group.mailbox.name,
                    lag.group.getName(),
                    () -> "its handler, or another on the same worker, has not returned for " + lag.durationMs + " ms");
        }
        for (Lag lag : scan.lateGroups.listItems()) {
            problems.addProblem(
                    Problem.Kind.LAGGING_GROUP,
                    lag.group.mailbox.name,
                    lag.group.getName(),
                    () -> lag.backlog + " events are unhandled; the oldest was accepted " + lag.durationMs + " ms ago");
        }
        scan.waitsByKind.forEach((kind, waits) -> waits.listItems()
                .forEach(wait -> problems.addProblem(kind, wait.mailbox.name, wait.group, wait::describeDelay)));
        for (Stall stall : scan.stalls.listItems()) {
            problems.addProblem(
                    Problem.Kind.STALLED_SUBSCRIPTION,
                    stall.mailbox,
                    "",
                    () -> stall.subject + " " + stall.cause + "; its oldest unacknowledged message was accepted "
                            + stall.ageMs + " ms ago");
        }
        problems.setCount(Problem.Kind.STALLED_SUBSCRIPTION, scan.stallCount);
        scan.waitCounts.forEach(problems::setCount);
        problems.setCount(Problem.Kind.STUCK_HANDLER, scan.stuckCount);
        problems.setCount(
                Problem.Kind.LAGGING_GROUP,
                scan.lateCount + scan.waitCounts.getOrDefault(Problem.Kind.LAGGING_GROUP, 0));
    }

    private final class Scan {
        final long startMs = leadership.getMonotonicMs();
        final long clockMs = leadership.clock.getNowMs();
        final long wallClockMs = leadership.context.loop().getWallClockMs();
        final TopList<Lag> stuckGroups =
                new TopList<>(ProblemList.MAX_LISTED, Comparator.comparingLong(Lag::durationMs));
        final TopList<Lag> lateGroups =
                new TopList<>(ProblemList.MAX_LISTED, Comparator.comparingLong(Lag::durationMs));
        final TopList<LaggingMailbox> mailboxes =
                new TopList<>(LAGGING_COUNT, Comparator.comparingLong(LaggingMailbox::oldestUnhandledAgeMs));
        final TopList<Stall> stalls = new TopList<>(ProblemList.MAX_LISTED, Comparator.comparingLong(Stall::ageMs));
        final Map<Problem.Kind, TopList<Wait>> waitsByKind = new EnumMap<>(Problem.Kind.class);
        final Map<Problem.Kind, Integer> waitCounts = new EnumMap<>(Problem.Kind.class);
        int stallCount;
        int stuckCount;
        int lateCount;
        private final boolean checksTimers;

        Scan(boolean checksTimers) {
            this.checksTimers = checksTimers;
        }

        /** Counts a group that is not lagging for another reason. */
        private void checkTimers(Group group) {
            long dueMs = TimerDriver.findDueMs(group);
            if (checksTimers && group.error == null && !group.isReplaying() && dueMs < clockMs - MAX_TIMER_DELAY_MS) {
                addWait(group.mailbox, group.getName(), clockMs - dueMs);
            }
        }

        private void checkStage(Mailbox mailbox) {
            Stage stage = mailbox.stage;
            long ageMs = stage == null || stage.getMessageCount() == 0
                    ? 0
                    : clockMs + mailbox.clockOffsetMs - stage.getFirstTimeMs();
            if (checksTimers && ageMs > MAX_TIMER_DELAY_MS) {
                addWait(mailbox, "", ageMs);
            }
        }

        private void addWait(Mailbox mailbox, String group, long ageMs) {
            Problem.Kind kind = group.isEmpty() ? Problem.Kind.WAITING_MESSAGES : Problem.Kind.LAGGING_GROUP;
            if (mailbox.hasHadSuppliedTimes) {
                kind = Problem.Kind.AWAITED_UPLOAD;
            }
            waitCounts.merge(kind, 1, Integer::sum);
            waitsByKind
                    .computeIfAbsent(
                            kind, _ -> new TopList<>(ProblemList.MAX_LISTED, Comparator.comparingLong(Wait::ageMs)))
                    .addItem(new Wait(mailbox, group, ageMs));
        }

        /** Counts the stalled subscriptions, and returns the one with the oldest message. A reader may acknowledge as rarely as it likes. */
        private @Nullable Stall checkSubscriptions(Mailbox mailbox) {
            Stall worst = null;
            for (Subscription subscription : mailbox.subscriptions) {
                long unreadMs = subscriptions.readers.getUnreadMs(mailbox, subscription);
                Webhook webhook = subscription.webhook();
                if (subscription.temporary() || (webhook == null && unreadMs <= MAX_LAG_MS)) {
                    continue;
                }
                long offset = mailbox.inbox.findMessage(subscription.cursor());
                long ageMs = Descriptions.measureAgeMs(mailbox, offset, wallClockMs);
                if (ageMs > MAX_LAG_MS) {
                    Stall stall = new Stall(
                            mailbox.name,
                            (webhook == null ? "subscription '" : "sink '") + subscription.name() + "'",
                            webhook == null
                                    ? "has not been read for at least " + Math.min(unreadMs, ageMs) + " ms"
                                    : describeSink(mailbox, subscription.name(), webhook),
                            ageMs,
                            mailbox.inbox.getNextOffset() - offset);
                    stallCount++;
                    stalls.addItem(stall);
                    worst = worst == null || ageMs > worst.ageMs ? stall : worst;
                }
            }
            return worst;
        }

        void addMailbox(Mailbox mailbox) {
            checkStage(mailbox);
            if (mailbox.inbox.getEventCount() == 0 && !mailbox.hasPendingStop()) {
                for (Group group : mailbox.groups) {
                    checkTimers(group);
                }
                return;
            }
            Lag worst = null;
            for (Group group : mailbox.groups) {
                long runningMs = scheduler.getRunningMs(group);
                Lag lag =
                        new Lag(group, Descriptions.measureLagMs(group, wallClockMs), Descriptions.countBacklog(group));
                if (runningMs > MAX_LAG_MS) {
                    stuckCount++;
                    stuckGroups.addItem(new Lag(group, runningMs, lag.backlog));
                } else if (group.error == null && lag.durationMs > MAX_LAG_MS) {
                    lateCount++;
                    lateGroups.addItem(lag);
                } else {
                    checkTimers(group);
                }
                if (lag.durationMs >= MIN_LISTED_LAG_MS && (worst == null || lag.durationMs > worst.durationMs)) {
                    worst = lag;
                }
            }
            Stall stall = checkSubscriptions(mailbox);
            if (stall != null && (worst == null || stall.ageMs > worst.durationMs)) {
                mailboxes.addItem(new LaggingMailbox(mailbox.name, stall.subject, stall.ageMs, stall.backlog, false));
            } else if (worst != null) {
                mailboxes.addItem(new LaggingMailbox(
                        mailbox.name,
                        worst.group.getName(),
                        worst.durationMs,
                        worst.backlog,
                        worst.group.error != null));
            }
        }
    }
}
