package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Route;
import io.postrider.core.shard.outbox.RouteSender;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the mailboxes that forward messages to a mailbox whether the cluster has delayed them, before its timers expire. */
final class UpstreamWatermarks {
    private static final int MAX_QUERY_COUNT = 2048;

    /** The queries of a round that need no budget. */
    private static final int MIN_QUERY_COUNT = 16;

    /** The shard's budget for the others, because a hub puts all its sources upstream of each of its destinations. */
    private static final int QUERIES_PER_MS = 4;

    private static final int MAX_BUDGET = 16 * MAX_QUERY_COUNT;
    private static final int MIN_SCANNED_CHANNELS = 1024;

    private final Leadership leadership;
    private final WatermarkCache<Round> rounds;
    private long budget = MAX_BUDGET;
    private long budgetTimeMs;

    /** The longest delay at each distance upstream, nearest first. */
    private record Sample(long timeMs, LongArrayList delaysMs) {}

    private record Link(String source, String destination) {}

    /** {@code listener} gets a mailbox whose queries have ended. */
    UpstreamWatermarks(Leadership leadership, Consumer<Mailbox> listener) {
        this.leadership = leadership;
        rounds = new WatermarkCache<>(leadership, listener);
    }

    static List<String> listUpstreamMailboxes(Mailbox mailbox, int maxCount) {
        int count = Math.clamp(maxCount, 0, MAX_QUERY_COUNT);
        return mailbox.channels.asList().reversed().stream()
                .limit(Math.max(MIN_SCANNED_CHANNELS, 2 * count))
                .filter(channel -> channel.sender.identity().kind() == SenderIdentity.Kind.OUTBOX
                        && channel.getRecentMessageCount() > 0)
                .map(channel -> channel.sender.identity().name())
                .filter(name -> !name.equals(mailbox.name))
                .limit(count)
                .toList();
    }

    /** Returns how long messages have waited for the handlers of {@code relay}, and their sends for {@code destination}. */
    static long measureForwardingDelayMs(Leadership leadership, Mailbox relay, String destination) {
        long delayMs = 0;
        for (Group group : relay.groups) {
            // The effects of a commit that has not applied are not yet in the outbox.
            long offset = group.proposedOffset > group.cursor ? group.proposedOffset - 1 : group.executedOffset;
            if (group.error == null && offset >= relay.inbox.getFirstOffset() && offset < relay.inbox.getNextOffset()) {
                delayMs = Math.max(
                        delayMs,
                        leadership.context.loop().getWallClockMs()
                                - relay.inbox.readEvent(offset).acceptedAtMs());
            }
        }
        Route route = relay.outbox == null ? null : relay.outbox.findRoute(destination);
        return delayMs + (route != null && route.sender instanceof RouteSender sender ? sender.measureDelayMs() : 0);
    }

    /** Returns the watermark of the mailboxes upstream, on the shard's clock. Queries them if it has not passed {@code dueMs}. */
    long requestWatermarkMs(Mailbox mailbox, long dueMs) {
        return rounds.requestWatermarkMs(
                mailbox.id,
                mailbox,
                dueMs,
                previous -> listUpstreamMailboxes(mailbox, 1).isEmpty() ? null : new Round(mailbox, previous));
    }

    private long refillBudget() {
        long nowMs = leadership.clock.getNowMs();
        budget = Math.min(MAX_BUDGET, budget + (nowMs - budgetTimeMs) * QUERIES_PER_MS);
        budgetTimeMs = nowMs;
        return budget;
    }

    /** One query of each mailbox upstream, in order of distance. */
    private final class Round extends WatermarkQuery {
        private final long earliestStartMs;

        /** The results of this round and of the consecutive delayed ones before it. */
        private final List<Sample> samples;

        private final LongArrayList delaysMs = new LongArrayList(1);
        private Set<String> visitedNames = new HashSet<>();
        private List<Link> nextLinks = new ArrayList<>();
        private long startMs;
        private int queryCount;
        private int unansweredCount;

