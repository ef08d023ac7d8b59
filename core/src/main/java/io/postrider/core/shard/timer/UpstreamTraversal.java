package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.OperationResult.ChannelPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One round of {@link UpstreamWatermarks}. It discovers the links, and awaits them all at once. It then awaits again those
 * whose answers do not cover what their own sources have delivered, so no message can pass between two queries.
 */
final class UpstreamTraversal {
    /** Each pass follows a message over one more link. A cycle may never become idle, so their number needs a bound. */
    private static final int MIN_PASS_LIMIT = 4;

    private final Leadership leadership;
    private final WatermarkSource.Round round;
    private final QueryBudget budget;
    private final boolean usesHubs;
    private final Node root;
    private final Map<String, Node> nodesByName = new HashMap<>();
    private final Set<Node> unlistedNodes = new LinkedHashSet<>();
    private final Set<Link> pendingLinks = new LinkedHashSet<>();
    /** The links that have delivered further messages in the current pass, by their destination. */
    private final Map<Node, List<Link>> advancedLinks = new LinkedHashMap<>();

    private int indirectLinkCount;
    /** The passes since a link was last discovered. */
    private int passCount;

    private boolean hasCycle;

    private static final class Node {
        final String name;
        final Set<String> sourceNames = new LinkedHashSet<>();
        final List<Link> outgoingLinks = new ArrayList<>(1);
        /** Fixed by the first query, so that a hub remains one. */
        int maxHubSourceCount = -1;

        Node(String name) {
            this.name = name;
        }
    }

    private static final class Link {
        final Node source;
        final Node destination;
        final Map<String, ChannelPosition> handledPositions = new HashMap<>();

        @Nullable
        ChannelPosition deliveredPosition;

        Link(Node source, Node destination) {
            this.source = source;
            this.destination = destination;
        }

        boolean coversLink(Link incoming) {
            return !Objects.requireNonNull(incoming.deliveredPosition)
                    .isAfter(handledPositions.getOrDefault(incoming.source.name, ChannelPosition.START));
        }
    }

    UpstreamTraversal(Leadership leadership, WatermarkSource.Round round, QueryBudget budget, boolean usesHubs) {
        this.leadership = leadership;
        this.round = round;
        this.budget = budget;
        this.usesHubs = usesHubs;
        root = new Node(round.mailbox.name);
        root.maxHubSourceCount = 0;
        nodesByName.put(root.name, root);
    }

    void startTraversal(List<String> sources) {
        round.steps.add(leadership.schedule(TimerDriver.MAX_OUTAGE_MS, round::finishRound));
        sources.forEach(source -> addLink(source, root));
        // Most direct sources have none of their own, and then need only this query.
        unlistedNodes.clear();
        startPass();
    }

    private void addLink(String sourceName, Node destination) {
        if (!destination.sourceNames.add(sourceName)) {
            return;
        }
        Node source = nodesByName.get(sourceName);
        if (source == null) {
            source = new Node(sourceName);
            nodesByName.put(sourceName, source);
            unlistedNodes.add(source);
        }
        Link link = new Link(source, destination);
        source.outgoingLinks.add(link);
        pendingLinks.add(link);
        passCount = 0;
    }

    private void startNextStage() {
        advancedLinks.forEach((node, incoming) -> node.outgoingLinks.stream()
                .filter(link -> !incoming.stream().allMatch(link::coversLink))
                .forEach(pendingLinks::add));
        advancedLinks.clear();
        if (!unlistedNodes.isEmpty()) {
            List<Node> nodes = List.copyOf(unlistedNodes);
            unlistedNodes.clear();
            round.openQueryCount = nodes.size();
            nodes.forEach(node -> sendQuery(node, null, nodes.size()));
        } else if (!pendingLinks.isEmpty() && mayStartPass()) {
            startPass();

        } else {
            round.intervalMs = (root.sourceNames.size() + 2 * indirectLinkCount) / QueryBudget.QUERIES_PER_MS;
            round.finishRound();
        }
    }

