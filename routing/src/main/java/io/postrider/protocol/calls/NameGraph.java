package io.postrider.protocol.calls;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A directed graph of names. */
final class NameGraph {
    private final Map<String, List<String>> successors = new HashMap<>();
    private final Map<String, List<String>> predecessors = new HashMap<>();

    /** Ignores an edge from a name to itself. */
    void addEdge(String source, String destination) {
        if (!source.equals(destination)) {
            successors.computeIfAbsent(source, _ -> new ArrayList<>(1)).add(destination);
            predecessors.computeIfAbsent(destination, _ -> new ArrayList<>(1)).add(source);
        }
    }

    /** Returns the names that reach one of {@code names} by at least one edge. */
    Set<String> findSources(Collection<String> names) {
        Set<String> sources = new LinkedHashSet<>();
        names.forEach(name -> predecessors
                .getOrDefault(name, List.of())
                .forEach(source -> addReachableNames(source, predecessors, sources)));
        return sources;
    }

    /** Returns the {@code candidates} that no other one reaches, except within a cycle. */
    List<String> selectUpstream(Collection<String> candidates) {
        // Only a later root can reach an earlier one, so the second pass leaves one root in each upstream cycle.
        List<String> roots = selectRoots(selectRoots(candidates).reversed());
        Set<String> upstream = findSources(roots);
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
                addReachableNames(name, successors, reached);
            }
        }
        return roots;
    }

    private static void addReachableNames(String start, Map<String, List<String>> edges, Set<String> reached) {
        for (ArrayDeque<String> queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
            String name = queue.remove();
            if (reached.add(name)) {
                queue.addAll(edges.getOrDefault(name, List.of()));
            }
        }
    }
}
