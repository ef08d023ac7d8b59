package io.postrider.protocol.calls;

import io.postrider.protocol.rpc.OperationResult.Handled;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the mailboxes of a bulk delete to which no other remaining one is expected to send. */
final class DeletionOrder {
    private final Map<String, Handled> states = new LinkedHashMap<>();
    /** The mailboxes that have accepted an event since the delete first saw them. */
    private final Set<String> receivers = new HashSet<>();

    private boolean hasAdvanced;

    /** Records the result of a wait, and returns whether the mailbox may have sent something since the one before. */
    boolean recordState(String name, Handled state) {
        Handled previous = states.put(name, state);
        if (previous != null && previous.nextOffset() != state.nextOffset()) {
            receivers.add(name);
        }
        boolean advanced = HandledWaiter.hasAdvanced(previous, state);
        hasAdvanced |= advanced;
        return advanced;
    }

    /** Returns at least one of {@code remaining}, all of which have just been waited for. */
    List<String> selectStage(Set<String> remaining) {
        states.keySet().retainAll(remaining);
        boolean isIdle = !hasAdvanced;
        hasAdvanced = false;
        List<String> detaching = states.keySet().stream()
                .filter(name -> getState(name).hasDetachHandler())
                .toList();
        if (detaching.isEmpty()) {
            return isIdle ? List.copyOf(remaining) : selectUpstream(remaining);
        }
        // The destinations of onDetach are unknown until it has run, so the mailboxes without it stay.
        return selectUpstream(detaching).stream()
                .collect(Collectors.groupingBy(this::estimateDepth, TreeMap::new, Collectors.toList()))
                .firstEntry()
                .getValue();
    }

    /** A mailbox that only onDetach handlers send to has no event until the first of them has run. */
    private int estimateDepth(String name) {
        return receivers.contains(name) ? 2 : getState(name).nextOffset() == 0 ? 1 : 0;
    }

    /** Returns the {@code candidates} that none of them reaches by earlier effects, or all if they form cycles. */
    private List<String> selectUpstream(Collection<String> candidates) {
        Set<String> reached = new HashSet<>();
        ArrayDeque<String> queue = new ArrayDeque<>(candidates);
        while (!queue.isEmpty()) {
            String name = queue.remove();
            for (String destination : states.containsKey(name) ? getState(name).destinations() : List.<String>of()) {
                if (!destination.equals(name) && reached.add(destination)) {
                    queue.add(destination);
                }
            }
        }
        List<String> upstream =
                candidates.stream().filter(name -> !reached.contains(name)).toList();
        return upstream.isEmpty() ? List.copyOf(candidates) : upstream;
    }

    private Handled getState(String name) {
        return Objects.requireNonNull(states.get(name));
    }
}
