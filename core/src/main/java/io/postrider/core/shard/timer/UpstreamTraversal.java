package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Uncertainty;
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
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One round of {@link UpstreamWatermarks}. It discovers the links, and awaits them all at once. It then awaits again those
 * whose answers do not cover what their own sources have delivered, so no message can pass between two queries.
 *
 * <p>Those passes need a quadratic number of queries in a busy cycle. If their budget ends, sweeps follow the messages link by link.
 */
final class UpstreamTraversal {
    /** Each pass follows a message over one more link. A cycle may never become idle, so their number needs a bound. */
    private static final int MIN_PASS_LIMIT = 4;

    /** Towards the root, away from it, and towards it again, as a request and its reply. */
    private static final int SWEEP_COUNT = 3;

    final WatermarkSource.Round round;
    final boolean usesHubs;

    private final Leadership leadership;
    private final TraversalSharing sharing;
    private final QueryBudget linkBudget;
    private final QueryBudget passBudget;
    private final Node root;
    private final Map<String, Node> nodesByName = new HashMap<>();
    private final Set<Node> unlistedNodes = new LinkedHashSet<>();
    private final Set<Link> pendingLinks = new LinkedHashSet<>();
    /** The links that have delivered further messages in the current pass, by their destination. */
    private final Map<Node, List<Link>> advancedLinks = new LinkedHashMap<>();

    private int indirectLinkCount;
    /** The passes since a link was last discovered. */
    private int passCount;

    /** The length of the longest path to each node, or empty if a link has been added since. */
    private final Map<Node, Integer> depths = new HashMap<>();

    /** The last stage of the sweeps, or -1 before they start. */
    private int sweepStage = -1;

    private boolean hasCycle;
    private boolean hasOmittedLink;
    private boolean isPaused;
    /** A traversal follows others only once, so that their failures do not add up. */
    private boolean hasPaused;

    private static final class Node {
        final String name;
        final Set<String> sourceNames = new LinkedHashSet<>();
        final List<Link> outgoingLinks = new ArrayList<>(1);
        /** Fixed by the first query, so that a hub remains one. */
        int maxHubSourceCount = -1;
        /** A lower bound for its clock minus that of this shard, or null before its first answer. */
        @Nullable
        Long clockOffsetMs;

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

    UpstreamTraversal(
            Leadership leadership,
            WatermarkSource.Round round,
            QueryBudget linkBudget,
            QueryBudget passBudget,
            TraversalSharing sharing,
            boolean usesHubs) {
        this.leadership = leadership;
        this.round = round;
        this.linkBudget = linkBudget;
        this.passBudget = passBudget;
        this.sharing = sharing;
        this.usesHubs = usesHubs;
        root = new Node(round.mailbox.name);
        root.maxHubSourceCount = 0;
        nodesByName.put(root.name, root);
    }

    void startTraversal(List<String> sources) {
        round.steps.add(leadership.schedule(TimerDriver.MAX_OUTAGE_MS, () -> {
            round.addUncertainty(Uncertainty.OUTAGE);
            round.finishRound();
        }));
        round.steps.add(() -> isPaused = false);
        sources.forEach(source -> addLink(source, root));
        // Most direct sources have none of their own, and then need only this query.
        unlistedNodes.clear();
        awaitLinks(selectLinks());
    }

    Set<String> getMailboxNames() {
        return nodesByName.keySet();
    }

    boolean isPaused() {
        return isPaused;
    }

    void resumeTraversal() {
        if (isPaused) {
            isPaused = false;
            startNextStage();
        }
    }

    /** Ends a paused traversal with the result of {@code other}, which has awaited the same links. */
    void adoptResult(UpstreamTraversal other) {
        if (isPaused) {
            round.addUncertainty(other.round.getUncertainty());
            finishRound();
        }
    }

    private void finishRound() {
        round.intervalMs = (root.sourceNames.size() + 2 * indirectLinkCount) / QueryBudget.QUERIES_PER_MS;
        round.finishRound();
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
        sweepStage = -1;
        depths.clear();
    }

    private void startNextStage() {
        if (!hasPaused
                && !hasOmittedLink
                && indirectLinkCount >= QueryBudget.MIN_QUERY_COUNT
                && sharing.tryFollow(this)) {
            isPaused = true;
            hasPaused = true;
            return;
        }
        advancedLinks.forEach((node, incoming) -> node.outgoingLinks.stream()
                .filter(link -> !incoming.stream().allMatch(link::coversLink))
                .forEach(pendingLinks::add));
        advancedLinks.clear();
        if (!unlistedNodes.isEmpty()) {
            List<Node> nodes = List.copyOf(unlistedNodes);
            unlistedNodes.clear();
            round.openQueryCount = nodes.size();
            nodes.forEach(node -> sendQuery(node, null, nodes.size()));
            return;
        }
        List<Link> links = selectLinks();
        if (links.isEmpty()) {
            round.addUncertainty(pendingLinks.isEmpty() ? Uncertainty.NONE : Uncertainty.BUSY_CYCLE);
            sharing.endShare(this, true);
            finishRound();
        } else {
            awaitLinks(links);
        }
    }