    private boolean mayStartPass() {
        if (passCount < MIN_PASS_LIMIT) {
            return true;
        }
        int depth = computeDepth(root, new HashMap<>());
        // A request and its reply can each take the longest path.
        return !hasCycle || (passCount < 2 * depth && budget.tryReserveQueries(pendingLinks.size()));
    }

    /** Returns the length of the longest path to {@code node}. A path ends where it would close a cycle. */
    private int computeDepth(Node node, Map<Node, Integer> depths) {
        Integer knownDepth = depths.putIfAbsent(node, -1);
        if (knownDepth != null) {
            hasCycle |= knownDepth < 0;
            return knownDepth;
        }
        int depth = 0;
        for (String source : node.sourceNames) {
            depth = Math.max(depth, computeDepth(Objects.requireNonNull(nodesByName.get(source)), depths) + 1);
        }
        depths.put(node, depth);
        return depth;
    }

    private void startPass() {
        List<Link> links = List.copyOf(pendingLinks);
        pendingLinks.clear();
        passCount++;
        round.openQueryCount = links.size();
        links.forEach(link -> sendQuery(link.source, link, links.size()));
    }

    /** Asks for the sources of {@code node}, and awaits {@code link} unless that is null. */
    private void sendQuery(Node node, @Nullable Link link, int stageSize) {
        int share = QueryBudget.MAX_QUERY_COUNT / stageSize;
        if (node.maxHubSourceCount < 0) {
            node.maxHubSourceCount = usesHubs ? share : 0;
        }
        int maxSourceCount =
                Math.max(Math.max(QueryBudget.MIN_QUERY_COUNT, share), link == null ? 4 * node.sourceNames.size() : 0);
        Operation operation = new Operation.AwaitForwarding(
                link == null ? "" : link.destination.name,
                maxSourceCount,
                node.maxHubSourceCount,
                0,
                leadership.clock.getNowMs() - round.getSentMs(),
                link != null && link.deliveredPosition == null);
        round.steps.add(leadership.callMailbox(node.name, 0, RequestId.NONE, operation, (_, result) -> {
            if (result instanceof Failure failure && failure.code().isRetryable()) {
                round.steps.add(
                        leadership.schedule(TimerDriver.RETRY_DELAY_MS, () -> sendQuery(node, link, stageSize)));
                return;
            }
            if (result instanceof OperationResult.Forwarded answer) {
                if (link != null && !tryRecordAnswer(link, answer)) {
                    sendQuery(node, link, stageSize);
                    return;
                }
                if (node != root
                        && addSources(node, answer.upstreamMailboxes())
                        && answer.upstreamMailboxes().size() == maxSourceCount) {
                    unlistedNodes.add(node);
                }
            }
            if (--round.openQueryCount == 0) {
                round.steps.add(leadership.schedule(0, this::startNextStage));
            }
        }));
    }

    private boolean tryRecordAnswer(Link link, OperationResult.Forwarded answer) {
        ChannelPosition delivered = answer.deliveredPosition();
        if (delivered == null) {
            return false;
        }
        if (delivered.isAfter(Objects.requireNonNullElse(link.deliveredPosition, ChannelPosition.START))) {
            advancedLinks
                    .computeIfAbsent(link.destination, _ -> new ArrayList<>())
                    .add(link);
        }
        link.deliveredPosition = delivered;
        for (int index = 0; index < answer.handledPositions().size(); index++) {
            link.handledPositions.put(
                    answer.upstreamMailboxes().get(index),
                    answer.handledPositions().get(index));
        }
        return true;
    }

    /** Returns whether some of {@code names} were new, and the limits allowed all of those. */
    private boolean addSources(Node destination, List<String> names) {
        int previousCount = indirectLinkCount;
        for (String name : names) {
            if (!destination.sourceNames.contains(name)) {
                if (indirectLinkCount >= QueryBudget.MAX_QUERY_COUNT
                        || (indirectLinkCount >= QueryBudget.MIN_QUERY_COUNT && !budget.tryReserveQueries(1))) {
                    return false;
                }
                indirectLinkCount++;
                addLink(name, destination);
            }
        }
        return indirectLinkCount > previousCount;
    }
}