        Round(Mailbox mailbox, @Nullable Round previous) {
            super(UpstreamWatermarks.this.leadership);
            // One mailbox must not use up the budget.
            earliestStartMs = previous == null ? 0 : previous.startMs + previous.queryCount / QUERIES_PER_MS;
            samples = previous == null ? new ArrayList<>() : previous.samples;
            visitedNames.add(mailbox.name);
            addLinks(listUpstreamMailboxes(mailbox, countAllowedQueries()), mailbox.name);
        }

        @Override
        void sendRequests() {
            steps.add(leadership.schedule(Math.max(0, earliestStartMs - leadership.clock.getNowMs()), () -> {
                startMs = leadership.clock.getNowMs();
                queryNextLinks();
            }));
        }

        private int countAllowedQueries() {
            return (int)
                    Math.min(MAX_QUERY_COUNT - queryCount, Math.max(0, MIN_QUERY_COUNT - queryCount) + refillBudget());
        }

        private void addLinks(List<String> sources, String destination) {
            int maxQueryCount = queryCount + countAllowedQueries();
            for (String source : sources) {
                if (queryCount < maxQueryCount && visitedNames.add(source)) {
                    budget -= ++queryCount > MIN_QUERY_COUNT ? 1 : 0;
                    nextLinks.add(new Link(source, destination));
                }
            }
        }

        private void queryNextLinks() {
            List<Link> links = nextLinks;
            nextLinks = new ArrayList<>();
            unansweredCount = links.size();
            delaysMs.add(0);
            int maxSourceCount = Math.max(MIN_QUERY_COUNT, countAllowedQueries() / Math.max(1, links.size()));
            Map<String, Operation> operations = new HashMap<>();
            for (Link link : links) {
                Operation operation = operations.computeIfAbsent(
                        link.destination(), destination -> new Operation.MeasureDelay(destination, maxSourceCount));
                steps.add(leadership.callMailbox(
                        link.source(),
                        0,
                        RequestId.NONE,
                        operation,
                        (_, result) -> leadership.execute(() -> onResult(link.source(), result))));
            }
        }

        private void onResult(String source, OperationResult result) {
            if (hasEnded) {
                return;
            }
            if (result instanceof OperationResult.Delay delay) {
                delaysMs.push(Math.max(delaysMs.popLong(), delay.delayMs()));
                addLinks(delay.upstreamMailboxes(), source);
            }
            if (--unansweredCount == 0) {
                if (nextLinks.isEmpty()) {
                    finishRound();
                } else {
                    queryNextLinks();
                }
            }
        }

        private void finishRound() {
            visitedNames = Set.of();
            samples.removeIf(sample -> sample.timeMs() < startMs - WatermarkCache.MAX_DELAY_MS);
            samples.add(new Sample(startMs, delaysMs));
            long timeMs = startMs;
            for (int distance = 0; distance < delaysMs.size(); distance++) {
                timeMs = subtractDelay(timeMs, distance);
            }
            // The last message of a delay that has just ended may still be in transit.
            long holdMs = samples.size() > 1 ? ShardClock.TOLERATED_DELAY_MS : 0;
            if (timeMs < startMs) {
                holdMs = RETRY_DELAY_MS;
            } else {
                samples.clear();
            }
            // An owner that was frozen answers before it has forwarded what waited for it.
            long elapsedMs = leadership.clock.getNowMs() - startMs;
            publishWatermark(timeMs, Math.max(holdMs, ShardClock.computeHoldMs(elapsedMs, elapsedMs)));
        }

        /** A message that left a relay at {@code timeMs} had met the delay of that time, which may since have ended. */
        private long subtractDelay(long timeMs, int distance) {
            LongArrayList sampledMs = samples.reversed().stream()
                    .filter(sample -> sample.timeMs() <= timeMs)
                    .findFirst()
                    .orElse(samples.getFirst())
                    .delaysMs();
            long delayMs = distance < sampledMs.size() ? sampledMs.getLong(distance) : 0;
            return delayMs < ShardClock.TOLERATED_DELAY_MS ? timeMs : timeMs - delayMs;
        }
    }
}
