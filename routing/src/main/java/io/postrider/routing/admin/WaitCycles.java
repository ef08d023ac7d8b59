package io.postrider.routing.admin;

import io.postrider.protocol.cluster.ShardReport.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Finds paused mailboxes whose sends are refused by each other, so that none of them can continue. */
final class WaitCycles {
    private WaitCycles() {}

    /** Returns one reason for each cycle among {@code problems}. */
    static List<String> describeCycles(List<Problem> problems) {
        TreeMap<String, String> destinations = new TreeMap<>();
        for (Problem problem : problems) {
            if (!problem.refusingMailbox().isEmpty()) {
                destinations.put(problem.mailbox(), problem.refusingMailbox());
            }
        }
        List<String> reasons = new ArrayList<>();
        while (!destinations.isEmpty()) {
            List<String> path = new ArrayList<>();
            for (String name = destinations.firstKey(); name != null; name = destinations.remove(name)) {
                path.add(name);
            }
            List<String> cycle = path.subList(path.indexOf(path.getLast()), path.size());
            if (cycle.size() > 1) {
                reasons.add("the cycle of sends '" + String.join("' -> '", cycle) + "' is stalled, because its backlogs"
                        + " and outboxes are full; detachGroup or deleteMailbox with force ends it");
            }
        }
        return reasons;
    }
}
