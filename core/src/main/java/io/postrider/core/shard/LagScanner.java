package io.postrider.core.shard;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.ShardReport.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the groups whose handlers are stuck or far behind. It scans for a report, so messages pay nothing for it. */
final class LagScanner {
    private static final long MAX_LAG_MS = 10_000;
    private static final int MAX_LISTED = 100;

    /** Limits the scans of a large shard to about a thousandth of its loop's time. */
    private static final int MAILBOXES_PER_INTERVAL_MS = 10;

    private final Leadership leadership;
    private final HandlerScheduler scheduler;

    private List<Problem> problems = List.of();
    private long scannedAtMs;

    private record Lag(Group group, boolean isStuck, long durationMs) {}

    LagScanner(Leadership leadership, HandlerScheduler scheduler) {
        this.leadership = leadership;
        this.scheduler = scheduler;
        scannedAtMs = leadership.getMonotonicMs();
    }

    /** Returns the stuck groups, and then those that lag most. */
    List<Problem> listProblems() {
        long nowMs = leadership.getMonotonicMs();
        if (nowMs - scannedAtMs >= leadership.state.getMailboxes().size() / MAILBOXES_PER_INTERVAL_MS) {
            scannedAtMs = nowMs;
            problems = scanGroups().stream()
                    .sorted(Comparator.comparing(Lag::isStuck)
                            .thenComparingLong(Lag::durationMs)
                            .reversed())
                    .limit(MAX_LISTED)
                    .map(LagScanner::describeLag)
                    .toList();
        }
        return problems;
    }

    private List<Lag> scanGroups() {
        long wallClockMs = leadership.context.loop().getWallClockMs();
        List<Lag> lags = new ArrayList<>();
        for (Mailbox mailbox : leadership.state.getMailboxes()) {
            for (Group group : mailbox.groups) {
                long runningMs = scheduler.getRunningMs(group);
                if (runningMs > MAX_LAG_MS) {
                    lags.add(new Lag(group, true, runningMs));
                } else if (group.error == null && group.executedOffset < mailbox.inbox.getNextOffset()) {
                    long ageMs = wallClockMs
                            - mailbox.inbox.readEvent(group.executedOffset).acceptedAtMs();
                    if (ageMs > MAX_LAG_MS) {
                        lags.add(new Lag(group, false, ageMs));
                    }
                }
            }
        }
        return lags;
    }

    private static Problem describeLag(Lag lag) {
        Group group = lag.group();
        long eventCount = group.mailbox.inbox.getNextOffset() - group.executedOffset;
        return lag.isStuck()
                ? new Problem(
                        Problem.Kind.STUCK_HANDLER,
                        group.mailbox.name,
                        group.getName(),
                        "its handler, or another on the same worker, has not returned for " + lag.durationMs() + " ms")
                : new Problem(
                        Problem.Kind.LAGGING_GROUP,
                        group.mailbox.name,
                        group.getName(),
                        eventCount + " events are unhandled; the oldest was accepted " + lag.durationMs() + " ms ago");
    }
}
