package io.postrider.protocol.calls;

import io.postrider.protocol.rpc.OperationResult.Handled;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the mailboxes of a bulk delete to which no other remaining one is expected to send. */
final class DeletionOrder {
    /** Distinguishes a mailbox's message handlers from its onDetach in a graph. No name contains it. */
    private static final String INBOX_PREFIX = "*";

    private final Set<String> unreadNames = new HashSet<>();
    private final Map<String, Handled> states = new LinkedHashMap<>();
    /** The mailboxes that have accepted an event since the delete first saw them. */
    private final Set<String> receivers = new HashSet<>();

    /** Records the result of a wait, and returns the mailboxes to which it may have sent something since the one before. */
    List<String> recordState(String name, Handled state) {
        Handled previous = states.put(name, state);
        if (previous != null && previous.nextOffset() != state.nextOffset()) {
            receivers.add(name);
        }
        return HandledWaiter.listAffectedNames(name, previous, state);
    }

    /** Returns the mailboxes that have an onDetach. */
    List<String> listDetachingNames() {
        return states.keySet().stream().filter(this::hasDetachHandler).toList();
    }

    /** Returns those of {@code names} that no previewed onDetach deletes with force. The others will follow that handler's mailbox. */
    List<String> recordUnreadMailboxes(Collection<String> names) {
        unreadNames.addAll(names);
        Set<String> discardedNames = new HashSet<>();
        states.forEach((source, state) -> state.discardedNames().stream()
                .filter(name -> !name.equals(source))
                .forEach(discardedNames::add));
        return names.stream().filter(name -> !discardedNames.contains(name)).toList();
    }

    /** Returns at least one of {@code remaining}, all of which have been waited for. */
    List<String> selectStage(Set<String> remaining) {
        states.keySet().retainAll(remaining);
        List<String> detaching = listDetachingNames();
        NameGraph routes = buildRouteGraph();
        if (detaching.isEmpty()) {
            Set<String> upstream = new HashSet<>(routes.selectUpstream(states.keySet()));
            return remaining.stream()
                    .filter(name -> upstream.contains(name) || upstream.size() == states.size())
                    .toList();
        }
        // A preview can miss a destination, so the mailboxes without onDetach stay, and routes and depths break the
        // ties.
        List<String> candidates =
                buildDetachGraph(false).selectUpstream(buildDetachGraph(true).selectUpstream(detaching));
        return selectIndependent(routes.selectUpstream(candidates).stream()
                .collect(Collectors.groupingBy(this::estimateDepth, TreeMap::new, Collectors.toList()))
                .firstEntry()
                .getValue());
    }

    /** Splits a cycle of onDetach handlers, so that its other members get the first one's messages, which may change their targets. */
    private List<String> selectIndependent(List<String> candidates) {
        Set<String> selected = new LinkedHashSet<>();
        Set<String> targets = new HashSet<>();
        for (String name : candidates) {
            List<String> destinations = getState(name).detachDestinations();
            if (!targets.contains(name) && destinations.stream().noneMatch(selected::contains)) {
                selected.add(name);
                targets.addAll(destinations);
            }
        }
        return List.copyOf(selected);
    }

    /** Returns the mailboxes that have reached one of {@code names} by earlier effects, other than a send to itself. */
    Set<String> findSenders(Collection<String> names) {
        return buildRouteGraph().findSources(names);
    }

    /** Returns those of {@code remaining} to which the deletion of {@code stage} may have sent something. */
    List<String> findReceivers(List<String> stage, Set<String> remaining) {
        return stage.stream().anyMatch(this::hasDetachHandler)
                ? List.copyOf(remaining)
                : stage.stream()
                        .flatMap(name -> getDestinations(name).stream())
                        .filter(remaining::contains)
                        .distinct()
                        .toList();
    }

    /** Returns the offset up to which the last wait for {@code name} extended. */
    long getNextOffset(String name) {
        return states.containsKey(name) ? getState(name).nextOffset() : 0;
    }

    /** A mailbox that only onDetach handlers send to has no event until the first of them has run. */
    private int estimateDepth(String name) {
        return receivers.contains(name) ? 2 : getState(name).nextOffset() == 0 ? 1 : 0;
    }

    private NameGraph buildRouteGraph() {
        NameGraph graph = new NameGraph();
        states.forEach((name, state) -> state.destinations().forEach(destination -> graph.addEdge(name, destination)));
        return graph;
    }

    /** Links each mailbox to those that its onDetach needs, and with {@code followsRoutes} to those that they may send to. */
    private NameGraph buildDetachGraph(boolean followsRoutes) {
        NameGraph graph = new NameGraph();
        states.forEach((name, state) -> {
            graph.addEdge(INBOX_PREFIX + name, name);
            state.detachDestinations().forEach(destination -> graph.addEdge(name, INBOX_PREFIX + destination));
            state.discardedNames().stream()
                    .filter(unreadNames::contains)
                    .forEach(target -> graph.addEdge(name, target));
            if (followsRoutes) {
                state.destinations()
                        .forEach(destination -> graph.addEdge(INBOX_PREFIX + name, INBOX_PREFIX + destination));
            }
        });
        return graph;
    }

    private List<String> getDestinations(String name) {
        return states.containsKey(name) ? getState(name).destinations() : List.of();
    }

    private boolean hasDetachHandler(String name) {
        return states.containsKey(name) && getState(name).hasDetachHandler();
    }

    private Handled getState(String name) {
        return Objects.requireNonNull(states.get(name));
    }
}
