package io.postrider.protocol.calls;

import io.postrider.protocol.rpc.OperationResult.Handled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Chooses the mailboxes of a bulk delete to which no other remaining one is expected to send. */
final class DeletionOrder {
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

    /** Returns at least one of {@code remaining}, all of which have been waited for. */
    List<String> selectStage(Set<String> remaining) {
        states.keySet().retainAll(remaining);
        List<String> detaching =
                states.keySet().stream().filter(this::hasDetachHandler).toList();
        if (detaching.isEmpty()) {
            Set<String> upstream = new HashSet<>(selectUpstream(states.keySet()));
            return remaining.stream()
                    .filter(name -> upstream.contains(name) || upstream.size() == states.size())
                    .toList();
        }
        // The destinations of onDetach are unknown until it has run, so the mailboxes without it stay.
        return selectUpstream(detaching).stream()
                .collect(Collectors.groupingBy(this::estimateDepth, TreeMap::new, Collectors.toList()))
                .firstEntry()
                .getValue();
    }

    /** Returns the mailboxes that have reached one of {@code names} by earlier effects, other than a send to itself. */
    Set<String> findSenders(Collection<String> names) {
        Map<String, List<String>> sendersByName = new HashMap<>();
        states.forEach((name, state) -> state.destinations()
                .forEach(destination -> sendersByName
                        .computeIfAbsent(destination, _ -> new ArrayList<>())
                        .add(name)));
        Set<String> senders = new LinkedHashSet<>();
        Function<String, List<String>> edges = name -> sendersByName.getOrDefault(name, List.of());
        names.forEach(name -> edges.apply(name).stream()
                .filter(sender -> !sender.equals(name))
                .forEach(sender -> addReachableNames(sender, edges, senders)));
        return senders;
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

    /** Returns the {@code candidates} that no other one reaches by earlier effects, except within a cycle. */
    private List<String> selectUpstream(Collection<String> candidates) {
        // Only a later root can reach an earlier one, so the second pass leaves one root in each upstream cycle.
        List<String> roots = selectRoots(selectRoots(candidates).reversed());
        Set<String> upstream = findSenders(roots);
        upstream.addAll(roots);
        return candidates.stream().filter(upstream::contains).toList();
    }

    /** Returns the {@code names} that no earlier one reaches. */
    private List<String> selectRoots(Collection<String> names) {
        Set<String> reached = new HashSet<>();
        List<String> roots = new ArrayList<>();
        for (String name : names) {
            if (!reached.contains(name)) {
                roots.add(name);
                addReachableNames(name, this::getDestinations, reached);
            }
        }
        return roots;
    }

    private static void addReachableNames(String start, Function<String, List<String>> edges, Set<String> reached) {
        for (ArrayDeque<String> queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
            String name = queue.remove();
            if (reached.add(name)) {
                queue.addAll(edges.apply(name));
            }
        }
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
