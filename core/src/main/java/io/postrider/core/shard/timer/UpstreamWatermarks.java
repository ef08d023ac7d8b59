package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Waits until the mailboxes upstream have forwarded all that their clients had sent at the start of a round. */
public final class UpstreamWatermarks extends WatermarkSource {
    private static final int MAX_QUERY_COUNT = 2048;

    /** The queries of a round that need no budget. */
    private static final int MIN_QUERY_COUNT = 16;

    /** The shard's budget for the others, because in a mesh every mailbox is upstream of every other. */
    private static final int QUERIES_PER_MS = 4;

    private static final int MAX_BUDGET = 16 * MAX_QUERY_COUNT;

    /** False for the rounds of hubs, which could otherwise wait for each other. */
    private final boolean usesHubs;

    private long budget = MAX_BUDGET;
    private long budgetTimeMs;

    private record Link(String source, String destination) {}

    UpstreamWatermarks(Leadership leadership, SilenceGate gate, Consumer<Mailbox> listener, boolean usesHubs) {
        super(leadership, gate, listener);
        this.usesHubs = usesHubs;
    }

    static boolean isHub(Mailbox mailbox, Operation.AwaitForwarding operation) {
        int maxCount = Math.clamp(operation.maxHubSourceCount(), 0, MAX_QUERY_COUNT);
        int sourceCount = listSources(mailbox, operation.maxIdleMinutes(), _ -> true, maxCount + 1)
                .size();
        return sourceCount > MIN_QUERY_COUNT && sourceCount <= maxCount;
    }

    public static List<String> listUpstreamMailboxes(Mailbox mailbox, Operation.AwaitForwarding operation) {
        int maxCount = isHub(mailbox, operation) ? 0 : Math.min(operation.maxUpstreamCount(), MAX_QUERY_COUNT);
        return listSources(mailbox, operation.maxIdleMinutes(), _ -> true, maxCount);
    }

    private static List<String> listSources(
            Mailbox mailbox, long maxIdleMinutes, Predicate<Channel> filter, int maxCount) {
        List<String> names = new ArrayList<>();
        List<Channel> channels = mailbox.channels.asList();
        for (int index = channels.size() - 1; index >= 0 && names.size() < maxCount; index--) {
            Channel channel = channels.get(index);
            SenderIdentity sender = channel.sender.identity();
            if (sender.kind() == SenderIdentity.Kind.OUTBOX
                    && channel.getIdleMinutes() <= maxIdleMinutes
                    && !sender.name().equals(mailbox.name)
                    && filter.test(channel)) {
                names.add(sender.name());
            }
        }
        return names;
    }

    @Override
    boolean startQueries(Mailbox mailbox, Round round) {
        long maxIdleMinutes = TimeUnit.MILLISECONDS.toMinutes(TimerDriver.MAX_OUTAGE_MS + mailbox.shortestTimeoutMs);
        List<String> sources = listSources(mailbox, maxIdleMinutes, round::needsQuery, Integer.MAX_VALUE);
        if (!sources.isEmpty()) {
            new Traversal(round, maxIdleMinutes).startTraversal(sources);
        }
        return !sources.isEmpty();
    }

    private long refillBudget() {
        long nowMs = leadership.clock.getNowMs();
        budget = Math.min(MAX_BUDGET, budget + (nowMs - budgetTimeMs) * QUERIES_PER_MS);
        budgetTimeMs = nowMs;
        return budget;
    }

    /**
     * Awaits the links in order of distance, which discovers them. It then awaits those out of intermediate mailboxes again, in
     * the direction of the messages, so that none can pass between two queries.
     */
    private final class Traversal {
        private final Round round;
        private final long maxIdleMinutes;
        private final Map<String, List<String>> sourcesByName = new LinkedHashMap<>();

        /** The links that have yet to be awaited. Those of one key are awaited together. */
        private final TreeMap<Integer, List<Link>> stages = new TreeMap<>();

        private boolean isDiscovering = true;
        private int indirectLinkCount;
        private int queryCount;

        Traversal(Round round, long maxIdleMinutes) {
            this.round = round;
            this.maxIdleMinutes = maxIdleMinutes;
        }

        void startTraversal(List<String> sources) {
            round.steps.add(leadership.schedule(TimerDriver.MAX_OUTAGE_MS, round::finishRound));
            sourcesByName.put(round.mailbox.name, sources);
            sources.forEach(source -> addLink(0, source, round.mailbox.name));
            startNextStage();
        }

        private void addLink(int stage, String source, String destination) {
            stages.computeIfAbsent(stage, _ -> new ArrayList<>()).add(new Link(source, destination));
        }

        private int countAllowedQueries() {
            return (int) Math.min(
                    MAX_QUERY_COUNT - indirectLinkCount,
                    Math.max(0, MIN_QUERY_COUNT - indirectLinkCount) + refillBudget());
        }

        private void addSources(String destination, List<String> names) {
            List<String> sources = names.stream()
                    .filter(name -> !name.equals(round.mailbox.name))
                    .limit(countAllowedQueries())
                    .toList();
            sourcesByName.put(destination, sources);
            for (String source : sources) {
                budget -= ++indirectLinkCount > MIN_QUERY_COUNT ? 1 : 0;
                addLink(0, source, destination);
            }
        }

        private void startNextStage() {
            if (stages.isEmpty() && isDiscovering) {
                isDiscovering = false;
                Map<String, Integer> depths = new HashMap<>();
                sourcesByName.forEach((destination, sources) ->
                        sources.forEach(source -> addLink(computeDepth(source, depths), source, destination)));
                stages.remove(0);
            }
            if (stages.isEmpty()) {
                round.intervalMs = queryCount / QUERIES_PER_MS;
                round.finishRound();
                return;
            }
            List<Link> links = stages.pollFirstEntry().getValue();
            round.openQueryCount = links.size();
            queryCount += links.size();
            int maxSourceCount = isDiscovering ? Math.max(MIN_QUERY_COUNT, countAllowedQueries() / links.size()) : 0;
            int maxHubSourceCount = usesHubs ? MAX_QUERY_COUNT / links.size() : 0;
            Map<String, Operation> operations = new HashMap<>();
            for (Link link : links) {
                awaitLink(
                        link.source(),
                        operations.computeIfAbsent(
                                link.destination(),
                                name -> new Operation.AwaitForwarding(
                                        name, maxSourceCount, maxHubSourceCount, maxIdleMinutes)));
            }
        }

        /** Returns the length of the longest path to {@code name}. A path ends where it would close a cycle. */
        private int computeDepth(String name, Map<String, Integer> depths) {
            Integer knownDepth = depths.putIfAbsent(name, 0);
            if (knownDepth != null) {
                return knownDepth;
            }
            int depth = 0;
            for (String source : sourcesByName.getOrDefault(name, List.of())) {
                depth = Math.max(depth, computeDepth(source, depths) + 1);
            }
            depths.put(name, depth);
            return depth;
        }

        private void awaitLink(String source, Operation operation) {
            round.steps.add(leadership.callMailbox(source, 0, RequestId.NONE, operation, (_, result) -> {
                if (result instanceof Failure failure && failure.code().isRetryable()) {
                    round.steps.add(
                            leadership.schedule(TimerDriver.RETRY_DELAY_MS, () -> awaitLink(source, operation)));
                    return;
                }
                if (result instanceof OperationResult.Forwarded forwarded && !sourcesByName.containsKey(source)) {
                    addSources(source, forwarded.upstreamMailboxes());
                }
                if (--round.openQueryCount == 0) {
                    round.steps.add(leadership.schedule(0, this::startNextStage));
                }
            }));
        }
    }
}