    /** Returns the links of the next pass or of the next stage of a sweep. With none, the round is complete. */
    private List<Link> selectLinks() {
        if (passCount >= MIN_PASS_LIMIT && !pendingLinks.isEmpty()) {
            int depth = computeDepth(root);
            // A request and its reply can each take the longest path.
            if (hasCycle && passCount >= 2 * depth) {
                return List.of();
            }
            if (hasCycle && (sweepStage >= 0 || !passBudget.tryReserveQueries(pendingLinks.size()))) {
                return selectSweepLinks(depth + 1);
            }
        }
        passCount++;
        return List.copyOf(pendingLinks);
    }

    private List<Link> selectSweepLinks(int stagesPerSweep) {
        Map.Entry<Integer, List<Link>> next = pendingLinks.stream()
                .collect(Collectors.groupingBy(
                        link -> findNextStage(link, stagesPerSweep), TreeMap::new, Collectors.toList()))
                .firstEntry();
        sweepStage = next.getKey();
        return sweepStage < SWEEP_COUNT * stagesPerSweep ? next.getValue() : List.of();
    }

    /** Even sweeps await the links that lead to a greater depth, in ascending order, and odd ones the others, in descending order. */
    private int findNextStage(Link link, int stagesPerSweep) {
        int depth = computeDepth(link.source);
        int stage = depth < computeDepth(link.destination) ? depth : 2 * stagesPerSweep - 1 - depth;
        return stage > sweepStage ? stage : stage + 2 * stagesPerSweep;
    }

    /** Returns the length of the longest path to {@code node}. A path ends where it would close a cycle. */
    private int computeDepth(Node node) {
        Integer knownDepth = depths.putIfAbsent(node, -1);
        if (knownDepth != null) {
            hasCycle |= knownDepth < 0;
            return knownDepth;
        }
        int depth = 0;
        for (String source : node.sourceNames) {
            depth = Math.max(depth, computeDepth(Objects.requireNonNull(nodesByName.get(source))) + 1);
        }
        depths.put(node, depth);
        return depth;
    }

    private void awaitLinks(List<Link> links) {
        links.forEach(pendingLinks::remove);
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
                link != null && link.deliveredPosition == null,
                node.clockOffsetMs != null && round.precedesDeferredMessage()
                        ? round.getSentMs() + node.clockOffsetMs
                        : 0);
        round.steps.add(leadership.callMailbox(node.name, 0, RequestId.NONE, operation, (_, result) -> {
            if (result instanceof Failure failure && failure.code().isRetryable()) {
                round.steps.add(
                        leadership.schedule(TimerDriver.RETRY_DELAY_MS, () -> sendQuery(node, link, stageSize)));
                return;
            }
            if (result instanceof OperationResult.Forwarded answer) {
                node.clockOffsetMs = answer.clockMs() - leadership.clock.getNowMs();
                boolean isUnordered = answer.uncertainty() == Uncertainty.BACKLOG;
                if (isUnordered && round.releaseUnorderedSilences()) {
                    round.steps.add(
                            leadership.schedule(TimerDriver.RETRY_DELAY_MS, () -> sendQuery(node, link, stageSize)));
                    return;
                }
                if (link != null && !tryRecordAnswer(link, answer)) {
                    sendQuery(node, link, stageSize);
                    return;
                }
                round.addUncertainty(isUnordered ? Uncertainty.NONE : answer.uncertainty());
                if (node != root && answer.upstreamMailboxes().size() == QueryBudget.MAX_QUERY_COUNT) {
                    round.addUncertainty(Uncertainty.QUERY_LIMIT);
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
                // An incomplete round ends soon, and leaves the budget to those that can be complete.
                if (indirectLinkCount >= QueryBudget.MAX_QUERY_COUNT
                        || hasOmittedLink
                        || (indirectLinkCount >= QueryBudget.MIN_QUERY_COUNT * sharing.countRounds(this)
                                && !linkBudget.tryReserveQueries(1))) {
                    hasOmittedLink = true;
                    round.addUncertainty(Uncertainty.QUERY_LIMIT);
                    sharing.endShare(this, false);
                    return false;
                }
                indirectLinkCount++;
                addLink(name, destination);
            }
        }
        return indirectLinkCount > previousCount;
    }
}
